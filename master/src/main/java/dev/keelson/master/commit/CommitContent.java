package dev.keelson.master.commit;

import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.CheckpointAssembler;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a batch commit and a stream checkpoint have in common.
 *
 * @param retainedUris the result files or state files that outlive the job
 */
record CommitContent(String ownerId, List<SinkWrites> sinks, Set<String> retainedUris) {
  static CommitContent readCommit(BlobStore blobs, JobRecord job, Commit commit) {
    if (JobRecords.isStream(job)) {
      StreamCheckpoint checkpoint = blobs.readBlob(commit.getContent(), StreamCheckpoint.parser());
      return new CommitContent(
          checkpoint.getOwnerId(),
          checkpoint.getSinksList(),
          CheckpointAssembler.listStateFiles(checkpoint).keySet());
    }
    BatchCommit batch = blobs.readBlob(commit.getContent(), BatchCommit.parser());
    return new CommitContent(
        job.getJobId(),
        batch.getSinksList(),
        batch.getResultsList().stream()
            .filter(ResultOutput::hasUri)
            .map(ResultOutput::getUri)
            .collect(Collectors.toSet()));
  }
}
