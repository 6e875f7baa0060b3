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
import dev.keelson.testservices.Programs;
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
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Uses the web UI in headless Chromium, and leaves screenshots in {@code target/screenshots}. */
@Timeout(180)
class WebUiTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static KeelsonClient client;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser() throws IOException {
    ClusterSettings settings =
        ClusterSettings.create(3, 4).withWorkerSize(1, MemorySize.parse("512m"));
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of());
    client = cluster.getClient();
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1400,1100",
                "--user-data-dir=" + directory.resolve("browser"),
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // With both programs given, Selenium downloads nothing.
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                .build(),
            options);
  }

  @AfterAll
  static void stopClusterAndBrowser() throws IOException {
    try (ProcessCluster _ = cluster) {
      if (browser != null) {
        browser.quit();
      }
    }
  }

  @Test
  void followerRefusesAWrongTokenAndLinksToTheLeader() throws Exception {
    String leaderId = cluster.getLeaderId();
    NodeDefinition follower =
        cluster.getLocalCluster().getDefinition().listMasters().stream()
            .filter(master -> !master.id().equals(leaderId))
            .findFirst()
            .orElseThrow();

    signIn(follower.id(), "wrong");
    waitForText("The token is missing or is not one of this cluster's");
    signIn(follower.id(), readViewerToken());
    waitForText("is not the leader");

    assertThat(browser.executeScript("return document.querySelector('#notice a').href"))
        .isEqualTo(getUrl(leaderId));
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

    signIn(cluster.getLeaderId(), readViewerToken());
    waitForText(MARKUP);
    openJob(jobId);
    waitForText("INVALID_CAST");
    waitForText("Task 0 of stage 0 failed on worker-");

    assertThat(countElements("img")).isZero();
    saveScreenshot("failed-job");
  }

  @Test
  void showsTheTablesOfAnAbandonedJob() throws Exception {
    try (BlockedCommit commit = new BlockedCommit()) {
      String jobId = commit.submitJob(client, directory.resolve("export"));
      client.resolveJob(jobId);

      signIn(cluster.getLeaderId(), readViewerToken());
      openJob(jobId);
      waitForText("UNPUBLISHED");

      assertThat(countElements(".badge.ABANDONED, .badge.PUBLISHED, .badge.UNPUBLISHED"))
          .isEqualTo(3);
      saveScreenshot("abandoned-job");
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

    signIn(cluster.getLeaderId(), readViewerToken());
    waitForText("Worker worker-4 in rack rack-2 is SUSPECT: its process has ended");
    assertThat(countElements(".node.ALIVE")).isEqualTo(6);
    saveScreenshot("cluster");

    openJob(batchJobId);
    waitUntil("the job has charts", () -> countElements(".chart") > 0);
    Files.createFile(barrier.resolve("open"));
    int stageCount = client.waitForJob(batchJobId, _ -> {}).stages().size();
    waitForText("SUCCEEDED");
    assertThat(countElements(".stage")).isEqualTo(stageCount);
    assertThat(countElements(".fault")).isPositive();
    waitForText("Recomputed until the next");
    saveScreenshot("batch-job");

    openJob(streamJobId);
    waitForText("Lag of the committed view");
    assertThat(countElements(".chart .series")).isEqualTo(3);
    saveScreenshot("stream-job");
  }

  private static String readViewerToken() throws IOException {
    return cluster.getLocalCluster().getCredentials().findViewerToken().orElseThrow();
  }

  private static String getUrl(String masterId) {
    return "http://127.0.0.1:%d/".formatted(cluster.getLocalCluster().getNode(masterId).restPort());
  }

  private static void signIn(String masterId, String token) {
    browser.get(getUrl(masterId));
    browser.executeScript("sessionStorage.clear()");
    browser.navigate().refresh();
    browser.findElement(By.id("token")).sendKeys(token, Keys.ENTER);
  }

  private static void openJob(String jobId) throws InterruptedException {
    browser.executeScript("location.hash = arguments[0]", "#/jobs/" + jobId);
    waitForText("Job " + jobId);
  }

  // The page replaces its elements every second, so each query is one script.

  private static void waitForText(String text) throws InterruptedException {
    waitUntil(
        "the page shows " + text,
        () -> browser.executeScript("return document.body.innerText").toString().contains(text));
  }

  private static long countElements(String selector) {
    return (Long)
        browser.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  private static void saveScreenshot(String name) throws IOException {
    Path outputDirectory = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(outputDirectory.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }
}
