package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Checks that the web UI runs each action once, and shows outages and ended jobs as such. */
@Timeout(180)
class WebUiStateTest {
  private static final String OUTAGE_RESPONSE =
      "Response.json({ message: 'no leader' }, { status: 503 })";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static KeelsonClient client;
  private static WebUiBrowser browser;

  @BeforeAll
  static void startClusterAndBrowser() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(4, MemorySize.parse("1g")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    client = cluster.getClient();
    cluster.getRunner().runJob(SubmitJobRequest.forScript("CREATE SCHEMA s"));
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

  @BeforeEach
  void signIn() throws Exception {
    browser.signIn(cluster.getLeaderId(), browser.readSubmitterToken());
    browser.waitForLeader();
  }

  @AfterEach
  void cancelJobs() {
    client.listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .forEach(job -> client.cancelJob(job.id()));
  }

  /** Returns the id of a stream job whose input keeps growing, once it has a rate. */
  private static String startStreamJob(String name) throws InterruptedException {
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                "USE s; CREATE TABLE %1$s_in WITH ('source.monitor-interval' = '100 ms') AS SELECT 1 AS k; CREATE TABLE %1$s_out (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED)"
                    .formatted(name)));
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                    "INSERT INTO s.%1$s_out SELECT k, COUNT(*) FROM s.%1$s_in GROUP BY k"
                        .formatted(name))
                .withOptions(
                    Map.of(
                        "parallelism.default",
                        "1",
                        "pipeline.name",
                        name + " of all depots".repeat(8))));
    waitUntil(
        "the job has a rate",
        () -> {
          cluster
              .getRunner()
              .runJob(SubmitJobRequest.forScript("INSERT INTO s.%s_in VALUES (2)".formatted(name)));
          return client.getJob(jobId).stream().eventsPerSecond() > 0;
        });
    return jobId;
  }

  @Test
  void doubleClickRunsTheScriptOnce() throws Exception {
    cluster.getRunner().runJob(SubmitJobRequest.forScript("CREATE TABLE s.clicks (k INT)"));
    browser.openEditor();
    browser.findElement("#script").sendKeys("INSERT INTO s.clicks VALUES (1)");
    browser.clickButton("Run");
    browser.waitForText("SUCCEEDED");
    browser.stubResponses("/jobs$", "(window.hasSubmittedAgain = true, original(url, options))");

    // The second click of a double click, after a job that was faster.
    browser.driver.executeScript(
        "arguments[0].dispatchEvent(new MouseEvent('click', { bubbles: true, cancelable: true, detail: 2 }))",
        browser.findElement("#run"));

    assertThat(browser.driver.executeScript("return window.hasSubmittedAgain")).isNull();
    assertThat(cluster.getRunner().runQuery("TABLE s.clicks")).hasSize(1);
  }

  @Test
  void runsNoScriptBeforeTheFirstStatusOfThePreviousOne() throws Exception {
    browser.openEditor();
    browser.stubResponses(
        "/jobs$",
        "(window.submissionCount = (window.submissionCount ?? 0) + 1, original(url, options))");
    browser.stubResponses("waitMillis", "new Promise(() => { window.isPolling = true; })");
    browser.findElement("#script").sendKeys("SELECT 1", Keys.chord(Keys.CONTROL, Keys.ENTER));
    waitUntil(
        "the page polls the job",
        () -> browser.driver.executeScript("return window.isPolling") != null);

    browser.findElement("#script").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));

    assertThat(browser.driver.executeScript("return window.submissionCount")).isEqualTo(1L);
  }

  @Test
  void scriptWithLostResponsesRunsOnceAlsoAfterAReload() throws Exception {
    cluster.getRunner().runJob(SubmitJobRequest.forScript("CREATE TABLE s.retries (k INT)"));
    browser.openEditor();
    browser.stubResponses(
        "/jobs$", "original(url, options).then(() => Promise.reject(new TypeError('lost')))");
    skipRetryTimeout();
    browser.findElement("#script").sendKeys("INSERT INTO s.retries VALUES (1)");
    browser.clickButton("Run");
    browser.waitForText("is unknown. Run its script unchanged");

    browser.driver.navigate().refresh();
    browser.waitForText("is unknown. Run its script unchanged");
    browser.clickButton("Run");
    browser.waitForText("SUCCEEDED");

    assertThat(browser.countElements(".alert")).isZero();
    assertThat(cluster.getRunner().runQuery("TABLE s.retries")).hasSize(1);
    String firstJobId = browser.listTexts(".controls a").getFirst();
    browser.clickButton("Run");
    waitUntil(
        "a confirmed script runs again",
        () ->
            browser.countElements(".badge.SUCCEEDED") == 1
                && !browser.listTexts(".controls a").contains(firstJobId));
    assertThat(cluster.getRunner().runQuery("TABLE s.retries")).hasSize(2);
  }

  /** Makes the page's clock advance by 10 s at each reading. */
  private static void skipRetryTimeout() {
    browser.driver.executeScript("let millis = 0; performance.now = () => millis += 10000");
  }

  @Test
  void refusalWithLostResponseIsShownAtTheRetry() throws Exception {
    browser.openEditor();
    browser.stubResponses(
        "/jobs$",
        "original(url, options).then((response) => window.hasLostResponse ? response : Promise.reject(window.hasLostResponse = true))");
    browser.findElement("#script").sendKeys("TABLE s.missing_table");

    browser.clickButton("Run");

    waitUntil(
        "the refusal is shown",
        () ->
            browser.listTexts(".alert").toString().contains("missing_table")
                && browser.countElements(".alert.ERROR") == 1);
    assertThat(browser.countElements(".alert.WARN")).isZero();
  }

  @Test
  void showsOnlyTheStateOfTheScriptInTheEditor() throws Exception {
    cluster.getRunner().runJob(SubmitJobRequest.forScript("CREATE TABLE s.described (weight INT)"));
    browser.openEditor();
    browser
        .findElement("#script")
        .sendKeys(
            "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '10000000000000'); SELECT MAX(HASH64(id)) FROM ids");
    browser.clickButton("Run");
    browser.waitForText("RUNNING");
    browser.clickButton("s.described");
    browser.waitForText("weight");
    assertThat(browser.listTexts(".badge")).containsExactly("RUNNING");
    browser.clickButton("Cancel");
    browser.waitForText("CANCELLED");
    browser.findElement("#script").sendKeys(Keys.chord(Keys.CONTROL, "a"), "SELECT 1");
    browser.clickButton("Run");
    browser.waitForText("SUCCEEDED");

    browser.stubResponses(".", OUTAGE_RESPONSE);
    browser.clickButton("Run");
    assertThat(browser.countElements(".badge")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "USE s | only to their own script",
        "SELECT ';'; /* switch */ use s; -- done | only to their own script",
        "SET 'pipeline.name' = 'a; SELECT' | only to their own script",
        "CREATE TEMPORARY TABLE t WITH ('connector' = 'delta', 'path' = 'etc'); TABLE t | 'etc' is relative",
        "USE s; SELECT '; USE s' | SUCCEEDED"
      })
  void refusesStatementThatNeedsASession(String script, String expectedText) throws Exception {
    browser.openEditor();
    browser.findElement("#script").sendKeys(script);

    browser.clickButton("Run");

    browser.waitForText(expectedText);
  }

  @Test
  void slowClickRunsTheCorrectedScript() throws Exception {
    browser.openEditor();
    browser.findElement("#script").sendKeys("SELEC 41 + 1");
    browser.clickButton("Run");
    waitUntil("the error is shown", () -> browser.countElements(".alert.ERROR") == 1);
    browser.findElement("#script").sendKeys(Keys.chord(Keys.CONTROL, "a"), "SELECT 41 + 1");

    new Actions(browser.driver)
        .pause(Duration.ofSeconds(1))
        .clickAndHold(browser.findElement("#run"))
        .pause(Duration.ofSeconds(1))
        .release()
        .perform();

    waitUntil("the row is shown", () -> browser.listTexts("#result td").equals(List.of("42")));
  }

  @Test
  void editorStaysUsableIfTheResultCannotBeRead() throws Exception {
    browser.openEditor();
    browser.stubResponses(
        "/result$", "window.isResultReadable ? original(url, options) : " + OUTAGE_RESPONSE);
    browser.findElement("#script").sendKeys("SELECT 41 + 1");
    browser.clickButton("Run");

    browser.waitForText("its result cannot be shown");
    assertThat(browser.findElement("#run").isEnabled()).isTrue();
    browser.driver.executeScript("window.isResultReadable = true");
    browser.clickButton("Load the result again");
    waitUntil("the row is shown", () -> browser.listTexts("#result td").equals(List.of("42")));
  }

  @Test
  void chartsHaveGapsWithoutSamples() throws Exception {
    String jobId = startStreamJob("gaps");
    browser.stubResponses(
        "/samples$",
        """
        Response.json({ samples: [0, 1, 2, 27, 28].map((seconds) =>
            ({ timeMillis: 1000 * seconds, eventsPerSecond: 5, lagMillis: 5, checkpointDurationMillis: 5 })) })""");

    browser.openJob(jobId);

    assertThat(browser.findElement(".series").getDomAttribute("d"))
        .matches("M\\S+ L\\S+ L\\S+ M\\S+ L\\S+");
  }

  @Test
  void reportsUnconfirmedCancellationAndNoLeaderDuringOutage() throws Exception {
    String jobId = startStreamJob("outage");
    browser.openJob(jobId);
    browser.driver.executeScript("window.confirm = () => true");
    browser.stubResponses(".", OUTAGE_RESPONSE);
    skipRetryTimeout();

    browser.clickButton("Cancel");

    browser.waitForText("Cancel of job %s is not confirmed;".formatted(jobId));
    waitUntil(
        "the header names no leader",
        () -> browser.listTexts("#cluster-name").getFirst().isEmpty());
  }

  @Test
  void cancelledStreamJobHasNoRateAndDeletedOneIsNotListed() throws Exception {
    String jobId = startStreamJob("ended");
    client.cancelJob(jobId);
    client.waitForJob(jobId, _ -> {});

    browser.openJob(jobId);
    assertThat(browser.listTexts(".figures div")).contains("Events/s\n0", "Lag\nended");

    client.deleteJob(jobId);
    signIn();
    browser.waitForText("Resource groups");
    assertThat(browser.listTexts("[data-key=Jobs] td")).isNotEmpty().doesNotContain(jobId);
  }

  @Test
  void cancelledBatchJobHasNoRunningWork() throws Exception {
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '1000000000000'); SELECT MAX(HASH64(id)) FROM ids"));
    browser.openJob(jobId);
    browser.waitForText(" assigned");

    client.cancelJob(jobId);

    waitUntil(
        "the job is shown as cancelled", () -> browser.countElements(".badge.CANCELLED") == 1);
    assertThat(browser.listTexts("[data-key=Stages] td"))
        .isNotEmpty()
        .noneMatch(text -> text.contains("assigned"));
    assertThat(browser.countElements(".stage.RUNNING")).isZero();
  }

  @Test
  void failedJobWithoutFinishedTaskHasNoProgress() throws Exception {
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '1'); SELECT 1 / id FROM ids"));
    client.waitForJob(jobId, _ -> {});
    browser.stubResponses(
        "/samples$",
        "Response.json({ samples: [{ timeMillis: Date.now() - 2000, progress: 0, recomputedTaskSeconds: 0, lostTaskSeconds: 0 }] })");

    browser.openJob(jobId);

    assertThat(browser.listTexts(".figures div")).contains("Progress\n0%");
    // The job's end is the second sample that a chart needs.
    assertThat(browser.countElements(".chart")).isEqualTo(2);
  }

  /** Known issue L34. */
  @Test
  void eventTableOmitsEventsBeforeTheLastHundred() throws Exception {
    String jobId = client.submitJob(SubmitJobRequest.forScript("SELECT 1"));
    client.waitForJob(jobId, _ -> {});
    browser.stubResponses(
        "/logs$",
        "Response.json({ entries: Array.from({ length: 101 }, (_, index) => ({ timeMillis: index, level: 'INFO', message: `Event ${index}.` })) })");

    browser.openJob(jobId);
    browser.waitForText("Event 100.");

    assertThat(browser.findElement("body").getText())
        .contains("Event 1.")
        .doesNotContain("Event 0.");
  }

  @Test
  void jobListFitsNarrowWindow() throws Exception {
    String jobId = startStreamJob("narrow");
    browser.driver.manage().window().setSize(new Dimension(1280, 1100));
    browser.findElement("#search").sendKeys("narrow");
    browser.waitForText(jobId);

    assertThat(
            browser.driver.executeScript(
                "return arguments[0].scrollWidth - arguments[0].clientWidth",
                browser.findElement("[data-key=Jobs]")))
        .isEqualTo(0L);
  }

  @Test
  void findsJobsOfDefaultGroupAndCountsResultRows() throws Exception {
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                "CREATE TEMPORARY TABLE ids WITH ('connector' = 'range', 'end' = '37'); SELECT id FROM ids"));
    client.waitForJob(jobId, _ -> {});

    browser.driver.executeScript("location.hash = '#/?search=default'");
    browser.waitForText(jobId);
    assertThat(client.searchJobs("default", JobState.SUCCEEDED).jobs())
        .anyMatch(job -> job.id().equals(jobId));
    browser.openJob(jobId);
    assertThat(browser.listTexts("[data-key=Stages] tr:last-child td:nth-child(5)"))
        .containsExactly("37");
  }
}
