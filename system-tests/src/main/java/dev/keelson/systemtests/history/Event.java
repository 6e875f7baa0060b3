package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.nemesis.WorkerDrain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a history. Times are microseconds on the recording process's monotonic clock; an
 * operation takes effect between its start and its end.
 */
sealed interface Event {
  enum Outcome {
    ACKNOWLEDGED,
    /** The client was told that the request had no effect. */
    REFUSED,
    UNKNOWN,
    /** The client was told that the request is invalid. */
    INVALID
  }

  /** What a table holds, which determines the rows of its {@link TableRead}s. */
  enum Content {
    /** One row (batch number, digest of its rows) per batch job. */
    BATCH_RESULTS,
    /** Rows (partition, group, count, sum, distinct count). */
    STREAM_TOTALS,
    /** Rows (offset). */
    DEAD_LETTERS,
    /** The rows of {@link OperatorModel}. */
    OPERATOR_TOTALS,
    /** The rows of one {@link StreamQuery}. */
    FINAL_ROWS,
    /** Rows (event id). */
    LATE_EVENTS,
    /** Rows (event id, event id) of the {@link SampledEvents} that a constraint accepts. */
    ACCEPTED_EVENTS,
    /** Rows (index of the sink, event id) of the {@link SampledEvents} that it rejects. */
    REJECTED_EVENTS,
    /** Rows (event id) of all {@link SampledEvents}. */
    SAMPLED_EVENTS,
    /** Rows (job number) of the jobs of the {@link ResolutionClient}. */
    JOB_NUMBERS,
    /** The rows of {@link LedgerRow#toValues}. */
    LEDGER
  }

  /**
   * One attempt to submit a job.
   *
   * @param batchNumber identifies the rows of a batch job; otherwise {@link #QUERY}, {@link
   *     #CONFLICT}, {@link #LEDGER}, {@link #RESOLUTION} or the number of a {@link StreamJob}
   * @param detail the job id if acknowledged, and otherwise the error
   */
  record Submission(
      long startMicros,
      long endMicros,
      String requestId,
      long batchNumber,
      Outcome outcome,
      String detail)
      implements Event {
    static final long QUERY = -1;

    /** A stream job for sinks that hold the results of another one. */
    static final long CONFLICT = -5;

    /** A batch job that makes a {@link LedgerWrite}. */
    static final long LEDGER = -6;

    /** A batch job of the {@link ResolutionClient}. */
    static final long RESOLUTION = -100;

    /** A batch job of a {@link StatementClient}. */
    static final long STATEMENT = -101;

    /** A stream job of the {@link EditClient}. */
    static final long EDIT = -102;

    boolean isBatchJob() {
      return batchNumber >= QUERY
          || batchNumber == STATEMENT
          || batchNumber == LEDGER
          || batchNumber == RESOLUTION;
    }
  }

  /** A request that is about to be sent, and ends the job as {@code state} if it takes effect. */
  record EndRequest(long startMicros, String jobId, JobState state) implements Event {}

  /** A response about an acknowledged job. {@code state} is null if the job was not found. */
  record StatusRead(
      long startMicros, long endMicros, String jobId, @Nullable JobState state, String error)
      implements Event {
    boolean hasErrorCode(ErrorCode code) {
      return error.startsWith(code + ": ");
    }
  }

  /** From {@code startMicros}, the workload gives the job a reason to fail with {@code code}. */
  record ExpectedError(long startMicros, String jobId, ErrorCode code) implements Event {}

  /**
   * A write to the ledger whose outcome is known.
   *
   * @param number is unique. It is positive, except that a deletion has the negated number of the
   *     append whose row it deletes.
   * @param isExternal whether the {@link ExternalDeltaWriter} made it instead of a job
   * @param state {@code SUCCEEDED}, {@code CANCELLED}, or {@code FAILED} after a conflict
   */
  record LedgerWrite(
      long startMicros, long endMicros, long number, Kind kind, boolean isExternal, JobState state)
      implements Event {
    enum Kind {
      APPEND,
      /** An overwrite with {@link LedgerRow#applyRewrite} of each row. */
      REWRITE,
      /** Has the effect of {@link #REWRITE}. */
      UPDATE,
      /** Has the effect of {@link #REWRITE}. */
      MERGE,
      /** Has the effect of {@link #REWRITE}. */
      REPLACE_WHERE,
      /** Removes the row of one append that has {@link LedgerRow#DELETABLE_ID}. */
      DELETE
    }
  }

  /** What the status of an ended job says about one of its tables. */
  record CommitOutcome(
      long endMicros, long jobNumber, JobState state, String table, boolean isPublished)
      implements Event {}

  /** The appends to the ledger whose views the catalog lists. */
  record CatalogRead(long startMicros, long endMicros, List<Long> appendNumbers) implements Event {}

  /** A successful script, and what {@link SchemaModel#formatResults} expects after it. */
  record SchemaWrite(
      long startMicros, long endMicros, String schemaName, String kind, List<String> results)
      implements Event {}

  /** The result of one of the {@link SchemaModel#QUERY_TEMPLATES}. */
  record SchemaRead(
      long startMicros, long endMicros, String schemaName, int queryIndex, String result)
      implements Event {}

  /** A version of the ledger that removes data files. */
  record FileRemoval(long startMicros, long endMicros, String operation) implements Event {}

  /** A committed transaction with all events of one input partition in its interval. */
  record InputTransaction(long startMicros, long endMicros, int partition) implements Event {}

  /** Input events that are about to be sent; each partition then has {@code eventCount}. */
  record Append(long startMicros, long eventCount) implements Event {}

  /**
   * One state of a table.
   *
   * @param queryId the Keelson job that read it, together with other tables; empty for a direct
   *     read
   */
  record TableRead(
      long startMicros,
      long endMicros,
      String table,
      Content content,
      String queryId,
      List<List<Long>> rows)
      implements Event {}

  /** The fencing token that a table stores. The reads of one table are sequential. */
  record TokenRead(long endMicros, String table, long epoch, long attempt) implements Event {}

  /** A commit with a token below the table's. {@code errorCode} is null if it was applied. */
  record StaleWrite(long endMicros, String table, String staleField, @Nullable String errorCode)
      implements Event {}

  record Fault(long startMicros, long endMicros, String kind, String target) implements Event {}

  record Drain(long endMicros, WorkerDrain observation) implements Event {}

  /**
   * The files of a Delta table at the end of a round.
   *
   * @param removedCount the data files that an upsert or a compaction has replaced
   * @param deletedCount those of them that are no longer stored
   * @param missingUris files that a version within the retention needs, and that are not stored
   * @param expiredUris files that are stored long after their retention has ended
   */
  record DeltaAudit(
      String table,
      int removedCount,
      int deletedCount,
      List<String> missingUris,
      List<String> expiredUris)
      implements Event {}

  /** An attempt to get information without the credentials for it. */
  record AccessProbe(String description, boolean hasSucceeded) implements Event {}

  /** The faults and the input have ended, and the sinks have had time to catch up. */
  record Quiescence(long startMicros) implements Event {}

  /** A client could not continue, such as on an unreadable table or after a timeout. */
  record ClientFailure(long endMicros, String client, String message) implements Event {}
}
