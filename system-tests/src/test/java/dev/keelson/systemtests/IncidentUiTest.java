package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the loss of a worker and of the page's master in the web UI, with TLS. */
@Timeout(300)
class IncidentUiTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsFaultsAndCommandsAfterItsMasterDies() throws Exception {
    ClusterSettings settings =
        ClusterSettings.create(3, 2).withWorkerSize(1, MemorySize.parse("512m"));
    TlsCertificates.createCertificates(
        Files.createDirectories(directory.resolve("cluster/credentials")), List.of());
    try (ProcessCluster cluster =
            new ProcessCluster(
                directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of());
        WebUiBrowser browser = new WebUiBrowser(cluster, directory)) {
      KeelsonClient client = cluster.getClient();
      String batchId =
          client.submitJob(
              SubmitJobRequest.forScript(
                  FaultFunctions.buildDeclarations(directory.resolve("functions"))
                      + "CREATE TABLE ids WITH ('connector' = 'range', 'end' = '1'); SELECT barrier(id, '%s') FROM ids"
                          .formatted(Files.createDirectory(directory.resolve("barrier")))));
      String leaderId = cluster.getLeaderId();
      browser.signIn(leaderId, browser.readSubmitterToken());
      browser.openJob(batchId);
      waitUntil("the running task counts", () -> client.getJob(batchId).tasks().taskSeconds() > 4);
      assertThat(client.getJob(batchId).stages().getFirst().maxTaskSeconds()).isGreaterThan(2);
      assertThat(client.getJob(batchId).progress()).isStrictlyBetween(0.0, 1.0);

      String workerId =
          client.getCluster().nodes().stream()
              .filter(node -> node.runningTaskCount() > 0)
              .findFirst()
              .orElseThrow()
              .id();
      cluster.destroyNodes(List.of(workerId));
      waitUntil("the lost task counts", () -> client.getJob(batchId).tasks().lostTaskSeconds() > 0);
      double lostSeconds = client.getJob(batchId).tasks().lostTaskSeconds();
      // Samples are logged within 4 s.
      double endSeconds = client.getJob(batchId).stages().getFirst().maxTaskSeconds() + 7;
      waitUntil(
          "the rerun has lasted",
          () -> client.getJob(batchId).stages().getFirst().maxTaskSeconds() > endSeconds);
      cluster.destroyNodes(List.of(leaderId));

      waitUntil("another master leads", () -> !cluster.getLeaderId().equals(leaderId));
      browser.waitForLeader();
      assertThat(browser.listTexts("[data-key=Log] td"))
          .anyMatch(
              text ->
                  text.startsWith("Worker " + workerId) && text.endsWith("its process has ended"));
      assertThat(browser.countElements(".chart")).isEqualTo(2);
      waitUntil(
          "the cost is inherited",
          () -> client.getJob(batchId).tasks().lostTaskSeconds() > 0.99 * lostSeconds);
      browser.clickButton("Cancel");
      browser.driver.switchTo().alert().dismiss();
      assertThat(client.getJob(batchId).state()).isEqualTo(JobState.RUNNING);
      browser.clickButton("Cancel");
      browser.driver.switchTo().alert().accept();
      browser.waitForText("CANCELLED");

      stopResumeAndDeleteStream(client, browser);
    }
  }

  private void stopResumeAndDeleteStream(KeelsonClient client, WebUiBrowser browser)
      throws Exception {
    SubmitJobRequest request =
        GalvorJobs.createRequest(
            "billing-files.sql",
            Map.of(
                "events",
                Files.createDirectory(directory.resolve("events")).toString(),
                "totals",
                directory.resolve("totals").toString()));
    String firstId =
        client.submitJob(
            SubmitJobRequest.forScript("SET 'pipeline.name' = 'billing';" + request.script())
                .withOptions(request.options()));
    browser.openJob(firstId);
    assertThatThrownBy(() -> client.deleteJob(firstId)).hasMessageContaining("it is RUNNING");
    browser.clickButton("Stop");
    browser.driver.switchTo().alert().accept();
    browser.waitForText("STOPPED");

    String secondId = client.submitJob(request.withResumeJobId(firstId));
    waitUntil(
        "the job has a checkpoint",
        () -> client.getJob(secondId).stream().checkpointTimeMillis() > 0);
    client.stopJob(secondId);
    assertThat(client.waitForJob(secondId, _ -> {}).name()).isEqualTo("billing");
    assertThatThrownBy(() -> client.deleteJob(firstId)).hasMessageContaining("has resumed it");

    client.deleteJob(secondId);

    assertThatThrownBy(
            () -> client.submitJob(request.withRequestId("late").withResumeJobId(secondId)))
        .hasMessageFindingMatch("it is deleted|has left the history");
    assertThat(client.searchJobs("billing", JobState.STOPPED).matchCount()).isPositive();
  }
}
