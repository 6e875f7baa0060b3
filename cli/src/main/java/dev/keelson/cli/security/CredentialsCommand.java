package dev.keelson.cli.security;

import dev.keelson.cli.error.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelson credentials}. */
@Command(
    name = "credentials",
    description = "Creates a cluster's id, tokens and TLS certificates. Keeps those that exist.")
public final class CredentialsCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The output directory. Copy it to every node.")
  private Path directory = Path.of("");

  @Option(
      names = "--tls-host",
      split = ",",
      paramLabel = "HOST",
      description =
          "A name or IP address at which clients reach a master. Turns on TLS for all connections.")
  private List<String> tlsHosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    CredentialsDirectory credentials = new CredentialsDirectory(directory);
    if (!tlsHosts.isEmpty() && credentials.findTlsFiles().isPresent()) {
      throw CommandException.createFailure(
          "%s already has a certificate; delete node.crt, node.key and ca.crt to replace it"
              .formatted(directory));
    }
    credentials.createMissingSecrets();
    if (!tlsHosts.isEmpty()) {
      TlsCertificates.createCertificates(directory, tlsHosts);
    }
    spec.commandLine()
        .getOut()
        .printf(
            "%s holds the credentials of cluster %s, %s TLS.%n",
            directory,
            credentials.readClusterId(),
            credentials.findTlsFiles().isPresent() ? "with" : "without");
    return 0;
  }
}
