package dev.keelson.cli.node;

import dev.keelson.protocol.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/**
 * Derives the JVM options of a node from its memory limit, which bounds the whole process: the
 * heap, direct buffers, class metadata, compiled code, and the collector's and compilers' own
 * memory.
 */
public final class JvmOptions {
  public static final String DEFAULT_MEMORY = "2g";
  private static final long MIN_WORKER_MEBIBYTES = 160;
  private static final long MIN_MASTER_MEBIBYTES = 512;

  /** Below this size a worker gives up the optimizing compiler and its memory. */
  private static final long SMALL_WORKER_MEBIBYTES = 320;

  /** Network buffers reserve more direct memory than they touch. */
  private static final long MIN_DIRECT_LIMIT_MEBIBYTES = 48;

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-Xlog:disable",
          "-Xlog:all=error:stderr");

  private JvmOptions() {}

  /**
   * Prints the options for the node command in {@code arguments}, one per line, for {@code
   * bin/keelson}.
   */
  public static void main(String[] arguments) {
    NodeLauncher command =
        arguments[0].equals("master") ? new MasterCommand() : new WorkerCommand();
    try {
      new CommandLine(command)
          .setExpandAtFiles(false)
          .setUnmatchedArgumentsAllowed(true)
          .registerConverter(MemorySize.class, MemorySize::parse)
          .registerConverter(NodeAddress.class, NodeAddress::parse)
          .parseArgs(arguments);
      command.createJvmOptions().forEach(System.out::println);
    } catch (ParameterException | IllegalArgumentException e) {
      // The command itself parses the arguments again and reports the error.
      System.out.println("-Xshare:auto");
    }
  }

  public static List<String> createMasterOptions(MemorySize memory) {
    long totalMebibytes = requireMemory(memory, MIN_MASTER_MEBIBYTES, "master");
    long directMebibytes = totalMebibytes / 8;
    List<String> options = createMemoryOptions(totalMebibytes, directMebibytes, 256);
    options.addAll(
        List.of(
            "-Xms64m",
            "-XX:+UseG1GC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors())));
    return appendUserOptions(options, "KEELSON_MASTER_JVM_OPTIONS");
  }

  public static List<String> createWorkerOptions(MemorySize memory, int slotCount) {
    long totalMebibytes = requireMemory(memory, MIN_WORKER_MEBIBYTES, "worker");
    boolean isSmall = totalMebibytes < SMALL_WORKER_MEBIBYTES;
    List<String> options =
        createMemoryOptions(
            totalMebibytes, Math.clamp(totalMebibytes / 16, 16, 1024), isSmall ? 80 : 160);
    options.add(
        "-XX:ActiveProcessorCount="
            + Math.min(slotCount, Runtime.getRuntime().availableProcessors()));
    options.add(slotCount == 1 || isSmall ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC");
    if (isSmall) {
      options.addAll(List.of("-Xms16m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
    } else {
      options.addAll(List.of("-XX:InitialRAMPercentage=100", "-XX:+UseTransparentHugePages"));
    }
    return appendUserOptions(options, "KEELSON_WORKER_JVM_OPTIONS");
  }

  private static long requireMemory(MemorySize memory, long minMebibytes, String role) {
    if (memory.toMebibytes() < minMebibytes) {
      throw new IllegalArgumentException(
          "The memory of a %s is %s; expected at least %dm".formatted(role, memory, minMebibytes));
    }
    return memory.toMebibytes();
  }

  private static List<String> createMemoryOptions(
      long totalMebibytes, long directMebibytes, long runtimeMebibytes) {
    // The collector's card table and mark bitmap take up to 5% of the heap's size.
    long heapMebibytes = (totalMebibytes - directMebibytes - runtimeMebibytes) * 95 / 100;
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-Xmx" + heapMebibytes + "m");
    options.add(
        "-XX:MaxDirectMemorySize=" + Math.max(MIN_DIRECT_LIMIT_MEBIBYTES, directMebibytes) + "m");
    return options;
  }

  private static List<String> appendUserOptions(List<String> options, String variableName) {
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault(variableName, ""))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
