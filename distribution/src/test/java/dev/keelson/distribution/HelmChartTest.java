package dev.keelson.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.testservices.KubernetesServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Installs the chart on a real API server, and runs its pods as processes from the image. */
@Timeout(600)
class HelmChartTest {
  private static KubernetesServer server;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @BeforeAll
  static void startServer() throws Exception {
    server = KubernetesServer.start();
    server.runClient(
        "kubectl",
        "label",
        "namespace",
        "default",
        "pod-security.kubernetes.io/enforce=restricted");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void podsFormClusterThatRunsJobsAndDrainsOnTermination() throws Exception {
    try (PodRunner runner = new PodRunner(server, Path.of("target/jib-image.tar"), directory)) {
      Path credentials = directory.resolve("credentials");
      runner.runCommand(Map.of(), "credentials", "credentials", "--tls-host", "*.default.svc");
      server.runClient(
          "kubectl",
          "create",
          "secret",
          "generic",
          "keelson-credentials",
          "--from-file=" + credentials);
      installChart(
          "default", "masters.memoryMib=512,workers.memoryMib=512,workers.count=2,workers.slots=1");
      List<JsonNode> pods;
      while ((pods = runner.listObjects("pods")).size() < 5) {
        Thread.sleep(100);
      }
      assertThat(runner.listObjects("persistentvolumeclaims")).hasSize(3);
      assertThat(pods)
          .filteredOn(
              pod ->
                  pod.at("/spec/topologySpreadConstraints/0/topologyKey")
                      .asText()
                      .equals("topology.kubernetes.io/zone"))
          .hasSize(3);

      runner.startPods(pods);

      StringBuilder metrics = new StringBuilder();
      for (JsonNode pod : pods) {
        for (String probe : List.of("startupProbe", "readinessProbe", "livenessProbe")) {
          assertThat(
                  requestPath(
                      runner,
                      pod,
                      pod.at("/spec/containers/0/%s/httpGet/path".formatted(probe)).asText()))
              .isIn("ok\n", "ready\n");
        }
      }
      Map<String, String> client =
          Map.of(
              "KEELSON_SERVER",
              "https://keelson.default.svc:7400",
              "KEELSON_CA_FILE",
              "credentials/ca.crt",
              "KEELSON_TOKEN",
              Files.readString(credentials.resolve("submitter.token")));
      runner.runCommand(client, "galvor", "generate", "--scans", "20000", "--output", "input");

      JsonNode worker = pods.getLast();
      assertThat(directory.resolve(PodRunner.getName(worker), "credentials/encryption.key"))
          .doesNotExist();
      runner.getProcess(worker).destroy();
      runner.getProcess(worker).waitFor();
      runner.runCommand(
          client,
          "run",
          "image/opt/keelson/examples/galvor/nightly.sql",
          "-Dinput=" + directory.resolve("input"),
          "-Doutput=" + directory.resolve("output"));

      assertThat(directory.resolve("output")).isDirectoryRecursivelyContaining("glob:**.parquet");
      assertThat(runner.runCommand(client, "node", "list"))
          .containsPattern(PodRunner.getName(worker) + " .*(DRAINED|REMOVED)");
      for (JsonNode pod : pods.subList(0, 4)) {
        Path page =
            Files.writeString(directory.resolve("metrics"), requestPath(runner, pod, "/metrics"));
        PodRunner.runProcess(
            new ProcessBuilder(KubernetesServer.findProgram("promtool"), "check", "metrics")
                .redirectInput(page.toFile()));
        metrics.append(Files.readString(page));
      }
      assertThat(metrics).contains("keelson_desired_workers 0", "keelson_masters 3");
    }
  }

  @Test
  void upgradesValuesAndRefusesAnotherMasterCount() throws Exception {
    installChart("other", "masters.count=5");
    installChart(
        "other",
        "masters.count=5,image=next,workers.maxCount=600,allowEnv={PASSWORD},masters.options.jobs\\.max-history=5000,"
            + "envFrom[0].secretRef.name=passwords,volumes[0].name=shared,volumes[0].persistentVolumeClaim.claimName=shared,volumeMounts[0].name=shared,volumeMounts[0].mountPath=/shared");

    assertThat(
            server.runClient(
                "kubectl", "--namespace=other", "get", "hpa,statefulsets", "-o", "yaml"))
        .contains(
            "maxReplicas: 600",
            "image: next",
            "--allow-env=PASSWORD",
            "-Djobs.max-history=5000",
            "claimName: shared",
            "keelson-master-4.other.svc");
    assertThatThrownBy(() -> installChart("other", "masters.count=3"))
        .hasMessageContaining("masters.count is 3; expected 5");
    assertThatThrownBy(() -> installChart("other", "masters.count=5,workers.cuont=3"))
        .hasMessageContaining("'cuont' not allowed");
  }

  @Test
  void keepsWorkersWhenTheAutoscalerIsEnabled() throws Exception {
    installChart("scaled", "workers.count=3");
    installChart("scaled", "workers.count=3,workers.maxCount=10");
    assertThat(getWorkerCount("scaled")).isEqualTo("3");

    server.runClient(
        "kubectl", "--namespace=scaled", "scale", "deployment/keelson-worker", "--replicas=5");
    installChart("scaled", "workers.count=3,workers.maxCount=10,image=next");
    assertThat(getWorkerCount("scaled")).isEqualTo("5");

    installChart("scaled", "workers.count=3,workers.maxCount=10,image=last");
    server.runClient(
        "kubectl", "--namespace=scaled", "scale", "deployment/keelson-worker", "--replicas=7");
    server.runClient("helm", "rollback", "--namespace=scaled", "keelson");
    assertThat(getWorkerCount("scaled")).isEqualTo("7");
  }

  @Test
  void refusesToReplaceAMasterThatTheQuorumNeeds() throws Exception {
    installChart("degraded", "workers.count=1");
    setReadiness("degraded", "False", "True", "True");

    assertThatThrownBy(() -> installChart("degraded", "workers.count=1,image=next"))
        .hasMessageContaining("[keelson-master-0] are not ready");
    installChart("degraded", "workers.count=2");
    assertThat(getWorkerCount("degraded")).isEqualTo("2");

    // The controller replaces the last master first, and waits for it.
    setReadiness("degraded", "True", "True", "False");
    installChart("degraded", "workers.count=2,image=next");
    assertThat(
            server.runClient(
                "kubectl", "--namespace=degraded", "get", "statefulsets", "-o", "yaml"))
        .contains("image: next");
  }

  private static void setReadiness(String namespace, String... statuses) throws IOException {
    for (int ordinal = 0; ordinal < statuses.length; ordinal++) {
      String pod = "pod/keelson-master-" + ordinal;
      server.runClient(
          "kubectl", "--namespace=" + namespace, "wait", "--for=create", "--timeout=300s", pod);
      server.runClient(
          "kubectl",
          "--namespace=" + namespace,
          "patch",
          pod,
          "--subresource=status",
          "--type=merge",
          "--patch={\"status\": {\"phase\": \"Running\", \"conditions\": [{\"type\": \"Ready\", \"status\": \"%s\"}]}}"
              .formatted(statuses[ordinal]));
    }
  }

  private static String getWorkerCount(String namespace) throws IOException {
    return server.runClient(
        "kubectl",
        "--namespace=" + namespace,
        "get",
        "deployment/keelson-worker",
        "--output=jsonpath={.spec.replicas}");
  }

  private void installChart(String namespace, String values) throws IOException {
    server.runClient(
        "helm",
        "upgrade",
        "--install",
        "--create-namespace",
        "--namespace=" + namespace,
        "keelson",
        "src/main/files/helm/keelson",
        "--set=image=keelson,storage=" + directory.resolve("storage").toUri(),
        "--set=" + values);
  }

  /** Repeats the request until it succeeds. Like a kubelet, it does not verify the certificate. */
  private String requestPath(PodRunner runner, JsonNode pod, String path) throws IOException {
    int port =
        pod.at("/spec/containers/0/ports")
            .valueStream()
            .filter(candidate -> candidate.get("name").asText().equals("https"))
            .findFirst()
            .orElseThrow()
            .get("containerPort")
            .asInt();
    return PodRunner.runProcess(
        new ProcessBuilder(
            "curl",
            "--silent",
            "--fail",
            "--insecure",
            "--noproxy",
            "*",
            "--retry",
            "300",
            "--retry-delay",
            "1",
            "--retry-all-errors",
            "--oauth2-bearer",
            Files.readString(directory.resolve("credentials/viewer.token")).strip(),
            "https://%s:%d%s".formatted(runner.getAddress(pod), port, path)));
  }
}
