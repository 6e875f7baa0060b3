package dev.keelson.master.catalog;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.JobPrivileges;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.SinkProfiles;
import dev.keelson.master.raft.LeaderLog;
import dev.keelson.master.state.CatalogConflict;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.protocol.log.CatalogTransactionPart;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Brings the catalog transaction of a planned job into the log, and handles its conflicts.
 * Thread-safe; blocks.
 */
public record CatalogAdmission(LeaderContext context) {
  private static final int MAX_PART_BYTES = LeaderLog.MAX_RECORD_BYTES / 2;
  private static final int MAX_INLINE_BYTES = 64 << 10;
  private static final int MAX_ATTEMPT_COUNT = 50;

  /**
   * How long a submission waits for the jobs that change its names, so that short ones do not
   * refuse each other.
   */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);

  /** Writing or receiving a snapshot of the log takes two more copies of the catalog. */
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Plans a job, and appends its submission unless that has a conflict. */
  public interface Attempt {
    Optional<CatalogConflict> trySubmit() throws InterruptedException;
  }

  /** Repeats {@code attempt} until it has no conflict, or throws. */
  public void runAttempts(Attempt attempt) throws InterruptedException {
    Stopwatch waitTime = Stopwatch.createUnstarted();
    for (int attemptCount = 1;
        attempt.trySubmit().orElse(null) instanceof CatalogConflict conflict;
        attemptCount++) {
      waitTime.start();
      if (conflict.isLasting()
          || attemptCount == MAX_ATTEMPT_COUNT
          || !context
              .state()
              .getJobs()
              .awaitFinish(conflict.jobId(), LOCK_TIMEOUT.minus(waitTime.elapsed()))) {
        throw new KeelsonException(ErrorCode.SINK_CONFLICT, conflict.message());
      }
      waitTime.stop();
    }
  }

  /**
   * Also finds a job that writes a removed table through its own declaration of the path, and then
   * one that has written it during the planning, so that a job which finishes between these checks
   * is found.
   */
  public Optional<CatalogConflict> findConflict(CatalogTransaction transaction) {
    return context
        .state()
        .getCatalog()
        .findConflict(transaction)
        .or(() -> findWriterByPath(transaction.getRemovedTablesList()))
        .or(() -> context.state().getCatalog().findFinishedWriter(transaction));
  }

  /**
   * Throws unless each managed table that the job reads and drops still has the version that it has
   * read. Other engines, and jobs that declare its path, can write it in spite of the job's lock.
   */
  public void checkReadVersions(String jobId) {
    Warehouse warehouse = WarehouseLocation.resolveWarehouse(context);
    ConnectorRegistry connectors = new ConnectorRegistry(context.connectorContext());
    context
        .state()
        .getCatalog()
        .getReadVersions(jobId)
        .forEach(
            (directoryName, version) -> {
              String uri = warehouse.getUri(directoryName);
              TableSource.Correctable table =
                  (TableSource.Correctable)
                      connectors.createSource(
                          Connectors.locateManagedTable(
                              TableDefinition.newBuilder().setName(directoryName).build(), uri));
              if (table.getVersionNumber() != version) {
                throw new KeelsonException(
                    ErrorCode.SINK_CONFLICT,
                    "This job reads and then drops or replaces the table in %s, which a concurrent writer has changed since. The job has changed nothing; run it again"
                        .formatted(uri));
              }
            });
  }

  private Optional<CatalogConflict> findWriterByPath(List<CatalogEntry> tables) {
    Warehouse warehouse = WarehouseLocation.resolveWarehouse(context);
    Map<String, TableName> namesByPath = new HashMap<>();
    tables.forEach(table -> namesByPath.put(warehouse.getPath(table), TableName.ofEntry(table)));
    for (JobRecord job :
        tables.isEmpty() ? List.<JobRecord>of() : context.state().getJobs().listUnfinishedJobs()) {
      for (String identity : JobRecords.listTableIdentities(job.getSubmission())) {
        // The job of a materialized view ends with the view, which is its first sink.
        boolean isOwnView =
            job.getSubmission().hasViewJob()
                && SinkProfiles.listIdentities(job.getSubmission(), 0).contains(identity);
        if (!isOwnView && namesByPath.get(identity) instanceof TableName name) {
          return Optional.of(CatalogConflict.createForWriter(name, job.getJobId()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code submission} with {@code transaction}, or with its end after the other parts are
   * in the log.
   */
  public Submission attachTransaction(
      String jobId, Submission submission, CatalogTransaction transaction) {
    CatalogSnapshot before = context.state().getCatalog().getSnapshot();
    CatalogSnapshot after = before.applyChanges(transaction.getChangesList());
    if (after.getHeapBytes() > Math.max(MAX_HEAP_BYTES, before.getHeapBytes())) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The catalog would take %d MiB; the leader's --memory allows at most %d"
              .formatted(after.getHeapBytes() >> 20, MAX_HEAP_BYTES >> 20));
    }
    Submission.Builder result = submission.toBuilder();
    if (submission.getIsStream()) {
      JobPrivileges.addPrivileges(transaction, result);
      // The changes of a view's job take effect only at its end.
      if (!submission.hasViewJob()) {
        JobPrivileges.checkPrivileges(result.build(), after);
      }
    }
    ByteString content = transaction.toByteString();
    while (content.size() > MAX_INLINE_BYTES) {
      int partBytes = Math.min(content.size(), MAX_PART_BYTES);
      context
          .log()
          .appendRecord(
              LogRecord.newBuilder()
                  .setCatalogTransactionPart(
                      CatalogTransactionPart.newBuilder()
                          .setJobId(jobId)
                          .setContent(content.substring(0, partBytes))));
      content = content.substring(partBytes);
    }
    result.setCatalogTransaction(content).setHasDdl(transaction.getHasDdl());
    if (submission.hasUser()) {
      result.addAllChangeDescriptions(
          ChangeDescriptions.describeChanges(
              transaction.getChangesList(), before, submission.getViewJob()));
    }
    if (submission.getIsStream()) {
      CatalogDependencies dependencies = new CatalogDependencies(after, context.blobs().getKey());
      transaction
          .getReadsList()
          .forEach(read -> dependencies.addDependency(TableName.ofRead(read), result));
    }
    return result.build();
  }

  /**
   * Returns whether the names in a stream job's script still have the meaning that they had at its
   * submission.
   */
  public boolean hasUnchangedDependencies(Submission submission) {
    CatalogDependencies dependencies =
        new CatalogDependencies(
            context.state().getCatalog().getSnapshot(), context.blobs().getKey());
    return dependencies.areUnchanged(submission);
  }
}
