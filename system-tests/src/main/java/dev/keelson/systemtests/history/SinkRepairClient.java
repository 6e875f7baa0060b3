package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;

/**
 * Breaks the PostgreSQL sink of {@link StreamJob#REPAIRS}, and repairs it only after the job has
 * ended.
 */
final class SinkRepairClient {
  private static final Duration REJECTION_TIMEOUT = Duration.ofSeconds(10);

  private final RecordingClient client;
  private final StreamClient stream;
  private final Services services;
  private final String tableName;

  SinkRepairClient(RecordingClient client, StreamClient stream, Workload workload) {
    this.client = client;
    this.stream = stream;
    services = workload.getServices();
    tableName = workload.getRepairedTable().location();
  }

  /** Injects both faults, so that a short round covers them, and resumes the job after each. */
  void breakAndRepairSink(Random random) throws InterruptedException, SQLException {
    endJobWithConstraint(random);
    stream.restartJob(random);
    endJobWithLock(random);
    stream.restartJob(random);
  }

  private void endJobWithLock(Random random) throws InterruptedException, SQLException {
    // This mode blocks writers but not readers.
    try (Connection _ =
        services.executeSql("BEGIN; LOCK TABLE %s IN EXCLUSIVE MODE".formatted(tableName))) {
      Thread.sleep(random.nextInt(1000, 4000));
      stream.stopOrCancelJob(random);
    }
  }

  private void endJobWithConstraint(Random random) throws InterruptedException, SQLException {
    String dropStatement =
        "ALTER TABLE %s DROP CONSTRAINT IF EXISTS acceptance".formatted(tableName);
    client.expectError(stream.getJobId(), ErrorCode.ROW_REJECTED);
    services
        .executeSql(
            "%s, ADD CONSTRAINT acceptance CHECK (%s) NOT VALID"
                .formatted(dropStatement, SampledEvents.ACCEPTANCE_CONDITION))
        .close();
    waitForRejection(random);
    if (random.nextBoolean()) {
      stream.restartJob(random);
      client.expectError(stream.getJobId(), ErrorCode.ROW_REJECTED);
      waitForRejection(random);
    }
    services.executeSql(dropStatement).close();
  }

  /**
   * Other faults or the end of the input can withhold the rejected row, so this also ends the job.
   */
  private void waitForRejection(Random random) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + REJECTION_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && client
            .pollJob(stream.getJobId())
            .filter(read -> read.state() == JobState.FAILED)
            .isEmpty()) {
      Thread.sleep(100);
    }
    stream.stopOrCancelJob(random);
  }
}
