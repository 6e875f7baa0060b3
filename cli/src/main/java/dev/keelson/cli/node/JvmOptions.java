package dev.keelson.cli.node;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.columnar.VectorModule;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.worker.health.HealthProber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  /** A cache is valid only with the same modules, so small workers have their own. */
  public static final String SMALL_WORKER_CACHE_NAME = "small-worker";

  private static final long MIN_WORKER_MEBIBYTES = 160;
  private static final long MIN_MASTER_MEBIBYTES = 512;

  /**
   * Below this size a worker gives up the optimizing compiler, the Vector API, huge pages and the
   * parallel collector.
   */
  private static final long SMALL_WORKER_MEBIBYTES = 512;

  /**
   * For the AOT cache, class metadata, compiled code, stacks, libraries and the compiler's peaks.
   */
  private static final long RUNTIME_MEBIBYTES = 256;

  private static final long MIN_SMALL_RUNTIME_MEBIBYTES = 128;

  /** Without the optimizing compiler, the runtime hardly grows with the heap. */
  private static final long MAX_SMALL_RUNTIME_MEBIBYTES = 144;

  private static final long MIN_HEAP_AND_DIRECT_MEBIBYTES = 74;

  /** Network buffers reserve more direct memory than they touch. */
  private static final long MIN_DIRECT_LIMIT_MEBIBYTES = 48;

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-Xlog:disable",
          "-Xlog:all=error,aot*=off:stderr");

  /**
   * Operators are loops over a few thousand rows, called often. These options compile each one
   * once, on entry, instead of once per running loop, and inline less into them.
   * journal/jvm-settings.md has the gains.
   */
  private static final List<String> BATCH_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier4MinInvocationThreshold=20",
          "-XX:Tier4BackEdgeThreshold=1500000",
          "-XX:FreqInlineSize=120",
          "-XX:InlineSmallCode=1000",
          // Loops that use the Vector API are very slow until they are optimized; see VectorWarmUp.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,dev.keelson.formats.parquet.VectorSnappyDecoder::*,0.02",
          "-XX:CompileCommand=CompileThresholdScaling,dev.keelson.formats.json.VectorMemberScanner::*,0.1");

  /** Methods that run once per batch or per task are optimized later than by default. */
  private static final List<String> LATE_OPTIMIZATION_OPTIONS =
      List.of("-XX:Tier4InvocationThreshold=60000", "-XX:Tier4CompileThreshold=200000");

  /**
   * From this slot count, compilation is a small part of a worker's CPU time, so it optimizes at
   * the JVM's default thresholds. See journal/string-queries.md.
   */
  private static final int MIN_EARLY_OPTIMIZATION_SLOT_COUNT = 16;

  /**
   * A master runs most of its code a few times per job, and would interpret it for hundreds of
   * jobs. journal/leader.md has the gain.
   */
  private static final List<String> EARLY_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=3",
          "-XX:Tier3InvocationThreshold=16",
          "-XX:Tier3MinInvocationThreshold=8");

  /**
   * A master has a flat profile, so deep inlining compiles the same callees into hundreds of
   * methods. These options halve the optimizing compiler's time; see journal/fixed-costs.md.
   */
  private static final List<String> MASTER_INLINING_OPTIONS =
      List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=500", "-XX:MaxInlineLevel=6");

  /**
   * A method of the training run is compiled at the interpreter's first notification, so frequent
   * notifications would queue thousands at once. It is profiled again only if it is very hot.
   */
  private static final List<String> TRAINED_MASTER_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=7",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:Tier2ProfileDelayFactor=3000");

  /** Experimental and diagnostic options may differ in another JDK, which would then not start. */
  private static final int PROFILE_OPTIONS_JDK_VERSION = 25;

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
      List<String> options = command.createJvmOptions();
      System.out.println(new JvmTemporaryDirectory(command.directory).prepareJvmOption());
      options.forEach(System.out::println);
    } catch (ParameterException | IllegalArgumentException | IOException e) {
      // The command itself parses the arguments again and reports the error.
      System.out.println("-Xshare:auto");
    }
  }

  public static List<String> createMasterOptions(MemorySize memory) {
    long totalMebibytes = requireMemory(memory, MIN_MASTER_MEBIBYTES, "master");
    long directMebibytes = totalMebibytes / 8;
    List<String> options = createMemoryOptions(totalMebibytes, directMebibytes, RUNTIME_MEBIBYTES);
    options.addAll(
        List.of(
            // A heap that barely holds the planner starts a marking cycle after every few jobs.
            "-Xms" + Math.min(totalMebibytes / 8, 512) + "m",
            "-XX:+UseG1GC",
            "-XX:+ExplicitGCInvokesConcurrent",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors())));
    options.addAll(EARLY_COMPILER_OPTIONS);
    options.addAll(MASTER_INLINING_OPTIONS);
    return appendRoleOptions(options, NodeStatus.MASTER_ROLE, NodeStatus.MASTER_ROLE);
  }

  public static List<String> createWorkerOptions(MemorySize memory, int slotCount) {
    long totalMebibytes = requireMemory(memory, MIN_WORKER_MEBIBYTES, "worker");
    boolean isSmall = totalMebibytes < SMALL_WORKER_MEBIBYTES;
    long runtimeMebibytes =
        Math.min(
            totalMebibytes - MIN_HEAP_AND_DIRECT_MEBIBYTES,
            isSmall
                ? Math.clamp(
                    totalMebibytes * 2 / 5,
                    MIN_SMALL_RUNTIME_MEBIBYTES,
                    MAX_SMALL_RUNTIME_MEBIBYTES)
                : Math.min(totalMebibytes * 47 / 100, RUNTIME_MEBIBYTES));
    List<String> options =
        createMemoryOptions(
            totalMebibytes, Math.clamp(totalMebibytes / 16, 16, 1024), runtimeMebibytes);
    options.add(
        "-XX:ActiveProcessorCount="
            + Math.min(slotCount, Runtime.getRuntime().availableProcessors()));
    options.add(
        "-D" + HealthProber.CORE_COUNT_PROPERTY + "=" + Runtime.getRuntime().availableProcessors());

    options.add(slotCount == 1 || isSmall ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC");
    options.add("-XX:InitialRAMPercentage=100");
    if (isSmall) {
      // Interpreting costs more than compiling with C1.
      options.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.2"));
      // Growing metaspace takes a full collection.
      options.addAll(List.of("-XX:-UsePerfData", "-XX:MetaspaceSize=64m"));
      // At a fixed address, all workers on a machine share the pages of the AOT cache.
      options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
    } else {
      options.addAll(BATCH_COMPILER_OPTIONS);
      if (slotCount < MIN_EARLY_OPTIMIZATION_SLOT_COUNT) {
        options.addAll(LATE_OPTIMIZATION_OPTIONS);
      }
      options.add("-XX:+UseTransparentHugePages");
      options.add(VectorModule.JVM_OPTION);
    }
    return appendRoleOptions(
        options,
        NodeStatus.WORKER_ROLE,
        isSmall ? SMALL_WORKER_CACHE_NAME : NodeStatus.WORKER_ROLE);
  }

  /** Returns the options that determine when a node compiles from the profiles in its cache. */
  private static List<String> createProfileOptions(String cacheName, Path cacheFile) {
    if (Runtime.version().feature() != PROFILE_OPTIONS_JDK_VERSION) {
      return List.of();
    }
    return switch (cacheName) {
      case NodeStatus.WORKER_ROLE -> TrainedClasses.createJvmOptions(cacheFile);
      case NodeStatus.MASTER_ROLE -> TRAINED_MASTER_OPTIONS;
      default -> List.of();
    };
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

  /**
   * Adds the AOT cache {@code cacheName} if it exists, and the options in {@code
   * KEELSON_<ROLE>_JVM_OPTIONS}.
   */
  private static List<String> appendRoleOptions(
      List<String> options, String role, String cacheName) {
    Path cacheFile = JvmCommands.getAotCacheFile(cacheName);
    if (Files.exists(cacheFile)) {
      options.add("-XX:AOTCache=" + cacheFile);
      options.addAll(createProfileOptions(cacheName, cacheFile));
    }
    String variableName = "KEELSON_" + role.toUpperCase(Locale.ROOT) + "_JVM_OPTIONS";
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault(variableName, ""))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
