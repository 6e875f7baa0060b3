package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.outcomes.BlockedCommit;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Uses the web UI in headless Chromium. */
@Timeout(180)
class WebUiTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static KeelsonClient client;
  private static WebUiBrowser browser;

  @BeforeAll
  static void startClusterAndBrowser() throws IOException {
    ClusterSettings settings =
        ClusterSettings.create(3, 4).withWorkerSize(1, MemorySize.parse("512m"));
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of());
    client = cluster.getClient();
    browser = new WebUiBrowser(cluster, directory);
  }

  @AfterAll
  static void stopClusterAndBrowser() throws IOException {
    try (ProcessCluster _ = cluster) {
      if (browser != null) {
        browser.close();
      }
    }
  }

  @Test
  void followerRefusesAWrongTokenAndShowsTheLeadersView() throws Exception {
    String leaderId = cluster.getLeaderId();
    NodeDefinition follower =
        cluster.getLocalCluster().getDefinition().listMasters().stream()
            .filter(master -> !master.id().equals(leaderId))
            .findFirst()
            .orElseThrow();

    browser.signIn(follower.id(), "wrong");
    browser.waitForText("The token is missing or is not one of this cluster's");
    browser.signIn(follower.id(), browser.readViewerToken());
    browser.waitForLeader();
    assertThat(browser.listTexts("header a:not([hidden])")).containsExactly("Keelson");

    browser.signIn(follower.id(), "“" + browser.readViewerToken() + "”");
    browser.waitForText("Wrong token. It has spaces or characters outside ASCII");
  }

  @Test
  void findsFailedJobAmongManyWhileThePageUpdates() throws Exception {
    String name = "paged " + "long".repeat(45);
    String failedId =
        client.submitJob(
            SubmitJobRequest.forScript(
                    "CREATE TABLE ids WITH ('connector' = 'range', 'end' = '1'); SELECT 1 / id FROM ids")
                .withOptions(Map.of("pipeline.name", name)));
    assertThat(client.waitForJob(failedId, _ -> {}).state()).isEqualTo(JobState.FAILED);
    for (int index = 0; index < 30; index++) {
      runNamedQuery("paged " + index);
    }
    browser.signIn(cluster.getLeaderId(), browser.readViewerToken());
    browser.waitForText("paged 29");

    WebElement search = browser.findElement("#search");
    search.sendKeys("PAGED");
    browser.waitForText("1 to 25 of 31");
    WebElement link = browser.findElement("[data-key=Jobs] a");
    browser.driver.executeScript("scrollTo(0, 80)");
    runNamedQuery("paged 30");
    browser.waitForText("1 to 25 of 32");

    assertThat(browser.driver.switchTo().activeElement()).isEqualTo(search);
    assertThat(link.isDisplayed()).isTrue();
    assertThat(browser.driver.executeScript("return scrollY >= 80")).isEqualTo(true);
    browser.clickButton("Next");
    browser.waitForText("26 to 32 of 32");
    browser.findElement("option[value=FAILED]").click();
    browser.waitForText("1 to 1 of 1");
    assertThat(browser.listTexts("[data-key=Jobs] td"))
        .contains(failedId, name)
        .anyMatch(text -> text.matches("\\d{4}-\\d\\d-\\d\\d [\\d:]{8} \\S+"));
    assertThat(
            browser.driver.executeScript(
                "return arguments[0].scrollWidth <= arguments[0].clientWidth",
                browser.findElement(".name")))
        .isEqualTo(true);
  }

  private static void runNamedQuery(String name) {
    cluster
        .getRunner()
        .runJob(SubmitJobRequest.forScript("SELECT 1").withOptions(Map.of("pipeline.name", name)));
  }

  @Test
  void editorRunsScriptsAndListsTheCatalog() throws Exception {
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                "CREATE SCHEMA billing; CREATE TABLE billing.notes AS SELECT '%s' AS note"
                    .formatted(MARKUP)));
    browser.signIn(
        cluster.getLeaderId().equals("master-1") ? "master-2" : "master-1",
        browser.readSubmitterToken());
    browser.waitForText("Resource groups");
    browser.findElement("#editor-link").click();
    browser.waitForText("1 tables and views");

    browser.clickButton("billing.notes");
    waitUntil("the columns are shown", () -> browser.listTexts("#columns td").contains("note"));
    browser.findElement("#script").sendKeys("SELECT note, CAST(NULL AS INT) FROM billing.note");
    browser.clickButton("Run");
    waitUntil("the error is shown", () -> browser.countElements(".alert.ERROR") == 1);
    browser.findElement("#script").sendKeys("s", Keys.chord(Keys.CONTROL, Keys.ENTER));

    waitUntil(
        "the row is shown", () -> browser.listTexts("#result td").equals(List.of(MARKUP, "NULL")));
    browser.saveScreenshot("editor");
    browser.findElement("[name=search]").sendKeys("${x}' OR TRUE --", Keys.ENTER);
    browser.waitForText("0 tables and views");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancellationReachesTheSuccessorOfAPausedLeader(boolean isPageOnLeader) throws Exception {
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '10000000000000'); SELECT MAX(HASH64(id)) FROM ids"));
    String leaderId = cluster.getLeaderId();
    String followerId = leaderId.equals("master-1") ? "master-2" : "master-1";
    browser.signIn(isPageOnLeader ? leaderId : followerId, browser.readSubmitterToken());
    browser.openJob(jobId);
    browser.driver.executeScript("window.confirm = () => true");

    cluster.pauseNodes(List.of(leaderId));
    try {
      browser.clickButton("Cancel");
      waitUntil("the job is cancelled", () -> browser.countElements(".badge.CANCELLED") == 1);
      waitUntil(
          "the command is confirmed", () -> browser.countElements("#command-alerts .alert") == 0);
    } finally {
      cluster.resumeNodes(List.of(leaderId));
      client.cancelJob(jobId);
    }
  }

  @Test
  void showsAJobsErrorAsText() throws Exception {
    Path input = Files.createDirectory(directory.resolve("malformed"));
    Files.writeString(input.resolve("rows.json"), "{\"name\": \"%s\"}".formatted(MARKUP));
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                    """
                    CREATE TABLE names (name VARCHAR) WITH ('connector' = 'filesystem', 'path' = '${input}', 'format' = 'json');
                    SELECT CAST(name AS INT) FROM names;
                    """)
                .withOptions(Map.of("input", input.toString())));
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.FAILED);

    browser.signIn(cluster.getLeaderId(), browser.readSubmitterToken());
    browser.waitForText(MARKUP);
    browser.openJob(jobId);
    browser.waitForText("INVALID_CAST");
    browser.waitForText("Task 0 of stage 0 failed on worker-");

    assertThat(browser.countElements("img")).isZero();
    browser.saveScreenshot("failed-job");
  }

  @Test
  void showsTheTablesOfAnAbandonedJob() throws Exception {
    try (BlockedCommit commit = new BlockedCommit()) {
      String jobId = commit.submitJob(client, directory.resolve("export"));
      client.resolveJob(jobId);

      browser.signIn(cluster.getLeaderId(), browser.readViewerToken());
      browser.openJob(jobId);
      browser.waitForText("UNPUBLISHED");

      assertThat(browser.countElements(".badge.ABANDONED, .badge.PUBLISHED, .badge.UNPUBLISHED"))
          .isEqualTo(3);
      browser.saveScreenshot("abandoned-job");
    }
  }

  @Test
  void showsNodesFaultsStagesAndStreamCharts() throws Exception {
    String inputUri = directory.resolve("input").toString();
    cluster.getRunner().runJob(GalvorJobs.createGeneratorRequest(1_000_000, 1, inputUri));
    Path events = Files.createDirectory(directory.resolve("events"));
    String streamJobId =
        client.submitJob(
            GalvorJobs.createRequest(
                "billing-files.sql",
                Map.of(
                    "events",
                    events.toString(),
                    "totals",
                    directory.resolve("totals").toString())));
    // The job cannot end before the test opens the barrier, so the fault always hits it.
    Path barrier = Files.createDirectory(directory.resolve("barrier"));
    SubmitJobRequest nightly =
        GalvorJobs.createNightlyRequest(inputUri, directory.resolve("output").toString(), Map.of());
    String script =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + nightly.script()
            + "SELECT barrier(COUNT(*), '%s') FROM out_depot_statements;".formatted(barrier);
    String batchJobId =
        client.submitJob(SubmitJobRequest.forScript(script).withOptions(nightly.options()));
    waitUntil("the batch job is under way", () -> client.getJob(batchJobId).progress() > 0.3);
    cluster.destroyNodes(List.of("worker-4"));

    browser.signIn(cluster.getLeaderId(), browser.readViewerToken());
    browser.waitForText("Worker worker-4 in rack rack-2 is SUSPECT: its process has ended");
    waitUntil("the other nodes are ALIVE", () -> browser.countElements(".node.ALIVE") == 6);
    browser.saveScreenshot("cluster");

    browser.openJob(batchJobId);
    waitUntil("the job has charts", () -> browser.countElements(".chart") > 0);
    Files.createFile(barrier.resolve("open"));
    int stageCount = client.waitForJob(batchJobId, _ -> {}).stages().size();
    browser.waitForText("SUCCEEDED");
    assertThat(browser.countElements(".stage")).isEqualTo(stageCount);
    assertThat(browser.countElements(".fault")).isPositive();
    browser.waitForText("Recomputed until the next");
    assertThat(browser.listTexts(".lines")).anyMatch(lines -> lines.matches("\\d+-\\d+.*"));
    assertThat(browser.countElements(".stage.critical"))
        .isEqualTo(browser.countElements(".edge.critical") + 1)
        .isGreaterThan(1);
    browser.saveScreenshot("batch-job");

    browser.openJob(streamJobId);
    browser.waitForText("Lag of the committed view");
    assertThat(browser.countElements(".chart .series")).isEqualTo(3);
    assertThat(browser.countElements("#page button")).isZero();
    browser.saveScreenshot("stream-job");
  }
}
