package dev.keelson.master.garbage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.CommitFixture;
import dev.keelson.master.commit.JobIds;
import dev.keelson.master.commit.PublishRequests;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.LoadKeyArchive;
import dev.keelson.master.request.LoadKeys;
import dev.keelson.master.request.RequestGate;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GarbageCollectorTest {
  private static final int MAX_HISTORY_JOB_COUNT = 1;
  private static final long SWEEP_INTERVAL_MILLIS = 200_000;

  private CommitFixture fixture;
  private GarbageCollector collector;
  private long nowMillis;
  private LongPredicate deletionGate = _ -> true;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
    collector = createCollector(Runnable::run, nowMillis);
  }

  @Test
  void deletesOnlyTheDataOfFinishedJobsIncludingLateWrites() {
    fixture.submitJob("live", false, "a");
    fixture.submitJob("cancelled", false, "a");
    fixture.submitJob("committing", true, "b");
    fixture.endJob("cancelled", JobOutcome.CANCELLED);
    fixture.decideCheckpoint(
        "committing", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    fixture.endJob("committing", JobOutcome.CANCELLED);
    List<String> expectedUris =
        List.of(writeFile("committing", "rows"), writeFile("live", "lineage"));
    writeFile("cancelled", "lineage");

    sweep(1);
    assertThat(listFiles("jobs")).isEqualTo(expectedUris);
    writeFile("cancelled", "written-by-a-paused-worker");
    sweep(2);

    assertThat(listFiles("jobs")).isEqualTo(expectedUris);
    assertThat(fixture.getTable("a").sweptJobIds).containsOnly("cancelled");
    assertThat(fixture.getTable("b").sweptJobIds).isEmpty();
    assertThat(fixture.getJob("cancelled").getIsSwept()).isTrue();
  }

  @Test
  void keepsAJobInTheHistoryUntilItsFilesAreDeleted() {
    for (String jobId : List.of("old", "new")) {
      fixture.submitJob(jobId, false, jobId);
      fixture.commitBatchJob(jobId);
    }
    fixture.stepHook =
        step -> {
          if (step.equals("before delete old")) {
            throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "storage is down");
          }
        };

    sweep(5);
    assertThat(listJobIds()).containsExactly("old", "new");
    fixture.stepHook = _ -> {};
    sweep(5);

    assertThat(listJobIds()).containsExactly("new");
    assertThat(fixture.context.state().getJobs().findJobByRequestId("old")).isEmpty();
    fixture.failOver();
    assertThat(fixture.context.state().getRequests().findExpiredRequest("old")).isEmpty();
    assertThatThrownBy(
            () ->
                new RequestGate(fixture.context)
                    .runAttempt("old", OptionalLong.empty(), Optional::empty))
        .hasMessageContaining("belongs to job old, which ended as SUCCEEDED");
    assertThat(fixture.context.state().getGarbage().listGarbage()).isEmpty();
  }

  @Test
  void archivesTheRequestIdsOfManyJobsInFewFiles() {

    for (int index = 0; index < 70; index++) {
      fixture.submitJob("job-" + index, false, "a");
      fixture.endJob("job-" + index, JobOutcome.CANCELLED);
      sweep(2);
    }
    sweep(5);
    fixture.failOver();

    assertThat(listFiles("clusters")).hasSizeLessThan(20);
    assertThat(fixture.context.state().getRequests().listUnarchivedRequests(1)).isEmpty();
    RequestGate gate = new RequestGate(fixture.context);
    for (int index = 0; index < 69; index++) {
      String requestId = "job-" + index;
      assertThatThrownBy(() -> gate.runAttempt(requestId, OptionalLong.empty(), Optional::empty))
          .hasMessageContaining("belongs to job %s, which ended as CANCELLED", requestId);
    }
  }

  @Test
  void expiresTheOldestWritingJobsBeyondTheByteLimitButNoResumableJob() {
    collector =
        new GarbageCollector(
            fixture.context,
            Runnable::run,
            Runnable::run,
            fixture::deleteStagedData,
            _ -> true,
            1000,
            250_000,
            nowMillis);
    for (String jobId : List.of("stream", "batch-1", "batch-2", "batch-3", "batch-4")) {
      fixture.submitJob(jobId, jobId.equals("stream"), jobId);
      if (jobId.equals("stream")) {
        fixture.decideCheckpoint(
            jobId, StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
        fixture.runCoordinator();
      }
      int summaryBytes = jobId.equals("stream") ? 300_000 : 100_000;
      fixture
          .context
          .log()
          .appendJobEnd(
              jobId,
              JobEnd.newBuilder()
                  .setOutcome(JobOutcome.CANCELLED)
                  .setSummaryJson(ByteString.copyFrom(new byte[summaryBytes])));
    }

    sweep(5);

    assertThat(listJobIds()).containsExactly("stream", "batch-3", "batch-4");
    assertThat(fixture.context.state().getJobs().getExpirableBytes()).isBetween(200_000L, 210_000L);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 25000, 158, 163",
    "1000, 100000, 100, 100",
    "1000, 7000, 200, 200",
    "2000, 25000, 200, 200"
  })
  void largeBatchJobsHaveAByteAllowanceThatExpiresNoSmallJob(
      int maxJobCount, int summaryBytes, int minExpectedCount, int maxExpectedCount) {
    collector =
        new GarbageCollector(
            fixture.context,
            Runnable::run,
            Runnable::run,
            _ -> {},
            _ -> true,
            maxJobCount,
            Long.MAX_VALUE,
            nowMillis);
    runBatchJobs("small");
    for (int index = 0; index < 200; index++) {
      fixture.submitJob("nightly-" + index, false, "table");
      fixture
          .context
          .log()
          .appendJobEnd(
              "nightly-" + index,
              JobEnd.newBuilder()
                  .setOutcome(JobOutcome.CANCELLED)
                  .setSummaryJson(ByteString.copyFrom(new byte[summaryBytes])));
    }

    sweep(5);

    assertThat(listJobIds()).contains("small", "nightly-199");
    assertThat(listJobIds().size() - 1).isBetween(minExpectedCount, maxExpectedCount);
  }

  @Test
  void queriesExpireOnlyOtherQueriesAndNotBeforeTwoMinutes() {
    runBatchJobs("nightly");
    runQueriesWithoutFiles("query-1", "query-2", "query-3");
    nowMillis = fixture.getJob("query-3").getEndTimeMillis();

    collector.collectGarbage(nowMillis + 60_000);
    assertThat(listJobIds()).hasSize(4);
    sweep(5);

    assertThat(listJobIds()).containsExactly("nightly", "query-3");
    assertThat(fixture.context.state().getRequests().findExpiredRequest("query-1")).isPresent();
    assertThat(listFiles("clusters")).isEmpty();
  }

  @Test
  void queryWithoutFilesExpiresWithoutAnyDeletion() {
    deletionGate = _ -> false;
    collector = createCollector(Runnable::run, nowMillis);
    runQueriesWithoutFiles("query-1", "query-2");
    nowMillis = fixture.getJob("query-2").getEndTimeMillis();

    sweep(1);

    assertThat(listJobIds()).containsExactly("query-2");
    assertThat(fixture.context.state().getGarbage().listGarbage()).isEmpty();
  }

  @Test
  void orphanScanDeletesTheLateWriteOfAQueryWithoutFiles() {
    String jobId = fixture.context.jobIds().reserveId(Instant.EPOCH);
    runQueriesWithoutFiles(jobId);
    fixture.context.jobIds().releaseId(jobId);
    writeFile(jobId, "results/discarded-attempt");

    sweep(2);

    assertThat(listFiles("jobs")).isEmpty();
    assertThat(listJobIds()).containsExactly(jobId);
  }

  @Test
  void deletesSupersededStateButNotAnUnpublishedCheckpoint() {
    fixture.submitJob("stream", true, "a");
    String supersededUri = writeFile("stream", "state/1/old");
    String retainedUri = writeFile("stream", "state/1/base");
    writeFile("stream", "state/1/undecided");
    fixture.decideCheckpoint(
        "stream", createCheckpoint(supersededUri), Garbage.getDefaultInstance());
    fixture.decideCheckpoint(
        "stream",
        createCheckpoint(retainedUri),
        Garbage.newBuilder()
            .addFileUris(supersededUri)
            .addDirectoryUris(fixture.connectorContext.getJobDirectory("stream") + "/state/1")
            .addRetainedUris(retainedUri)
            .build());

    sweep(3);
    assertThat(listFiles("jobs")).containsExactly(retainedUri);
    assertThat(listFiles("log")).hasSize(2);
    fixture
        .context
        .log()
        .appendRecord(LogRecord.newBuilder().setJobId("stream").setPublishedCheckpointId(2));
    sweep(1);

    assertThat(listFiles("log"))
        .containsExactly(fixture.getJob("stream").getLastCommit().getContent().getUri());
  }

  @Test
  void keepsTheStateOfAResumedJobUntilItsSuccessorLeavesTheHistory() {
    String stateUri = writeFile("first", "state/base");
    runStreamJob("first", stateUri);
    runBatchJobs("batch-1", "batch-2");
    sweep(5);
    assertThat(listJobIds()).containsExactly("first", "batch-2");
    Commit.Builder commit =
        Commit.newBuilder()
            .setCheckpointId(1)
            .setContent(
                fixture.context.blobs().writeBlob("second", createCheckpoint(stateUri).build(), 0));
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("second")
                .setSubmission(
                    CommitFixture.createSubmission("second", true, "first")
                        .setResumedJobId("first")
                        .setResumedCommit(commit)));
    fixture.endJob("second", JobOutcome.STOPPED);

    sweep(5);
    assertThat(listJobIds()).containsExactly("batch-2", "second");
    assertThat(listFiles("jobs")).containsExactly(stateUri);
    String otherStateUri = writeFile("other", "state/base");
    runStreamJob("other", otherStateUri);
    sweep(5);

    assertThat(listJobIds()).containsExactly("batch-2", "other");
    assertThat(listFiles("jobs")).containsExactly(otherStateUri);
    assertThat(listFiles("log")).hasSize(1);
  }

  @Test
  void keepsJobWithRetainedTablesUntilItsSuccessorHasCheckpoint() {
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("first")
                .setSubmission(
                    CommitFixture.createSubmission("first", true, "a")
                        .setHasRetainedTables(true)
                        .setPlan(
                            fixture
                                .context
                                .blobs()
                                .writeEncryptedBlob("first", JobPlan.getDefaultInstance()))));
    fixture.decideCheckpoint("first", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    fixture.runCoordinator();
    fixture.endJob("first", JobOutcome.STOPPED);
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("second")
                .setSubmission(
                    CommitFixture.createSubmission("second", true, "a")
                        .setResumedJobId("first")
                        .setResumedCommit(
                            Commit.newBuilder()
                                .setCheckpointId(1)
                                .setContent(
                                    fixture
                                        .context
                                        .blobs()
                                        .writeBlob(
                                            "second", StreamCheckpoint.getDefaultInstance(), 0)))));
    runBatchJobs("batch-1", "batch-2");

    sweep(5);
    assertThat(listJobIds()).containsExactly("first", "second", "batch-2");

    fixture.decideCheckpoint("second", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    sweep(5);
    assertThat(listJobIds()).containsExactly("second", "batch-2");
  }

  @Test
  void sweepsAgainWhenAWorkerReturnsAndWhenTheJobLeavesTheHistory() {
    fixture.submitJob("cancelled", false, "a");
    fixture.endJob("cancelled", JobOutcome.CANCELLED);
    sweep(4);
    writeFile("cancelled", "written-after-the-last-sweep");

    collector.requestSweeps(List.of("cancelled", "expired"));
    sweep(4);
    assertThat(listFiles("jobs")).isEmpty();

    fixture.getTable("a").sweptJobIds.clear();
    runBatchJobs("next");
    sweep(1);
    assertThat(listJobIds()).containsExactly("next");
    assertThat(fixture.getTable("a").sweptJobIds).containsExactly("cancelled");
  }

  /** This is the expected failure of the known issue K23. A fix makes the list of files empty. */
  @Test
  void keepsAFileThatLandsAfterTheLastSweepIfItsWorkerNeverReturns() {
    fixture.submitJob("cancelled", false, "a");
    fixture.endJob("cancelled", JobOutcome.CANCELLED);
    sweep(4);
    String uri = writeFile("cancelled", "written-after-the-last-sweep");

    sweep(500);

    assertThat(listFiles("jobs")).containsExactly(uri);
  }

  @Test
  void deletesOrphansButNoFilesOfJobsSubmissionsOrOtherClusters() {
    JobIds jobIds = fixture.context.jobIds();
    String liveId = jobIds.reserveId(Instant.EPOCH);
    String failedId = jobIds.reserveId(Instant.EPOCH);
    fixture.submitJob(liveId, false);
    jobIds.releaseId(liveId);
    jobIds.releaseId(failedId);
    String earlierEpochId = new JobIds("cluster").reserveId(Instant.EPOCH);
    List<String> expectedUris =
        Stream.of(
                liveId,
                jobIds.reserveId(Instant.EPOCH),
                new JobIds("other cluster").reserveId(Instant.EPOCH),
                "x")
            .map(jobId -> writeFile(jobId, "jars/a.jar"))
            .toList();
    writeFile(failedId, "jars/a.jar");
    fixture.context.blobs().writeBlob(earlierEpochId, createCheckpoint("").build(), 0);

    sweep(2);

    assertThat(listFiles("jobs")).containsExactlyInAnyOrderElementsOf(expectedUris);
    assertThat(listFiles("log")).isEmpty();
  }

  @Test
  void deposedLeaderDeletesNoOrphans() {
    String laterEpochUri = writeFile(new JobIds("cluster").reserveId(Instant.EPOCH), "result");
    fixture.crashAtStep(0);

    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      assertThatThrownBy(() -> sweep(2)).isInstanceOf(LeadershipLostException.class);
    }

    assertThat(listFiles("jobs")).containsExactly(laterEpochUri);
  }

  @Test
  void completesItsSweepsWhenEveryEpochIsShorterThanTheirDelay() {
    runBatchJobs("old", "new");
    fixture.submitJob("stream", true, "a");
    fixture.decideCheckpoint(
        "stream",
        StreamCheckpoint.newBuilder(),
        Garbage.newBuilder()
            .addDirectoryUris(fixture.connectorContext.getJobDirectory("stream"))
            .build());
    long startMillis = fixture.getJob("new").getEndTimeMillis();

    runShortEpoch(startMillis + 60_000);
    assertThat(fixture.getJob("old").getIsSwept()).isFalse();
    assertThat(fixture.context.state().getGarbage().listGarbage()).hasSize(1);

    for (int epochIndex = 0; epochIndex < 3; epochIndex++) {
      runShortEpoch(startMillis + 300_000 + 30_000L * epochIndex);
    }
    assertThat(listJobIds()).containsExactly("new", "stream");
    assertThat(fixture.context.state().getGarbage().listGarbage()).isEmpty();
  }

  @Test
  void deletesGarbageWhileASinkDoesNotRespond() {
    List<Runnable> blockedDeletions = new ArrayList<>();
    collector = createCollector(blockedDeletions::add, nowMillis);
    fixture.submitJob("cancelled", false, "a");
    fixture.endJob("cancelled", JobOutcome.CANCELLED);
    sweep(1);
    fixture.submitJob("stream", true, "b");
    Garbage.Builder garbage = Garbage.newBuilder();
    IntStream.range(0, 200)
        .forEach(index -> garbage.addFileUris(writeFile("stream", "state/" + index)));
    fixture.decideCheckpoint("stream", StreamCheckpoint.newBuilder(), garbage.build());

    sweep(2);

    assertThat(listFiles("jobs")).isEmpty();
    assertThat(fixture.context.state().getGarbage().listGarbage()).isEmpty();
    assertThat(blockedDeletions).hasSize(1);
  }

  @Test
  void deletesTheCheckpointOfADeletedStream() {
    String keptUri = writeFile("kept", "state/1/1/live");
    runStreamJob("kept", keptUri);
    runStreamJob("deleted", writeFile("deleted", "state/1/1/live"));

    fixture
        .context
        .log()
        .appendRecord(LogRecord.newBuilder().setJobId("deleted").setIsDeletion(true));
    sweep(8);

    assertThat(fixture.context.state().getJobs().findJob("deleted")).isEmpty();
    assertThat(listFiles("jobs")).containsExactly(keptUri);
  }

  @Test
  void keepsTheUnpublishedCheckpointsOfAFinishedStream() {
    fixture.submitJob("stream", true, "a");
    String rowsUri = writeFile("stream", "staged-rows/1");
    fixture.decideCheckpoint("stream", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    fixture.decideCheckpoint("stream", StreamCheckpoint.newBuilder(), Garbage.getDefaultInstance());
    fixture
        .context
        .log()
        .appendJobEnd(
            "stream",
            JobEnd.newBuilder().setOutcome(JobOutcome.FAILED).setAbandonsPublication(true));

    sweep(4);

    assertThat(fixture.getJob("stream").getIsSwept()).isTrue();
    assertThat(listFiles("jobs")).containsExactly(rowsUri);
    assertThat(
            PublishRequests.createDeletionRequest(fixture.context, fixture.getJob("stream"))
                .getWritesList())
        .map(SinkWrites::getSequenceNumber)
        .containsExactly(1L, 2L);
    PublishRequest request =
        PublishRequests.createDeletionRequest(fixture.context, fixture.getJob("stream"));
    assertThat(request.getHasUnpublishedCommits()).isTrue();
    assertThat(request.getPublishedSequenceNumbersMap()).isEqualTo(Map.of(0, 0L));
  }

  @Test
  void retainsStateThatTheLogNamesBelowAnotherRootAndDeletesNothingThere(@TempDir Path otherRoot) {
    String jobId = fixture.context.jobIds().reserveId(Instant.EPOCH);
    fixture.submitJob(jobId, true, "a");
    String liveUri = writeFile(jobId, "state/1/1/live");
    writeFile(jobId, "state/1/1/undecided");
    writeFile(jobId, "state/2/1/superseded");
    String otherDirectory = ObjectUris.toUri(otherRoot) + "/jobs/" + jobId;
    String otherUri = otherDirectory + "/state/2/1/superseded";
    fixture.connectorContext.objectStore().writeObject(otherUri, new byte[1]);
    decideCheckpoint(jobId, otherDirectory + "/state/1/1/live", List.of(otherUri));

    sweep(3);
    assertThat(listFiles("jobs")).containsExactly(liveUri);
    assertThat(ObjectUris.toPath(otherUri)).exists();

    fixture.endJob(jobId, JobOutcome.STOPPED);
    fixture.runCoordinator();
    sweep(4);
    assertThat(fixture.getJob(jobId).getIsSwept()).isTrue();
    assertThat(listFiles("jobs")).containsExactly(liveUri);
  }

  @Test
  void movesTheLargeCheckpointOfAFinishedJobOutOfTheHeap() {
    fixture.submitJob("stream", true, "a");
    StreamCheckpoint checkpoint =
        StreamCheckpoint.newBuilder().setOwnerId("x".repeat(1 << 20)).build();
    Commit.Builder commit =
        Commit.newBuilder()
            .setCheckpointId(1)
            .setContent(fixture.context.blobs().writeBlob("stream", checkpoint, 2 << 20));
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("stream")
                .setCommitDecision(CommitDecision.newBuilder().setCommit(commit)));
    fixture
        .context
        .log()
        .appendJobEnd(
            "stream",
            JobEnd.newBuilder().setOutcome(JobOutcome.FAILED).setAbandonsPublication(true));

    sweep(4);

    assertThat(fixture.context.state().createSnapshot().size()).isLessThan(10_000);
    JobRecord job = fixture.getJob("stream");
    assertThat(List.of(job.getLastCommit(), job.getUnpublishedCommits(0)))
        .map(
            stored ->
                fixture.context.blobs().readBlob(stored.getContent(), StreamCheckpoint.parser()))
        .containsOnly(checkpoint);
  }

  @Test
  void keepsLongListsOfGarbageOutOfTheLog() {
    fixture.submitJob("stream", true, "a");
    String liveUri = writeFile("stream", "state/1/1/live");
    writeFile("stream", "state/1/1/undecided");
    String prefix = writeFile("stream", "state/2/1/" + "x".repeat(200));
    List<String> supersededUris = new ArrayList<>(List.of(prefix));
    IntStream.range(0, 10_000).forEach(index -> supersededUris.add(prefix + index));

    decideCheckpoint("stream", liveUri, supersededUris);

    assertThat(fixture.context.state().createSnapshot().size()).isLessThan(10_000);
    sweep(4);
    assertThat(listFiles("jobs")).containsExactly(liveUri);
    assertThat(listFiles("log"))
        .containsExactly(fixture.getJob("stream").getLastCommit().getContent().getUri());
  }

  @Test
  void keepsTheFileListsOfTablesThatAResumedJobReads() {
    Submission.Builder submission =
        CommitFixture.createSubmission("stream", true, "a").setHasRetainedTables(true);
    submission.getPlanBuilder();
    fixture
        .context
        .log()
        .appendRecord(LogRecord.newBuilder().setJobId("stream").setSubmission(submission));
    List<String> expectedUris =
        List.of(writeFile("stream", "file-groups/list/0"), writeFile("stream", "snapshots/copy/0"));
    writeFile("stream", "staged-rows/0");
    fixture.endJob("stream", JobOutcome.STOPPED);

    sweep(4);

    assertThat(listFiles("jobs")).isEqualTo(expectedUris);
  }

  /** The known issue operator-2: nothing shows that this log is a copy. */
  @Test
  void olderLogDeletesTheFilesOfDecisionsAfterTheLastStoredPosition() {
    startEpochWithRollbackDetection();
    sweep(1);
    ByteString olderLog = fixture.context.state().createSnapshot();
    String laterJobId = new JobIds("cluster").reserveId(Instant.EPOCH);
    runStreamJob(laterJobId, writeFile(laterJobId, "state/1/1/a"));

    fixture.context.state().restoreSnapshot(olderLog);
    startEpochWithRollbackDetection();
    sweep(4);

    assertThat(listFiles("jobs")).isEmpty();
  }

  @Test
  void copiedLogKeepsTheFilesOfDecisionsAfterTheLastStoredPosition() {
    startEpochWithRollbackDetection();
    sweep(1);
    ByteString olderLog = fixture.context.state().createSnapshot();
    String laterJobId = new JobIds("cluster").reserveId(Instant.EPOCH);
    String laterUri = writeFile(laterJobId, "state/1/1/a");
    runStreamJob(laterJobId, laterUri);

    fixture.context.state().restoreSnapshot(olderLog);
    LogRollbackDetector.suspendDeletions(
        fixture.connectorContext.objectStore(), fixture.context.getClusterDirectory());
    for (int epochIndex = 0; epochIndex < 2; epochIndex++) {
      startEpochWithRollbackDetection();
      sweep(4);
      assertThat(listFiles("jobs")).containsExactly(laterUri);
    }

    listFiles("clusters/cluster/log-positions")
        .forEach(fixture.connectorContext.objectStore()::deleteObject);
    sweep(4);
    assertThat(listFiles("jobs")).isEmpty();
  }

  @Test
  void olderLogDeletesNothingUntilTheOperatorAcceptsIt() {
    startEpochWithRollbackDetection();
    fixture.submitJob("stream", true, "a");
    ByteString olderLog = fixture.context.state().createSnapshot();
    String laterJobId = new JobIds("cluster").reserveId(Instant.EPOCH);
    List<String> laterUris =
        List.of(writeFile(laterJobId, "state/1/1/a"), writeFile("stream", "state/1/1/a"));
    runStreamJob(laterJobId, laterUris.getFirst());
    decideCheckpoint("stream", laterUris.getLast(), List.of());
    sweep(1);

    fixture.context.state().restoreSnapshot(olderLog);
    for (int epochIndex = 0; epochIndex < 2; epochIndex++) {
      startEpochWithRollbackDetection();
      // The older log passes the newer one's count of decisions.
      runBatchJobs("a" + epochIndex, "b" + epochIndex, "c" + epochIndex);
      fixture.endJob("stream", JobOutcome.FAILED);
      sweep(4);
      assertThat(listFiles("jobs")).isEqualTo(laterUris);
    }

    listFiles("clusters/cluster/log-positions")
        .forEach(fixture.connectorContext.objectStore()::deleteObject);
    sweep(4);
    assertThat(listFiles("jobs")).isEmpty();
  }

  @Test
  void currentLogKeepsDeletingAfterFailovers() {
    for (int epochIndex = 0; epochIndex < 3; epochIndex++) {
      startEpochWithRollbackDetection();
      runBatchJobs("job-" + epochIndex);
      writeFile("job-" + epochIndex, "lineage");

      sweep(1);

      assertThat(listFiles("jobs")).isEmpty();
      assertThat(listFiles("clusters/cluster/log-positions")).hasSize(1);
    }
  }

  private void startEpochWithRollbackDetection() {
    fixture.failOver();
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setLeader(
                    LeaderDescriptor.newBuilder()
                        .setEpoch(fixture.context.epoch())
                        .setEpochId(UUID.randomUUID().toString())));
    deletionGate = new LogRollbackDetector(fixture.context)::allowsDeletions;
    collector = createCollector(Runnable::run, nowMillis);
  }

  /** Decides the first checkpoint of an execution in epoch 2. */
  private void decideCheckpoint(String jobId, String stateUri, List<String> supersededUris) {
    List<String> endedDirectories =
        List.of(fixture.connectorContext.getJobDirectory(jobId) + "/state/1");
    fixture.decideCheckpoint(
        jobId,
        createCheckpoint(stateUri),
        CheckpointGarbage.createGarbage(
            fixture.context,
            new StreamAction.DecideCheckpoint(
                jobId, createCheckpoint(stateUri).build(), supersededUris, endedDirectories)));
  }

  private GarbageCollector createCollector(Executor jobExecutor, long timeMillis) {
    return new GarbageCollector(
        fixture.context,
        Runnable::run,
        jobExecutor,
        fixture::deleteStagedData,
        deletionGate,
        MAX_HISTORY_JOB_COUNT,
        timeMillis);
  }

  private void runShortEpoch(long timeMillis) {
    fixture.failOver();
    createCollector(Runnable::run, timeMillis).collectGarbage(timeMillis);
  }

  private void runStreamJob(String jobId, String stateUri) {
    fixture.submitJob(jobId, true, jobId);
    fixture.decideCheckpoint(jobId, createCheckpoint(stateUri), Garbage.getDefaultInstance());
    fixture.endJob(jobId, JobOutcome.STOPPED);
    fixture.runCoordinator();
  }

  private void runQueriesWithoutFiles(String... jobIds) {
    for (String jobId : jobIds) {
      fixture.submitJob(jobId, false);
      CommitDecision.Builder decision = CommitDecision.newBuilder().setHasNoFiles(true);
      decision.getCommitBuilder().setCheckpointId(1);
      fixture
          .context
          .log()
          .appendRecord(LogRecord.newBuilder().setJobId(jobId).setCommitDecision(decision));
    }
  }

  private void runBatchJobs(String... jobIds) {
    for (String jobId : jobIds) {
      fixture.submitJob(jobId, false, jobId);
      fixture.commitBatchJob(jobId);
    }
  }

  private static StreamCheckpoint.Builder createCheckpoint(String stateUri) {
    return StreamCheckpoint.newBuilder()
        .addOperators(
            OperatorSnapshot.newBuilder().addFiles(StateFile.newBuilder().setUri(stateUri)));
  }

  @Test
  void deletesALateIntentOfACancelledLoadWhenItLeavesTheHistory() {
    JobRecord load = cancelLoad();
    new LoadKeyArchive(fixture.context).storeIntent(load);

    runBatchJobs("next");
    sweep(1);

    assertThat(listJobIds()).containsExactly("next");
    assertThat(new LoadKeys(fixture.context).findHolder("key")).isEmpty();
  }

  /** The expected failure of the known issue intents-1. The key should be free. */
  @Test
  void keepsTheKeyOfACancelledLoadWhoseIntentArrivesAfterItsExpiry() {
    JobRecord load = cancelLoad();
    runBatchJobs("next");
    sweep(1);

    new LoadKeyArchive(fixture.context).storeIntent(load);
    sweep(4);

    assertThat(new LoadKeys(fixture.context).findHolder("key"))
        .contains(new LoadKeys.Holder("load", "", JobOutcome.ABANDONED));
  }

  /** Returns the record from before the cancellation, after the last sweep of the job. */
  private JobRecord cancelLoad() {
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId("load")
                .setSubmission(
                    CommitFixture.createSubmission("load", false, "a").setLoadKey("key")));
    JobRecord load = fixture.getJob("load");
    fixture.endJob("load", JobOutcome.CANCELLED);
    sweep(4);
    return load;
  }

  private void sweep(int count) {
    for (int index = 0; index < count; index++) {
      nowMillis += SWEEP_INTERVAL_MILLIS;
      collector.collectGarbage(nowMillis);
    }
  }

  private String writeFile(String jobId, String name) {
    String uri = fixture.connectorContext.getJobDirectory(jobId) + "/" + name;
    fixture.connectorContext.objectStore().writeObject(uri, new byte[1]);
    return uri;
  }

  private List<String> listFiles(String directoryName) {
    return fixture
        .connectorContext
        .objectStore()
        .listObjects(fixture.connectorContext.storageUri() + "/" + directoryName)
        .stream()
        .map(ObjectMetadata::uri)
        .toList();
  }

  private List<String> listJobIds() {
    return fixture.context.state().getJobs().listJobs().stream().map(JobRecord::getJobId).toList();
  }
}
