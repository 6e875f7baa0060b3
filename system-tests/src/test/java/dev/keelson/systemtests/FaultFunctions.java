package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/**
 * Builds a JAR of the functions in {@code functions/Faults.java}, which no node has on its class
 * path.
 */
public final class FaultFunctions {
  private FaultFunctions() {}

  /**
   * Returns the statements that declare {@code barrier(value, directory)}, {@code delay} and {@code
   * poison}.
   */
  public static String buildDeclarations(Path directory) throws IOException {
    return """
        ADD JAR '%s';
        CREATE FUNCTION barrier AS 'example.Faults$Barrier';
        CREATE FUNCTION delay AS 'example.Faults$Delay';
    CREATE FUNCTION poison AS 'example.Faults$Poison';
        """
        .formatted(buildJar(directory, "Faults"));
  }

  /** Compiles {@code functions/CLASS_NAME.java}, and returns its JAR. */
  static Path buildJar(Path directory, String className) throws IOException {
    Path source = Files.createDirectories(directory).resolve(className + ".java");
    try (InputStream input =
        FaultFunctions.class.getResourceAsStream("/functions/" + source.getFileName())) {
      Files.copy(input, source);
    }
    String classes = directory.resolve("classes").toString();
    String jar = directory.resolve("functions.jar").toString();
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classes,
        source.toString());
    runTool("jar", "--create", "--file", jar, "-C", classes, ".");
    return Path.of(jar);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .as("exit status of " + name)
        .isZero();
  }
}
