package dev.keelson.systemtests.history;

import com.google.common.base.Verify;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.TableStatus;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.CommitOutcome;
import dev.keelson.systemtests.history.Event.Submission;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;

/**
 * Runs batch jobs that append their number to three systems. After a job's commit decision, an
 * outside writer invalidates its PostgreSQL row, the operator resolves it, or both.
 */
final class ResolutionClient {
  /** Each insertion into PostgreSQL takes this long, so that the client can overtake it. */
  private static final int INSERTION_DELAY_MILLIS = 400;

  private static final int MAX_FINAL_JOB_COUNT = 50;

  private final History history;
  private final RecordingClient client;
  private final Workload workload;
  private long jobNumber;

  ResolutionClient(History history, RecordingClient client, Workload workload) {
    this.history = history;
    this.client = client;
    this.workload = workload;
  }

  /** Creates the PostgreSQL tables, and runs a job that creates the others. */
  void createTables() throws InterruptedException, SQLException {
    executeSql(
        """
        CREATE TABLE %1$s (id bigint PRIMARY KEY);
        CREATE TABLE %2$s (id bigint REFERENCES %1$s);
        CREATE FUNCTION %1$s_delay() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(%3$d / 1000.0); RETURN NEW; END $$;
        CREATE TRIGGER delay BEFORE INSERT ON %2$s FOR EACH ROW EXECUTE FUNCTION %1$s_delay()
        """
            .formatted(
                workload.getReferencedTableName(),
                workload.listResolutionTables().getFirst().location(),
                INSERTION_DELAY_MILLIS));
    client.waitForEnd(submitJob());
  }

  void runJob(Random random) throws InterruptedException, SQLException {
    String jobId = submitJob();
    client.waitForStatus(
        jobId,
        "the commit decision",
        job -> job.state() == JobState.COMMITTING || job.state().isTerminal());
    boolean isRowInvalidated = random.nextInt(3) == 0;
    if (isRowInvalidated) {
      client.expectError(jobId, ErrorCode.ROW_REJECTED);
      // The deletion fails if the job's row has been inserted meanwhile.
      executeSql(
          "DO $$ BEGIN DELETE FROM %s WHERE id = %d; EXCEPTION WHEN foreign_key_violation THEN NULL; END $$"
              .formatted(workload.getReferencedTableName(), jobNumber));
    }
    if (!isRowInvalidated || random.nextBoolean()) {
      Thread.sleep(random.nextInt(2 * INSERTION_DELAY_MILLIS));
      client.tryResolveJob(jobId);
    }
    // A commit that has changed another table waits until its row is valid again.
    client.waitForStatus(
        jobId,
        "the end or a failed attempt",
        job -> job.state().isTerminal() || !job.waitCauses().isEmpty());
    allowRow();
    client.waitForEnd(jobId);
    recordOutcomes(
        client.waitForStatus(
            jobId,
            "the table outcomes",
            job ->
                job.tables().stream()
                    .noneMatch(table -> table.state() == TableStatus.State.UNKNOWN)));
  }

  /** A resolution races with the commit, so a short round might otherwise abandon no job. */
  void ensureAbandonedJob(Random random) throws InterruptedException, SQLException {
    for (int jobCount = 0; !hasAbandonedJob(); jobCount++) {
      Verify.verify(jobCount < MAX_FINAL_JOB_COUNT, "No resolution has abandoned its job");
      runJob(random);
    }
  }

  private boolean hasAbandonedJob() {
    return history.listEvents(CommitOutcome.class).stream()
        .anyMatch(outcome -> outcome.state() == JobState.ABANDONED);
  }

  private String submitJob() throws InterruptedException, SQLException {
    jobNumber++;
    allowRow();
    return client.submitJob(workload.createResolutionRequest(jobNumber), Submission.RESOLUTION);
  }

  private void allowRow() throws InterruptedException, SQLException {
    executeSql(
        "INSERT INTO %s VALUES (%d) ON CONFLICT DO NOTHING"
            .formatted(workload.getReferencedTableName(), jobNumber));
  }

  private void recordOutcomes(JobStatus job) {
    List<SinkTable> tables = workload.listResolutionTables();
    for (int index = 0; index < tables.size(); index++) {
      boolean isPublished =
          job.state() == JobState.ABANDONED
              ? job.tables().get(index).state() == TableStatus.State.PUBLISHED
              : job.state() == JobState.SUCCEEDED;
      history.addEvent(
          new CommitOutcome(
              history.getTimeMicros(),
              jobNumber,
              job.state(),
              tables.get(index).name(),
              isPublished));
    }
  }

  private void executeSql(String sql) throws InterruptedException, SQLException {
    workload.getServices().executeSql(sql).close();
  }
}
