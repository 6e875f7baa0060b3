package dev.keelson.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.TemporaryCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles and runs {@code examples/user-project}, which is not part of the Maven build. */
class UserProjectTest {
  private static final Path SOURCE_DIRECTORY =
      Path.of("../examples/user-project/src/main/java/example");

  @Test
  void clientRunsFunctionFromItsJar(@TempDir Path directory) throws IOException {
    String classPath = System.getProperty("java.class.path");
    String classes = directory.resolve("classes").toString();
    String jar = directory.resolve("pricing.jar").toString();
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        classPath,
        "-d",
        classes,
        SOURCE_DIRECTORY.resolve("Discount.java").toString(),
        SOURCE_DIRECTORY.resolve("PrintPrices.java").toString());
    runTool("jar", "--create", "--file", jar, "-C", classes, ".");

    try (TemporaryCluster temporaryCluster =
        new TemporaryCluster(ClusterSettings.create(1, 1), LocalCluster.LaunchOptions.ATTACHED)) {
      LocalCluster cluster = temporaryCluster.getCluster();
      ProcessBuilder client =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  jar + File.pathSeparator + classPath,
                  "example.PrintPrices",
                  jar)
              .redirectErrorStream(true);
      client.environment().put("KEELSON_SERVER", cluster.getServerUrls().getFirst().toString());
      client
          .environment()
          .put("KEELSON_TOKEN", cluster.getCredentials().findSubmitterToken().orElseThrow());

      assertThat(client.start().inputReader(UTF_8).lines())
          .containsExactly("[250, 225]", "[1000, 900]");
    }
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
