package dev.keelson.master.commit;

import com.google.protobuf.ByteString;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Commits a batch job whose tasks have finished: verifies, decides and publishes. Thread-safe. */
public final class BatchCommitter {
  private final LeaderContext context;
  private final CommitPublisher publisher;
  // Invariant: between a job's verification and its decision, no other batch job decides a commit
  // to its tables. Otherwise two jobs that create one table would both pass, and one would be
  // stuck.
  private final Set<String> reservedTables = new HashSet<>();

  public BatchCommitter(LeaderContext context, CommitPublisher publisher) {
    this.context = context;
    this.publisher = publisher;
  }

  /**
   * Returns when the job is finished, by this commit or by an earlier cancellation.
   *
   * @throws dev.keelson.columnar.KeelsonException if a sink refuses the commit before it is decided
   */
  public void commitJob(
      JobRecord job,
      List<SinkOutput> sinkOutputs,
      List<ResultOutput> results,
      ByteString summaryJson)
      throws InterruptedException {
    BatchCommit commit = createCommit(job, sinkOutputs, results);
    List<String> tables = job.getSubmission().getTableIdentitiesList();
    try (JobSinks sinks = new JobSinks(context, job.getSubmission())) {
      reserveTables(job.getJobId(), tables);
      try {
        publisher.awaitEarlierCommits(job, other -> !JobRecords.isStream(other));
        decideCommit(job.getJobId(), commit, sinks, summaryJson);
      } finally {
        releaseTables(tables);
      }
      publisher.publishCommits(job.getJobId(), sinks, _ -> {});
    }
  }

  private static BatchCommit createCommit(
      JobRecord job, List<SinkOutput> sinkOutputs, List<ResultOutput> results) {
    BatchCommit.Builder commit = BatchCommit.newBuilder().addAllResults(results);
    for (int sinkIndex = 0; sinkIndex < job.getSubmission().getSinksCount(); sinkIndex++) {
      commit.addSinksBuilder().setSinkIndex(sinkIndex).setSequenceNumber(1).setHasCommit(true);
    }
    for (SinkOutput output : sinkOutputs) {
      commit
          .getSinksBuilder(output.getSinkIndex())
          .addAllPendingWrites(output.getPendingWritesList());
    }
    return commit.build();
  }

  private void decideCommit(
      String jobId, BatchCommit commit, JobSinks sinks, ByteString summaryJson)
      throws InterruptedException {
    Retrier retrier = Retrier.createForOutages(context, jobId);
    for (SinkWrites writes : commit.getSinksList()) {
      retrier.run(
          "Verifying the commit to table " + sinks.getTableName(writes.getSinkIndex()),
          () ->
              sinks
                  .getCommitter(writes.getSinkIndex())
                  .verifyCommit(JobSinks.createCommit(jobId, false, writes)));
    }
    Blob content =
        retrier.call(
            "Storing the commit",
            () -> context.blobs().writeBlob(jobId, commit, BlobStore.MAX_RETAINED_INLINE_BYTES));
    CommitDecision.Builder decision =
        CommitDecision.newBuilder()
            .setCommit(Commit.newBuilder().setCheckpointId(1).setContent(content))
            .setSummaryJson(summaryJson);
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setCommitDecision(decision));
  }

  private synchronized void reserveTables(String jobId, List<String> tables)
      throws InterruptedException {
    try (WaitCauses.Wait wait = context.waitCauses().startWait(jobId)) {
      while (!Collections.disjoint(reservedTables, tables)) {
        wait.setCause("Another job is committing to the same table");
        wait();
      }
    }
    reservedTables.addAll(tables);
  }

  private synchronized void releaseTables(List<String> tables) {
    tables.forEach(reservedTables::remove);
    notifyAll();
  }
}
