package dev.keelson.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The jobs that a release leaves with a partly published commit, or with final rows that it would
 * append again.
 */
final class InterruptedJobs {
  /** A partial merge has dropped the tombstones of this job's first window. */
  static final String UNCOVERED_ROWS = "uncovered_rows";

  // These jobs have decided a commit, but not published it to their PostgreSQL table. Releases
  // before 6661d097 have already published it to their Delta table.
  static final String PARTIAL_STREAM = "partial_stream";
  static final String PARTIAL_BATCH = "partial_batch";
  static final List<String> PARTIAL_JOBS = List.of(PARTIAL_STREAM, PARTIAL_BATCH);

  /** All tasks of this job have run, and its PostgreSQL table is verifying the rows. */
  static final String UNDECIDED_LOAD = "undecided_load";

  /** Its pinned file has the keys 1, 1 and 2. A file with the key 3 follows the submission. */
  static final String UNDECIDED_LOAD_SCRIPT =
      """
      SET 'batch.load-key' = 'uploads-1';
      SET 'batch.shuffle.partitions' = '4';
      SET 'batch.lineage-checkpoint.min-recomputation-seconds' = '0';
      CREATE TABLE uploads (k INT) WITH ('connector' = 'filesystem', 'path' = '%s/uploads', 'format' = 'json');
      CREATE TABLE lake (k INT, n BIGINT, load_time TIMESTAMP_LTZ(3)) %s;
      CREATE TABLE ledger (k INT) %s;
      INSERT INTO lake SELECT k, COUNT(*), CURRENT_TIMESTAMP FROM uploads GROUP BY k;
      INSERT INTO ledger SELECT DISTINCT k FROM uploads"""
          .formatted(
              UpgradeJob.ROOT_URI,
              UpgradeJob.formatDeltaOptions(UNDECIDED_LOAD),
              UpgradeJob.formatPostgresOptions(UNDECIDED_LOAD));

  /** The release reads this many groups of events, and is killed during the commit of the last. */
  static final int GROUP_COUNT = 10;

  static final String WINDOW_QUERY =
      """
      SELECT REPEAT(CAST(k AS VARCHAR), 300), window_end, COUNT(*)
      FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY 1, 2""";

  static final String WINDOW_DECLARATION =
      "CREATE TABLE minutes (label VARCHAR, t TIMESTAMP(3), n BIGINT) %s;"
          .formatted(UpgradeJob.formatDeltaOptions(UNCOVERED_ROWS));

  static final String WINDOW_SCRIPT =
      "SET 'parallelism.default' = '1';"
          + declareSource("")
          + WINDOW_DECLARATION
          + "INSERT INTO minutes "
          + WINDOW_QUERY;

  private InterruptedJobs() {}

  static String declareSource(String options) {
    return """
        CREATE TABLE scans (k INT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '30' MINUTE)
        WITH ('connector' = 'kafka', 'topic' = '%s', 'format' = 'json', 'scan.startup.mode' = 'earliest-offset',
          'properties.bootstrap.servers' = '127.0.0.1:%d'%s);
        """
        .formatted(SourceTopic.NAME, UpgradeServices.KAFKA_PORT, options);
  }

  static String declareSinks(String jobName) {
    return "CREATE TABLE lake (k INT) %s; CREATE TABLE ledger (k INT) %s;"
        .formatted(
            UpgradeJob.formatDeltaOptions(jobName), UpgradeJob.formatPostgresOptions(jobName));
  }

  /**
   * Group 0 makes a state file that is too large to be merged with the small files of the next
   * groups, which close the first window. Group {@link #GROUP_COUNT} closes the second.
   */
  static List<String> listEvents(int groupIndex) {
    if (groupIndex == 0) {
      return IntStream.range(0, 1500).mapToObj(key -> formatEvent(key, key < 10 ? 0 : 10)).toList();
    }
    return List.of(formatEvent(-groupIndex, groupIndex < GROUP_COUNT ? 32 : 59));
  }

  private static String formatEvent(int key, int minute) {
    return "{\"k\": %d, \"t\": \"2020-01-01 00:%02d:00\"}".formatted(key, minute);
  }

  /**
   * Runs the jobs on a release. Their last commits stay blocked while {@code locks} is open.
   * Returns the job ids by name.
   */
  static Map<String, String> runJobs(
      KeelsonClient client, UpgradeServices services, Statement locks)
      throws SQLException, InterruptedException {
    Map<String, String> jobIds = new TreeMap<>();
    services.getSourceTopic().sendRecords(SourceTopic.NAME, listEvents(0));
    jobIds.put(UNCOVERED_ROWS, client.submitJob(SubmitJobRequest.forScript(WINDOW_SCRIPT)));
    jobIds.put(PARTIAL_STREAM, submitCopy(client, PARTIAL_STREAM, "SELECT k FROM scans"));
    for (int groupIndex = 1; groupIndex < GROUP_COUNT; groupIndex++) {
      for (String jobId : jobIds.values()) {
        long checkpointId = getCheckpointId(client, jobId);
        Conditions.waitUntil(
            "job %s takes checkpoints".formatted(jobId),
            () -> getCheckpointId(client, jobId) > checkpointId + 2);
      }
      if (groupIndex == GROUP_COUNT - 1) {
        blockInserts(locks, PARTIAL_STREAM, 1);
      }
      services.getSourceTopic().sendRecords(SourceTopic.NAME, listEvents(groupIndex));
    }
    waitForBlockedInsert(services, 1, 1);

    blockInserts(locks, PARTIAL_BATCH, 2);
    String batchJobId = submitCopy(client, PARTIAL_BATCH, "VALUES (1), (2)");
    jobIds.put(PARTIAL_BATCH, batchJobId);
    for (int insertNumber = 1; ; insertNumber++) {
      waitForBlockedInsert(services, 2, insertNumber);
      if (client.getJob(batchJobId).state() == JobState.COMMITTING) {
        return jobIds;
      }
      // That insert only verifies the rows before the decision.
      locks.execute("SELECT pg_advisory_unlock(2, %d)".formatted(insertNumber));
    }
  }

  /** Returns the id of the job, which stays undecided while {@code locks} is open. */
  static String startUndecidedLoad(KeelsonClient client, UpgradeServices services, Statement locks)
      throws SQLException, InterruptedException {
    writeUpload(services, "0.json", "{\"k\": 1}\n{\"k\": 1}\n{\"k\": 2}\n");
    blockInserts(locks, UNDECIDED_LOAD, 3);
    String jobId = client.submitJob(SubmitJobRequest.forScript(UNDECIDED_LOAD_SCRIPT));
    waitForBlockedInsert(services, 3, 1);
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
    writeUpload(services, "1.json", "{\"k\": 3}\n");
    return jobId;
  }

  private static void writeUpload(UpgradeServices services, String fileName, String lines) {
    services
        .getStore()
        .writeObject(UpgradeJob.ROOT_URI + "/uploads/" + fileName, lines.getBytes(UTF_8));
  }

  private static String submitCopy(KeelsonClient client, String jobName, String query) {
    return client.submitJob(
        SubmitJobRequest.forScript(
            declareSource("")
                + declareSinks(jobName)
                + "INSERT INTO lake %1$s; INSERT INTO ledger %1$s".formatted(query)));
  }

  private static long getCheckpointId(KeelsonClient client, String jobId) {
    JobStatus job = client.getJob(jobId);
    assertThat(job.error()).isNull();
    return job.stream() == null ? 0 : job.stream().checkpointId();
  }

  /**
   * Makes each row inserted into {@code table} wait for the advisory lock ({@code lockClass}, its
   * number).
   */
  private static void blockInserts(Statement locks, String table, int lockClass)
      throws SQLException {
    locks.execute(
        """
        SELECT pg_advisory_lock(%2$d, number) FROM generate_series(1, 100) number;
        CREATE SEQUENCE %1$s_inserts;
        CREATE FUNCTION block_%1$s() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_advisory_xact_lock(%2$d, nextval(''%1$s_inserts'')::int); RETURN NEW; END';
        CREATE TRIGGER block_insert BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION block_%1$s()"""
            .formatted(table, lockClass));
  }

  private static void waitForBlockedInsert(
      UpgradeServices services, int lockClass, int insertNumber) throws InterruptedException {
    String query =
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND classid = %d AND objid = %d"
            .formatted(lockClass, insertNumber);
    Conditions.waitUntil(
        "an insert waits for lock (%d, %d)".formatted(lockClass, insertNumber),
        () -> {
          try {
            return !services.queryText(query).equals("0");
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
  }
}
