package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.master.commit.CommitRecords;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.TableOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Batch jobs and a stream commit to one table while leaders and publishers fail. */
class CommitSimulationTest {
  private static final long MAX_LAG_MILLIS = 2_000;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("simulation.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void commitsEverythingOnceUnderRandomFaults(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 2, 3, 2);
    SplittableRandom random = cluster.random;
    cluster.jobsShareTable = true;
    cluster.tableWriteMillis = random.nextInt(1, 300);
    SimulatedStream stream = new SimulatedStream(cluster, 2);
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      if (round % 3 == 0) {
        jobs.add(cluster.submitJob(JobShape.createChain(random.nextInt(1, 4), 4, 200)));
      }
      cluster.advanceTime(random.nextInt(3_000));
      switch (random.nextInt(5)) {
        case 0 -> {
          if (cluster.events.runUntil(() -> findPublisher(cluster).isPresent(), 5_000)) {
            findPublisher(cluster).orElseThrow().pauseProcess(random.nextInt(20_000));
          }
        }
        case 1 ->
            getSharedTable(cluster).unavailableUntilMillis =
                cluster.events.getNowMillis() + random.nextInt(10_000);
        default -> RandomFaultSimulationTest.injectFault(cluster);
      }
    }

    jobs.forEach(job -> cluster.waitUntil(job::hasEnded));
    cluster.advanceTime(150_000);

    for (SimulatedJob job : jobs) {
      job.checkTables(cluster);
      if (job.failure != null) {
        // The one permitted failure: by chance, three crashes hit the same task.
        assertThat(job.failure.getCode()).isEqualTo("WORKER_CRASHED");
      }
    }
    assertThat(stream.getJob().getFailure().getMessage()).isEmpty();
    assertThat(stream.computeLagMillis()).isLessThan(MAX_LAG_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void reportedOutcomesMatchTheTablesUnderResolutionsAndOutsideWriters(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 2, 3, 2);
    SplittableRandom random = cluster.random;
    cluster.jobsShareTable = true;
    cluster.tableWriteMillis = random.nextInt(2, 300);
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      SimulatedJob job = cluster.submitJob(JobShape.createChain(random.nextInt(1, 4), 2, 50));
      jobs.add(job);
      cluster.waitUntil(() -> !cluster.leader.state.getJobs().isJobLive(job.id));
      for (int faultCount = random.nextInt(4); faultCount > 0; faultCount--) {
        cluster.advanceTime(random.nextLong(cluster.tableWriteMillis));
        injectCommitFault(cluster, job);
      }
      cluster.advanceTime(random.nextInt(1 << random.nextInt(14)));
      cluster
          .leader
          .context
          .log()
          .appendRecord(CommitRecords.createResolution(getRecord(cluster, job), List.of()));
      injectCommitFault(cluster, job);
    }

    cluster.waitUntil(
        () ->
            jobs.stream().noneMatch(job -> TableOutcomes.hasUnknownTable(getRecord(cluster, job))));
    // Every paused publisher resumes meanwhile, and sends its write.
    cluster.advanceTime(60_000);

    for (SimulatedJob job : jobs) {
      JobRecord record = getRecord(cluster, job);
      List<Integer> sinkIndexes =
          IntStream.range(0, record.getSubmission().getSinksCount()).boxed().toList();
      assertThat(sinkIndexes)
          .as("changed tables of %s, which is %s", job.id, record.getOutcome())
          .filteredOn(
              index ->
                  cluster
                      .getTable(record.getSubmission().getTableIdentities(index))
                      .hasApplied(job.id))
          .isEqualTo(
              record.getOutcome() == JobOutcome.SUCCEEDED
                  ? sinkIndexes
                  : TableOutcomes.listSinkIndexes(record, TableOutcome.State.PUBLISHED));
    }
    assertThat(jobs).anyMatch(job -> getRecord(cluster, job).getOutcome() == JobOutcome.ABANDONED);
  }

  private static void injectCommitFault(SimulatedCluster cluster, SimulatedJob job) {
    SplittableRandom random = cluster.random;
    List<String> tableNames = job.createSubmission().getTableIdentitiesList();
    SimulatedTable table = cluster.getTable(tableNames.get(random.nextInt(tableNames.size())));
    int durationMillis = random.nextInt(20_000);
    switch (random.nextInt(7)) {
      case 0, 1 -> table.conflictUntilMillis = cluster.events.getNowMillis() + durationMillis;
      case 2 -> table.unavailableUntilMillis = cluster.events.getNowMillis() + durationMillis;
      case 3 -> findPublisher(cluster).ifPresent(worker -> worker.pauseProcess(durationMillis));
      case 4 -> cluster.electLeader();
      case 5 ->
          cluster
              .leader
              .context
              .log()
              .appendRecord(LogRecord.newBuilder().setJobId(job.id).setIsCancelRequested(true));
      default -> RandomFaultSimulationTest.injectFault(cluster);
    }
  }

  private static JobRecord getRecord(SimulatedCluster cluster, SimulatedJob job) {
    return cluster.leader.state.getJobs().findJob(job.id).orElseThrow();
  }

  @Test
  void tablesOfASuspendedBatchCommitStayReadableAfterAFailoverUntilItWrites() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1, 3, 2);
    cluster.tableWriteMillis = 100;
    SimulatedJob job = cluster.submitJob(JobShape.createChain(2, 2, 50));
    List<String> tableNames = job.createSubmission().getTableIdentitiesList();
    SimulatedTable firstTable = cluster.getTable(tableNames.getFirst());
    firstTable.unavailableUntilMillis = Long.MAX_VALUE;
    cluster.waitUntil(() -> getRecord(cluster, job).getPublicationProgress().getIsSuspended());

    cluster.electLeader();
    ReadIsolation.ReadSession session =
        cluster.leader.readIsolation.openSession(ReadIsolation.Priority.NONE);
    tableNames.forEach(session::beginRead);
    assertThat(session.validateReads()).isEmpty();

    firstTable.unavailableUntilMillis = 0;
    cluster.waitUntil(() -> firstTable.hasApplied(job.id));
    assertThatThrownBy(
            () ->
                tableNames.forEach(
                    cluster.leader.readIsolation.openSession(ReadIsolation.Priority.NONE)
                        ::beginRead))
        .hasMessageContaining("has not finished publishing");
  }

  @Test
  void tableRejectsAPausedPublisherThatResumesAfterItsReplacement() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1, 3, 2);
    cluster.jobsShareTable = true;
    cluster.tableWriteMillis = 100;
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 4, 200));
    cluster.waitUntil(
        () ->
            !cluster.leader.state.getJobs().isJobLive(job.id)
                && findPublisher(cluster).isPresent());
    SimulatedWorker publisher = findPublisher(cluster).orElseThrow();

    publisher.pauseProcess(20_000);
    cluster.waitForSuccess(job);
    assertThat(publisher.isRunning()).isFalse();
    cluster.advanceTime(20_000);

    job.checkTables(cluster);
    assertThat(getSharedTable(cluster).staleWriteCount).isEqualTo(1);
  }

  @Test
  void resumedJobPublishesTheCheckpointsOfAJobThatStoppedDuringASinkOutage() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1, 3, 2);
    SimulatedStream stream = new SimulatedStream(cluster, 2);
    cluster.advanceTime(5_000);
    getSharedTable(cluster).unavailableUntilMillis = Long.MAX_VALUE;
    cluster.advanceTime(5_000);

    for (int jobCount = 0; jobCount < 2; jobCount++) {
      cluster.leader.stopJob(stream.getJobId());
      cluster.killLeader();
      cluster.advanceTime(40_000);
      assertThat(JobRecords.getState(stream.getJob())).isEqualTo(JobState.STOPPED);
      assertThat(stream.getJob().getUnpublishedCommitsCount()).isEqualTo(2);
      stream.resumeJob();
    }
    getSharedTable(cluster).unavailableUntilMillis = 0;
    cluster.advanceTime(5_000);

    assertThat(stream.computeLagMillis()).isLessThan(MAX_LAG_MILLIS);
  }

  /** The request is withdrawn after 30 s. The commit is sent after half of {@code writeMillis}. */
  @ParameterizedTest
  @CsvSource({"100000, STOPPED", "50000, COMMITTING"})
  void stopEndsAHangingWriteOnlyIfItsCommitIsNotSent(long writeMillis, JobState expectedState) {
    SimulatedCluster cluster = new SimulatedCluster(1, 1, 3, 2);
    SimulatedStream stream = new SimulatedStream(cluster, 2);
    cluster.advanceTime(5_000);
    cluster.tableWriteMillis = writeMillis;
    cluster.advanceTime(2_000);

    cluster.leader.stopJob(stream.getJobId());
    cluster.advanceTime(35_000);
    assertThat(JobRecords.getState(stream.getJob())).isEqualTo(expectedState);

    cluster.tableWriteMillis = 1;
    cluster.waitUntil(() -> JobRecords.isFinished(stream.getJob()));
    List<String> finalWrites = List.copyOf(getSharedTable(cluster).getWrites("stream-0"));
    cluster.advanceTime(2 * writeMillis);
    assertThat(getSharedTable(cluster).getWrites("stream-0")).isEqualTo(finalWrites);
  }

  private static SimulatedTable getSharedTable(SimulatedCluster cluster) {
    return cluster.getTable(SimulatedTable.SHARED_NAME);
  }

  private static Optional<SimulatedWorker> findPublisher(SimulatedCluster cluster) {
    return cluster.hosts.stream()
        .map(host -> host.worker)
        .filter(worker -> worker.isRunning() && worker.publishers.isBusy())
        .findFirst();
  }
}
