package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.systemtests.history.Event.AccessProbe;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;

/** Tries the kinds of access that the check's own local cluster must refuse. */
final class AccessProber {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

  private AccessProber() {}

  /** The cluster must have a leader. */
  static void probeAccess(LocalCluster cluster, Services services, History history)
      throws IOException {
    String nodeToken = cluster.getCredentials().readNodeToken();
    probeClient("a wrong token", cluster.createClient("wrong", RETRY_TIMEOUT), history);
    if (cluster.getCredentials().findTlsFiles().isPresent()) {
      List<URI> plaintextUrls =
          cluster.getServerUrls().stream()
              .map(url -> URI.create("http://" + url.getAuthority()))
              .toList();
      probeClient(
          "a request without TLS",
          new KeelsonClient(plaintextUrls, nodeToken, RETRY_TIMEOUT, null),
          history);
      probeClient(
          "a client that does not trust the cluster's authority",
          new KeelsonClient(cluster.getServerUrls(), nodeToken, RETRY_TIMEOUT, null),
          history);
    }
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      String log =
          new String(Files.readAllBytes(cluster.getProcess(node.id()).getLogFile()), UTF_8);
      history.addEvent(
          new AccessProbe(
              "a search for secrets in the log of " + node.id(),
              log.contains(nodeToken)
                  || (!services.password().isEmpty() && log.contains(services.password()))));
    }
  }

  private static void probeClient(String description, KeelsonClient client, History history) {
    try (client) {
      client.listJobs();
      history.addEvent(new AccessProbe(description, true));
    } catch (ClientException _) {
      history.addEvent(new AccessProbe(description, false));
    }
  }
}
