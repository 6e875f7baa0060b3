package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanPrefetcherTest {
  private static final JobPlan PLAN =
      JobPlan.newBuilder()
          .setBatchPlannerState(createRandomBytes(BlobStore.MAX_TRANSIENT_INLINE_BYTES))
          .build();

  private final ReplicatedState state = new ReplicatedState();

  private static ByteString createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  @Test
  void holdsThePlansOfLiveJobsOnly(@TempDir Path directory) throws IOException {
    BlobStore blobs =
        new BlobStore(
            new ObjectStores(Map.of()), ObjectUris.toUri(directory), new EncryptionKey("key"));
    PlanPrefetcher prefetcher = new PlanPrefetcher(state, blobs);
    Blob livePlan = submitJob("live", blobs);
    Blob endedPlan = submitJob("ended", blobs);

    prefetcher.prefetchPlans(() -> true);
    applyRecord(
        "ended",
        LogRecord.newBuilder().setJobEnd(JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED)));
    MoreFiles.deleteDirectoryContents(directory);
    prefetcher.prefetchPlans(() -> true);

    assertThat(blobs.takePrefetchedBlob(livePlan, JobPlan.class, JobPlan.parser())).isEqualTo(PLAN);
    assertThatThrownBy(() -> blobs.takePrefetchedBlob(endedPlan, JobPlan.class, JobPlan.parser()))
        .hasMessageContaining("is missing");
  }

  private Blob submitJob(String jobId, BlobStore blobs) {
    Blob plan = blobs.writeEncryptedBlob(jobId, PLAN);
    applyRecord(
        jobId,
        LogRecord.newBuilder()
            .setSubmission(Submission.newBuilder().setRequestId(jobId).setPlan(plan)));
    return plan;
  }

  private void applyRecord(String jobId, LogRecord.Builder record) {
    state.applyRecord(record.setFormatVersion(2).setJobId(jobId).build().toByteString());
  }
}
