package dev.keelson.systemtests.harness;

import static java.net.HttpURLConnection.HTTP_OK;

import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/**
 * Waits for the masters' {@code /ready}. A restarted master can be listed as alive before it votes,
 * and the loss of another master would then leave the group without a leader.
 */
final class MasterReadiness {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private MasterReadiness() {}

  static void waitUntilAllAreReady(LocalCluster cluster) throws IOException {
    if (cluster.getServerUrls().size() == 1) {
      return;
    }
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Optional<TlsFiles> tlsFiles = cluster.getCredentials().findTlsFiles();
    if (tlsFiles.isPresent()) {
      builder.sslContext(
          TlsCertificates.createClientContext(tlsFiles.get().authorityCertificateFile()));
    }
    try (HttpClient client = builder.build()) {
      for (URI serverUrl : cluster.getServerUrls()) {
        waitUntilReady(client, serverUrl);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the masters");
    }
  }

  private static void waitUntilReady(HttpClient client, URI serverUrl)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Optional<String> cause;
    while ((cause = findUnreadyCause(client, serverUrl)).isPresent()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the master at %s is not ready after %d s: %s"
                .formatted(serverUrl, TIMEOUT.toSeconds(), cause.get()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static Optional<String> findUnreadyCause(HttpClient client, URI serverUrl)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(serverUrl.resolve("/ready")).timeout(TIMEOUT).build();
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == HTTP_OK ? Optional.empty() : Optional.of(response.body());
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }
}
