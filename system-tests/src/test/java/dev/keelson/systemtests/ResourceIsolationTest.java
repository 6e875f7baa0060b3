package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Jobs that ask for all the slots or too much memory, beside a stream job and small jobs. */
@Timeout(240)
class ResourceIsolationTest extends ServiceClusterFixture {
  private static final String NUMBERS =
      "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');";

  ResourceIsolationTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("330m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @Test
  void jobFinishesBesideARunawayCrossJoinThatIsNotRestarted() throws Exception {
    try (IsolationMonitor monitor = startIsolationMonitor()) {
      String runawayJobId =
          client.submitJob(
              SubmitJobRequest.forScript(
                  NUMBERS.formatted(2_000_000_000)
                      + """
                      CREATE TABLE others WITH ('connector' = 'range', 'end' = '200000');
                      SELECT COUNT(*) FROM numbers a, others b WHERE (a.id + b.id) % 1000003 = 7
                      """));
      waitUntil(
          "the cross join has tasks on all slots",
          () ->
              client.getJob(runawayJobId).stages().stream()
                  .anyMatch(stage -> stage.runningTaskCount() >= 4));

      assertQueryValue(
          NUMBERS.formatted(20_000_000)
              + "SELECT COUNT(*) FROM (SELECT id % 50000, SUM(id) FROM numbers GROUP BY 1) t",
          "50000");

      monitor.waitForProgress();
      JobStatus runawayJob = client.getJob(runawayJobId);
      assertThat(runawayJob.state()).isEqualTo(JobState.RUNNING);
      assertThat(runawayJob.tasks().failedAttemptCount()).isZero();
      client.cancelJob(runawayJobId);
    }
  }

  /** The workers can reserve 56 MiB, and an element takes about 100 bytes. */
  @Test
  void arrayAggregateSucceedsWithinTheBudgetAndNamesItselfBeyondIt() throws Exception {
    String query = "SELECT CARDINALITY(ARRAY_AGG(LPAD(CAST(id AS VARCHAR), 96, 'x'))) FROM numbers";
    try (IsolationMonitor _ = startIsolationMonitor()) {
      assertQueryValue(NUMBERS.formatted(200_000) + query, "200000");
      assertReservationFailure(NUMBERS.formatted(600_000) + query, "array_agg needs");
    }
  }

  @Test
  void javaAggregateSpillsItsInputAndIsRefusedAStateBeyondTheBudget() throws Exception {
    String functions =
        """
        ADD JAR '%s';
        CREATE FUNCTION digits AS 'example.Digits$Split';
        CREATE FUNCTION squares AS 'example.Digits$SumSquares';
        CREATE FUNCTION count_pages AS 'example.Digits$CountPages';
        """
            .formatted(FaultFunctions.buildJar(directory.resolve("digits"), "Digits"));
    try (IsolationMonitor _ = startIsolationMonitor()) {
      // Each of the six positions has each digit 100,000 times, and their squares sum to 285.
      JobStatus job =
          assertQueryValue(
              functions
                  + NUMBERS.formatted(1_000_000)
                  + "SELECT squares(d.digit) FROM numbers, LATERAL TABLE(digits(id)) d",
              "171000000");
      assertThat(job.stages()).anyMatch(stage -> stage.spilledBytes() > 0);
      assertReservationFailure(
          functions + NUMBERS.formatted(1_000_000) + "SELECT count_pages(id) FROM numbers",
          "count_pages needs");
    }
  }

  private JobStatus assertQueryValue(String script, String expectedValue) {
    JobStatus job = cluster.getRunner().runJob(SubmitJobRequest.forScript(script));
    List<List<String>> rows = new ArrayList<>();
    client.readResult(job.id(), page -> rows.addAll(page.rows()));
    assertThat(rows).containsExactly(List.of(expectedValue));
    assertThat(job.tasks().failedAttemptCount()).isZero();
    return job;
  }

  private void assertReservationFailure(String script, String expectedMessage) {
    JobStatus job =
        client.waitForJob(client.submitJob(SubmitJobRequest.forScript(script)), _ -> {});
    assertThat(job.error().code()).isEqualTo("OUT_OF_MEMORY");
    assertThat(job.error().message()).contains(expectedMessage);
    assertThat(client.getJobLog(job.id()).toString())
        .doesNotContain("OutOfMemoryError", "heap space");
  }
}
