package dev.keelson.systemtests.history;

import com.google.common.base.Verify;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.CatalogRead;
import dev.keelson.systemtests.history.Event.LedgerWrite;
import dev.keelson.systemtests.history.Event.LedgerWrite.Kind;
import dev.keelson.systemtests.history.Event.Submission;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The writers of the ledger besides its stream job. Each method is one step of one client. */
final class LedgerClients {
  private static final int MAX_FINAL_JOB_COUNT = 30;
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
      runAppend(number, random);
    }
  }

  /** Each append creates a view. It has a load key, so half of the appends are submitted twice. */
  private void runAppend(long number, Random random) throws InterruptedException {
    String script =
        """
        SET 'batch.load-key' = '%1$s-%2$d';
        CREATE SCHEMA IF NOT EXISTS "%1$s";
        CREATE OR REPLACE VIEW "%1$s"."%2$d" AS SELECT 1 AS n;
        INSERT INTO ledger %3$s
        """
            .formatted(workload.getSchemaName(), number, LedgerRow.createAppendQuery(number));
    long startMicros = history.getTimeMicros();
    JobState state = runScript(Kind.APPEND, script, random);
    long endMicros = history.getTimeMicros();
    if (random.nextBoolean()) {
      JobState repeatedState = runScript(Kind.APPEND, script, random);
      if (state != JobState.SUCCEEDED) {
        state = repeatedState;
        endMicros = history.getTimeMicros();
      }
    }
    if (state != null) {
      recordWrite(new LedgerWrite(startMicros, endMicros, number, Kind.APPEND, false, state));
    }
  }

  void readCatalog() throws InterruptedException {
    long startMicros = history.getTimeMicros();
    String query =
        "SELECT table_name FROM information_schema.views WHERE table_schema = LOWER('%s')"
            .formatted(workload.getSchemaName());
    String jobId = client.submitJob(SubmitJobRequest.forScript(query), Submission.QUERY);
    if (client.waitForEnd(jobId).state() == JobState.SUCCEEDED) {
      List<Long> numbers = client.readResult(jobId).stream().map(row -> (long) row[0]).toList();
      history.addEvent(new CatalogRead(startMicros, history.getTimeMicros(), numbers));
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
    if (random.nextInt(3) == 0) {
      String statement =
          """
          MERGE INTO ledger USING (%s) AS s ON ledger.append_number = s.append_number AND ledger.id = s.id
          WHEN MATCHED THEN UPDATE SET *
          """
              .formatted(LedgerRow.createRewriteQuery(number, "ledger"));
      runStatement(number, Kind.MERGE, statement, random);
    } else if (random.nextBoolean()) {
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

  /** Most corrections and rewrites conflict, so a short round might otherwise check none. */
  void ensureEachKindOfWrite(Random random) throws InterruptedException {
    for (int jobCount = 0; ; jobCount++) {
      Verify.verify(
          jobCount < MAX_FINAL_JOB_COUNT, "No append, no rewrite or no correction has succeeded");
      if (!hasSuccess(EnumSet.of(Kind.APPEND))) {
        runAppend(lastNumber.incrementAndGet(), random);
      } else if (!hasSuccess(EnumSet.of(Kind.REWRITE))) {
        runJob(random);
      } else if (!hasSuccess(EnumSet.complementOf(EnumSet.of(Kind.APPEND, Kind.REWRITE)))) {
        runCorrection(random);
      } else {
        return;
      }
    }
  }

  private boolean hasSuccess(Set<Kind> kinds) {
    return history.listEvents(LedgerWrite.class).stream()
        .anyMatch(
            write ->
                kinds.contains(write.kind())
                    && !write.isExternal()
                    && write.state() == JobState.SUCCEEDED);
  }

  private void runStatement(long number, Kind kind, String statement, Random random)
      throws InterruptedException {
    long startMicros = history.getTimeMicros();
    JobState state = runScript(kind, statement, random);
    if (state != null) {
      recordWrite(
          new LedgerWrite(startMicros, history.getTimeMicros(), number, kind, false, state));
    }
  }

  /** Returns the job's last state, or null if the job is lost. */
  private @Nullable JobState runScript(Kind kind, String script, Random random)
      throws InterruptedException {
    String jobId = client.submitJob(workload.createLedgerRequest(script), Submission.LEDGER);
    if (kind != Kind.APPEND) {
      client.expectError(jobId, ErrorCode.SINK_CONFLICT);
    }
    if (random.nextInt(10) == 0) {
      Thread.sleep(random.nextInt(500));
      client.endJob(jobId, JobState.CANCELLED);
    }
    return client.waitForEnd(jobId).state();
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
