package dev.keelson.cli.client;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.security.CredentialsDirectory;
import dev.keelson.cli.security.TlsCertificates;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a client command finds its cluster. */
public final class ConnectionOptions {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The directory of a local cluster.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--server",
      paramLabel = "URL,...",
      description = "The masters' URLs (default: KEELSON_SERVER).")
  private @Nullable String servers;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token (default: the token in KEELSON_TOKEN).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:KEELSON_CA_FILE}",
      description = "The cluster's ca.crt, for https URLs (default: KEELSON_CA_FILE).")
  private @Nullable Path authorityFile;

  /** Returns whether the options or the environment name a cluster. */
  public boolean hasCluster() {
    return clusterDirectory != null || findServers() != null;
  }

  public KeelsonClient createClient() throws IOException {
    if (clusterDirectory != null) {
      return createLocalClient(clusterDirectory);
    }
    String urls = findServers();
    if (urls == null) {
      throw CommandException.createUsageError(
          "No cluster is given; pass --cluster DIR or --server URL, or set KEELSON_SERVER");
    }
    return new KeelsonClient(
        Pattern.compile(",").splitAsStream(urls).map(ConnectionOptions::parseUrl).toList(),
        readToken(),
        KeelsonClient.DEFAULT_RETRY_TIMEOUT,
        authorityFile == null || authorityFile.toString().isEmpty()
            ? null
            : TlsCertificates.createClientContext(authorityFile));
  }

  private KeelsonClient createLocalClient(Path directory) throws IOException {
    if (servers != null) {
      throw CommandException.createUsageError("--cluster and --server exclude each other");
    }
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.refuseCopyOfRunningCluster();
    return cluster.createClient(
        tokenFile == null ? cluster.getCredentials().readNodeToken() : readToken(),
        KeelsonClient.DEFAULT_RETRY_TIMEOUT);
  }

  private @Nullable String findServers() {
    String urls = servers != null ? servers : System.getenv("KEELSON_SERVER");
    return urls == null || urls.isBlank() ? null : urls;
  }

  private String readToken() throws IOException {
    if (tokenFile != null) {
      return CredentialsDirectory.readToken(tokenFile);
    }
    String token = System.getenv("KEELSON_TOKEN");
    if (token == null) {
      throw CommandException.createUsageError(
          "No token is given; pass --token-file FILE or set KEELSON_TOKEN");
    }
    return CredentialsDirectory.requireToken(token, "KEELSON_TOKEN");
  }

  private static URI parseUrl(String text) {
    if (!text.strip().matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+\\])(:\\d{1,5})?/?")) {
      throw CommandException.createUsageError(
          "The server URL is '%s'; expected http://HOST:PORT or https://HOST:PORT".formatted(text));
    }
    return URI.create(text.strip().replaceFirst("/$", ""));
  }
}
