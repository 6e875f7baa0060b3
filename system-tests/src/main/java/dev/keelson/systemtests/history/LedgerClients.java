package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.LedgerWrite;
import dev.keelson.systemtests.history.Event.LedgerWrite.Kind;
import dev.keelson.systemtests.history.Event.Submission;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The writers of the ledger besides its stream job. Each method is one step of one client. */
final class LedgerClients {
  private final History history;
  private final RecordingClient client;
  private final Workload workload;
  private final AtomicLong lastNumber = new AtomicLong();

  /** The numbers of the successful appends for which no deletion was submitted. */
  private final Queue<Long> deletableNumbers = new ConcurrentLinkedQueue<>();

  LedgerClients(History history, RecordingClient client, Workload workload) {
    this.history = history;
    this.client = client;
    this.workload = workload;
  }

  /** Runs an append or a rewrite, and sometimes cancels it. */
  void runJob(Random random) throws InterruptedException {
    long number = lastNumber.incrementAndGet();
    if (random.nextInt(3) > 0) {
      runStatement(number, Kind.REWRITE, createRewriteStatement(number, random), random);
    } else {
      runStatement(
          number, Kind.APPEND, "INSERT INTO ledger " + LedgerRow.createAppendQuery(number), random);
    }
  }

  /** Runs a correction, and sometimes cancels it. */
  void runCorrection(Random random) throws InterruptedException {
    if (random.nextBoolean() && deletableNumbers.poll() instanceof Long appendNumber) {
      String statement =
          "DELETE FROM ledger WHERE append_number = %d AND id = %d"
              .formatted(appendNumber, LedgerRow.DELETABLE_ID);
      runStatement(-appendNumber, Kind.DELETE, statement, random);
      return;
    }
    long number = lastNumber.incrementAndGet();
    if (random.nextBoolean()) {
      String statement =
          "UPDATE ledger SET rewrite_count = rewrite_count + 1, rewrite_number = " + number;
      runStatement(number, Kind.UPDATE, statement, random);
    } else {
      String statement =
          "INSERT INTO ledger REPLACE WHERE rewrite_count >= 0 "
              + LedgerRow.createRewriteQuery(number, "ledger");
      runStatement(number, Kind.REPLACE_WHERE, statement, random);
    }
  }

  private void runStatement(long number, Kind kind, String statement, Random random)
      throws InterruptedException {
    long startMicros = history.getTimeMicros();
    String jobId = client.submitJob(workload.createLedgerRequest(statement), Submission.LEDGER);
    if (kind != Kind.APPEND) {
      client.expectError(jobId, ErrorCode.SINK_CONFLICT);
    }
    if (random.nextInt(10) == 0) {
      Thread.sleep(random.nextInt(500));
      client.endJob(jobId, JobState.CANCELLED);
    }
    JobState state = client.waitForEnd(jobId).state();
    if (state != null) {
      recordWrite(
          new LedgerWrite(startMicros, history.getTimeMicros(), number, kind, false, state));
    }
  }

  /** Lets the other engine append, rewrite or compact, with a snapshot that is up to 1 s old. */
  void writeExternally(ExternalDeltaWriter writer, Random random)
      throws IOException, SQLException, InterruptedException {
    long startMicros = history.getTimeMicros();
    Set<String> paths = writer.listLivePaths();
    Thread.sleep(random.nextInt(1000));
    int choice = random.nextInt(5);
    if (choice < 2) {
      writer.compactFiles(paths);
      return;
    }
    long number = lastNumber.incrementAndGet();
    boolean isRewrite = choice == 2;
    boolean isCommitted =
        isRewrite ? writer.tryRewriteRows(number, paths) : writer.tryAppendRows(number);
    recordWrite(
        new LedgerWrite(
            startMicros,
            history.getTimeMicros(),
            number,
            isRewrite ? Kind.REWRITE : Kind.APPEND,
            true,
            isCommitted ? JobState.SUCCEEDED : JobState.FAILED));
  }

  private void recordWrite(LedgerWrite write) {
    history.addEvent(write);
    if (write.kind() == Kind.APPEND && write.state() == JobState.SUCCEEDED) {
      deletableNumbers.add(write.number());
    }
  }

  private String createRewriteStatement(long number, Random random) {
    String query = LedgerRow.createRewriteQuery(number, "ledger");
    return random.nextBoolean()
        ? "INSERT OVERWRITE ledger " + query
        : "CREATE OR REPLACE TABLE ledger WITH (%s) AS %s"
            .formatted(workload.getLedger().formatOptions(workload.getServices()), query);
  }
}
