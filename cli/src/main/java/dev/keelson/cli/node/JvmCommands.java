package dev.keelson.cli.node;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command lines of further JVMs that run the same code as this one. */
public final class JvmCommands {
  private static final String MAIN_CLASS_NAME = "dev.keelson.cli.KeelsonCommand";

  private JvmCommands() {}

  /**
   * Returns a process that runs {@code keelson} with {@code arguments}, through the programs in
   * {@code prefix}.
   */
  public static ProcessBuilder createKeelsonProcess(
      List<String> prefix, List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS_NAME);
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder
        .environment()
        .put(
            "CLASSPATH",
            listClassPath().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    return builder;
  }

  /** Returns where the AOT cache {@code name} belongs: beside the jars from which it was made. */
  public static Path getAotCacheFile(String name) {
    return listClassPath().findFirst().orElseThrow().resolveSibling(name + ".aot");
  }

  private static Stream<Path> listClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath());
  }
}
