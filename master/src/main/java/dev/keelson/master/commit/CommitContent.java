package dev.keelson.master.commit;

import dev.keelson.master.state.BlobStore;
import dev.keelson.master.stream.CheckpointAssembler;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.Submission;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a batch commit and a stream checkpoint have in common.
 *
 * @param stagingJobId the job whose tasks staged the writes
 * @param retainedUris the result files or state files that outlive the job
 */
public record CommitContent(
    String ownerId, String stagingJobId, List<SinkWrites> sinks, Set<String> retainedUris) {
  public static CommitContent readCommit(
      BlobStore blobs, String jobId, Submission submission, Commit commit) {
    if (submission.getIsStream()) {
      StreamCheckpoint checkpoint = blobs.readBlob(commit.getContent(), StreamCheckpoint.parser());
      return new CommitContent(
          checkpoint.getOwnerId(),
          checkpoint.getExecution().getJobId(),
          checkpoint.getSinksList(),
          CheckpointAssembler.listStateFiles(checkpoint).keySet());
    }
    BatchCommit batch = blobs.readBlob(commit.getContent(), BatchCommit.parser());
    return new CommitContent(
        jobId,
        jobId,
        batch.getSinksList(),
        batch.getResultsList().stream()
            .filter(ResultOutput::hasUri)
            .map(ResultOutput::getUri)
            .collect(Collectors.toSet()));
  }
}
