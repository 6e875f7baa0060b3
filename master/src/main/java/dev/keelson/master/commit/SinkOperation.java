package dev.keelson.master.commit;

import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.PublicationProgress;
import dev.keelson.protocol.log.Submission;
import java.util.List;

/** Work on a job's sinks that a publisher does for the leader. */
public sealed interface SinkOperation {
  String jobId();

  Submission submission();

  /** Checks that the sinks would accept the commit of a batch job, before it is decided. */
  record Verification(String jobId, Submission submission, CommitDecision decision)
      implements SinkOperation {}

  /**
   * Publishes a decided commit.
   *
   * @param isInherited whether an earlier leader may have published it to some of the sinks
   * @param lastSentCommit the last of the job's commits that a sink can hold: {@code commit},
   *     unless an earlier leader or job has decided a later one too
   * @param progress as of the start of the attempt. A suspended commit's sinks are only probed.
   * @param inDoubtSinkIndexes the sinks that earlier attempts may have changed
   */
  record Publication(
      String jobId,
      Submission submission,
      Commit commit,
      boolean isInherited,
      Commit lastSentCommit,
      PublicationProgress progress,
      List<Integer> inDoubtSinkIndexes)
      implements SinkOperation {
    Publication withState(PublicationState state) {
      return new Publication(
          jobId,
          submission,
          commit,
          isInherited,
          lastSentCommit,
          state.getProgress(),
          state.listInDoubtIndexes());
    }
  }

  /** Fences one sink of an abandoned job, and finds out whether it holds the job's commit. */
  record OutcomeProbe(JobRecord job, int sinkIndex) implements SinkOperation {
    @Override
    public String jobId() {
      return job.getJobId();
    }

    @Override
    public Submission submission() {
      return job.getSubmission();
    }
  }

  /**
   * Repeats a verification, or the check of a suspended commit, only for the sinks that have timed
   * out.
   */
  record Probe(SinkOperation operation, List<Integer> sinkIndexes) implements SinkOperation {
    @Override
    public String jobId() {
      return operation.jobId();
    }

    @Override
    public Submission submission() {
      return operation.submission();
    }
  }

  /**
   * A request that changes no rows and whose result goes back to a waiting caller.
   *
   * @param deadlineMillis after this time, the call does not wait for a worker to register
   */
  record Call(
      String jobId, Submission submission, long callId, PublishRequest request, long deadlineMillis)
      implements SinkOperation {}
}
