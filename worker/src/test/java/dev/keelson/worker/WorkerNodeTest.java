package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.JobRetention;
import dev.keelson.protocol.control.MasterMessage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerNodeTest {
  private static final TestStages JOB = new TestStages(2, 1000, 4, false);

  @TempDir private Path directory;

  @Test
  void registersWholeStateWithNewLeader() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      AttemptId map = workers.runMap(0, JOB, 0);
      AttemptId reducer = workers.assignReducer(0, JOB);
      workers.leader.waitUntilBlocked(reducer);

      workers.leader.changeEpoch(0);
      workers.follower.changeEpoch(2);

      BatchReport state = workers.waitForRegistration(workers.follower, 0).getBatchState();
      assertThat(state.getResultsList()).map(AttemptResult::getAttempt).containsExactly(map);
      assertThat(state.getStatusesList()).map(AttemptStatus::getAttempt).containsExactly(reducer);
    }
  }

  @Test
  void followsAnAnnouncedLeaderWhileItsPredecessorStillReplies() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      AttemptId map = workers.runMap(0, JOB, 0);

      workers.follower.announceEpoch(2);

      assertThat(workers.waitForRegistration(workers.follower, 0).getBatchState().getResultsList())
          .map(AttemptResult::getAttempt)
          .containsExactly(map);
    }
  }

  @Test
  void ignoresDeposedLeaderAfterRestart() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      workers.leader.changeEpoch(5);
      workers.waitForRegistration(workers.leader, 0);
      workers.stopWorker(0);
      workers.leader.changeEpoch(0);
      workers.follower.changeEpoch(4);

      workers.startWorker(0);
      workers.follower.waitForHeartbeats(3);

      assertThat(workers.follower.hasRegistrations()).isFalse();
      assertThat(workers.sendHttpRequest(0, "/ready", "none").statusCode()).isEqualTo(503);
      assertThat(workers.sendHttpRequest(0, "/health", "none").statusCode()).isEqualTo(200);
      assertThat(workers.sendHttpRequest(0, "/metrics", "none").statusCode()).isEqualTo(401);
    }
  }

  @Test
  void replacesStalledControlConnection() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      AttemptId map = workers.runMap(0, JOB, 0);

      workers.leader.stallControlConnections();

      assertThat(workers.waitForRegistration(workers.leader, 0).getBatchState().getResultsList())
          .map(AttemptResult::getAttempt)
          .containsExactly(map);
    }
  }

  @Test
  void storesEpochAndRestartsWithoutCreatingAFile() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      // As on a full disk, the temporary file cannot be written.
      Files.createDirectories(directory.resolve("worker-0/worker.properties.tmp/entry"));
      long incarnation = workers.getWorker(0).getDescriptor().getIncarnation();

      workers.leader.changeEpoch(15);
      workers.waitForRegistration(workers.leader, 0);

      assertThat(directory.resolve("worker-0/worker.properties"))
          .content()
          .contains("highest-epoch=15\n");
      assertThat(workers.restartWorker(0).getWorker().getIncarnation()).isGreaterThan(incarnation);
    }
  }

  @Test
  void namesTheRemedyForTheDirectoryOfAnotherCluster() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 0)) {
      Path workerDirectory = Files.createDirectories(directory.resolve("worker-0"));
      Files.writeString(workerDirectory.resolve("worker.properties"), "cluster-id=other");

      assertThatThrownBy(() -> workers.startWorker(0))
          .hasMessageContainingAll("cluster-id 'other'", "delete " + workerDirectory);
    }
  }

  @Test
  void refusesDirectoryThatIsInUse() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      assertThatThrownBy(() -> workers.startWorker(0)).hasMessageContaining("in use");
    }
  }

  @Test
  void refusesDirectoryOfAnotherWorker() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      workers.stopWorker(0);
      Files.move(directory.resolve("worker-0"), directory.resolve("worker-1"));

      assertThatThrownBy(() -> workers.startWorker(1))
          .hasMessageContaining("worker-id 'worker-0'; expected 'worker-1'");
    }
  }

  @Test
  void reportsHistogramOfComputedRows() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      workers.runMap(0, JOB, 0);

      List<Long> rowCounts = workers.leader.getReports().getHistograms(0).getRowCountsList();

      assertThat(rowCounts).hasSize(JOB.partitionCount());
      assertThat(rowCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(JOB.rowsPerMap());
    }
  }

  @Test
  void freesSlotOfCancelledTask() throws Exception {
    TestStages endlessJob = new TestStages(1, Integer.MAX_VALUE, 4, false);
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      AttemptId cancelled =
          workers.assignTask(0, endlessJob.createMapStage(), 0, endlessJob.createMapTask(0));
      workers.sendCommand(0, BatchCommand.newBuilder().addCancellations(cancelled));

      AttemptId next = workers.runMap(0, JOB, 0);

      BatchReport reports = workers.leader.getReports();
      assertThat(reports.getResultsList()).map(AttemptResult::getAttempt).containsExactly(next);
      assertThat(reports.getFailuresList()).isEmpty();
      assertThat(workers.getMetric(0, "keelson_worker_task_memory_bytes")).isZero();
      assertThat(workers.listFiles("worker-0/shuffle")).hasSize(1);
    }
  }

  @Test
  void deletesDataOfEndedJob() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      workers.runMap(0, JOB, 0);
      workers.sendMessage(
          0,
          MasterMessage.newBuilder()
              .setJobRetention(JobRetention.newBuilder().addEndedJobIds(TestStages.JOB_ID)));

      AttemptStatus status = workers.leader.waitUntilBlocked(workers.assignReducer(0, JOB));
      workers.stopWorker(0);

      assertThat(status.getMissingMapIndexesList()).containsExactly(0, 1);
      assertThat(workers.listFiles("worker-0/shuffle")).isEmpty();
    }
  }

  @Test
  void failsTaskWhenDiskIsUnwritable() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      Path shuffleDirectory = directory.resolve("worker-0/shuffle");
      Files.delete(shuffleDirectory);
      Files.createFile(shuffleDirectory);

      AttemptId map = workers.assignTask(0, JOB.createMapStage(), 0, JOB.createMapTask(0));

      assertThat(workers.leader.waitForFailure(map).getFailure().getCode())
          .isEqualTo("LOCAL_DISK_FAILURE");
    }
  }

  @Test
  void deletesStreamStateThatAppearsAfterItsJobHasEnded() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 1)) {
      Path jobDirectory =
          Files.createDirectories(directory.resolve("worker-0/temporary/stream/ended-job"));

      workers.leader.waitUntilDeleted(jobDirectory);

      assertThat(jobDirectory).doesNotExist();
    }
  }

  @Test
  void forgetsWorkersThatDoNotRegisterWithTheNewLeader() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, JOB, 0);
      workers.stopWorker(1);
      workers.leader.changeEpoch(0);
      workers.follower.changeEpoch(2);
      assertThat(workers.waitForRegistration(workers.follower, 0).getKnownWorkerCount())
          .isEqualTo(2);
      MasterMessage.Builder message = MasterMessage.newBuilder();
      message
          .getDirectoryUpdateBuilder()
          .addEntriesBuilder()
          .setWorker(workers.getWorker(0).getDescriptor());

      workers.follower.sendMessage("worker-0", message);
      // These take longer than the peer timeout.
      workers.follower.waitForHeartbeats(workers.follower.getHeartbeatCount() + 18);
      workers.follower.changeEpoch(3);

      assertThat(workers.waitForRegistration(workers.follower, 0).getKnownWorkerCount())
          .isEqualTo(1);
    }
  }
}
