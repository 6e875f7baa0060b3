package dev.keelson.testservices;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Trino's unmodified clients, which {@code scripts/install-test-services} installs. */
public final class TrinoClients {
  private static final Supplier<Driver> JDBC_DRIVER = Suppliers.memoize(TrinoClients::loadDriver);
  private static final int TIMEOUT_MINUTES = 5;

  private TrinoClients() {}

  public static Driver getJdbcDriver() {
    return JDBC_DRIVER.get();
  }

  private static Driver loadDriver() {
    try {
      URL[] classPath = {findJar("trino-jdbc").toUri().toURL()};
      return ServiceLoader.load(
              Driver.class, new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader()))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the CLI's standard output, or throws if it fails. {@code directory} is its home. */
  public static String runCli(Path directory, String... arguments)
      throws IOException, InterruptedException {
    return runProgram(
        directory,
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + directory,
            "-jar",
            findJar("trino-cli").toString()),
        arguments);
  }

  /** Like {@link #runCli}, for a Python that has Trino's client, SQLAlchemy and pandas. */
  public static String runPython(Path directory, String... arguments)
      throws IOException, InterruptedException {
    return runProgram(
        directory,
        List.of(Programs.findCachedFile("test-trino-python/bin/python").toString()),
        arguments);
  }

  private static String runProgram(Path directory, List<String> program, String... arguments)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile(directory, "stdout", ".txt");
    Path errors = Files.createTempFile(directory, "stderr", ".txt");
    Process process =
        new ProcessBuilder(Stream.concat(program.stream(), Stream.of(arguments)).toList())
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IOException(
            "%s failed or exceeded %d minutes: %s"
                .formatted(program.getLast(), TIMEOUT_MINUTES, Files.readString(errors)));
      }
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }

  private static Path findJar(String artifactId) throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(
            Programs.findCachedFile("test-trino-clients/jars"), artifactId + "-*.jar")) {
      return Iterables.getOnlyElement(jars);
    }
  }
}
