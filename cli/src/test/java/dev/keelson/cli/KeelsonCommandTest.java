package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.ApiJson;
import dev.keelson.cli.cluster.ClusterDefinition;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.security.CredentialsDirectory;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeelsonCommandTest {
  @TempDir Path directory;

  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run",
        "sql",
        "job",
        "job wait",
        "cluster start",
        "node drain",
        "master",
        "worker",
        "credentials"
      })
  void printsHelpForEveryCommand(String command) {
    assertThat(execute(command + " --help")).isZero();
    assertThat(output.toString()).contains("Usage: keelson " + command);
    assertThat(errorOutput.toString()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "clustr | Did you mean: keelson cluster",
        "run DIR/missing.sql | missing.sql: no such file",
        "job | Lists the running jobs",
        "run DIR | is a directory",
        "sql -c 1 -f a.sql | exclude each other",
        "sql -c 1 --output-format XML | XML",
        "job list --server 127.0.0.1:1 | expected http://HOST:PORT",
        "cluster status --cluster DIR | is not a cluster directory",
        "cluster start --cluster DIR --masters 2 | --masters is 2",
        "cluster start --cluster DIR --memory 2 | memory size is '2'",
        "cluster start --cluster DIR --memory 10m | expected at least 160m",
      })
  void reportsUsageErrorWithoutStackTrace(String arguments, String expectedText) {
    assertThat(execute(arguments)).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedText).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void doesNotUseTheNodeTokenAsEncryptionKey(@TempDir Path credentialsDirectory)
      throws IOException {
    CredentialsDirectory credentials = new CredentialsDirectory(credentialsDirectory);
    credentials.createMissingSecrets();
    Files.delete(credentialsDirectory.resolve("encryption.key"));

    assertThatThrownBy(credentials::readEncryptionKey)
        .hasMessageContaining("has no encryption.key");

    credentials.createMissingSecrets();
    assertThat(credentials.readEncryptionKey()).isNotEqualTo(credentials.readNodeToken());
  }

  @Test
  void printsStackTraceWithDebug() {
    assertThat(execute("run DIR/missing.sql --debug")).isEqualTo(2);
    assertThat(errorOutput.toString()).contains("\tat dev.keelson.cli");
  }

  @Test
  void createsPrivateTokensOnceAndLoadableCertificates() throws IOException {
    assertThat(execute("credentials DIR")).isZero();
    CredentialsDirectory credentials = new CredentialsDirectory(directory);
    String token = credentials.readNodeToken();

    assertThat(execute("credentials DIR --tls-host master.example,127.0.0.2")).isZero();

    assertThat(credentials.readNodeToken())
        .isEqualTo(token)
        .isNotEqualTo(credentials.findViewerToken().orElseThrow());
    assertThat(
            credentials
                .findTlsFiles()
                .orElseThrow()
                .createServerContext(ClientAuth.REQUIRE)
                .isServer())
        .isTrue();
    for (String name : List.of("node.token", "node.key")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .isEqualTo("rw-------");
    }
    assertThat(output.toString()).doesNotContain(token);
  }

  @Test
  void refusesWildcardAddressWithoutTls() {
    execute("credentials DIR");

    assertThat(
            execute(
                "worker --id w --directory DIR/w --masters m=127.0.0.1:1 --storage DIR/s --credentials DIR --listen 0.0.0.0:0"))
        .isEqualTo(2);
    assertThat(errorOutput.toString()).contains("--trusted-network");
  }

  @Test
  void keepsTemporaryFilesIfNodeDoesNotStart() throws IOException {
    Path jar =
        Files.createFile(
            Files.createDirectories(directory.resolve("w/jvm-temporary")).resolve("job.jar"));

    assertThat(
            execute(
                "worker --id w --directory DIR/w --masters m=127.0.0.1:1 --storage DIR/s --credentials DIR --listen 127.0.0.1:0"))
        .isNotZero();

    assertThat(jar).exists();
  }

  @Test
  void refusesToStartExistingClusterWithoutItsVariables() throws IOException {
    ClusterSettings settings =
        ClusterSettings.create(1, 1).withAllowedVariableNames(List.of("KEELSON_UNSET_VARIABLE"));
    Files.write(
        directory.resolve("cluster.json"),
        ApiJson.encode(new ClusterDefinition(1, settings, List.of())));

    // Without the check, the invalid size would be the cause, so no node starts in either case.
    assertThat(execute("cluster start --cluster DIR --memory 1m")).isEqualTo(2);
    assertThat(errorOutput.toString()).contains("KEELSON_UNSET_VARIABLE");

    errorOutput.getBuffer().setLength(0);
    assertThat(
            execute("cluster start --cluster DIR --memory 1m --allow-env KEELSON_UNSET_VARIABLE"))
        .isEqualTo(2);
    assertThat(errorOutput.toString()).contains("1m").doesNotContain("KEELSON_UNSET_VARIABLE");
  }

  private int execute(String arguments) {
    return KeelsonCommand.execute(
        new PrintWriter(output),
        new PrintWriter(errorOutput),
        Pattern.compile(" ")
            .splitAsStream(arguments)
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new));
  }
}
