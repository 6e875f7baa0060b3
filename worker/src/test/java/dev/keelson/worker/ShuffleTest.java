package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StoredOutput;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.plan.UnionNode;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shuffle between real workers, with a test in the role of the scheduler. */
class ShuffleTest {
  private static final TestStages SMALL_JOB = new TestStages(2, 1000, 4, false);

  @TempDir private Path directory;

  enum Damage {
    FLIPPED_BIT,
    TRUNCATION,
    DELETION;

    void applyDamage(Path file) throws IOException {
      byte[] content = Files.readAllBytes(file);
      switch (this) {
        case FLIPPED_BIT -> {
          content[content.length / 2] ^= 1;
          Files.write(file, content);
        }
        case TRUNCATION -> Files.write(file, Arrays.copyOf(content, content.length / 2));
        case DELETION -> Files.delete(file);
      }
    }
  }

  // With 24 maps, partitions are grouped. The last case exceeds the memory for fetched input and
  // for the writer.
  @ParameterizedTest
  @CsvSource({
    "6, 0, 3, 3", "6, 5, 2000, 200", "6, 50000, 2000, 40", "6, 30000, 1, 1",
    "24, 0, 100, 3", "24, 5, 2000, 200", "24, 20000, 2000, 300", "24, 1500, 33, 33",
    "6, 1500000, 7, 2"
  })
  void deliversEveryRowOnce(int mapCount, int rowsPerMap, int partitionCount, int reducerCount)
      throws Exception {
    TestStages job = new TestStages(mapCount, rowsPerMap, partitionCount, false);
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      for (int map = 0; map < job.mapCount(); map++) {
        workers.runMap(map % 3, job, map);
      }
      List<AttemptId> reducers = new ArrayList<>();
      for (int task = 0; task < reducerCount; task++) {
        workers.sendSources(task % 3, 0, 1, 2);
        int start = task * partitionCount / reducerCount;
        int end = (task + 1) * partitionCount / reducerCount;
        reducers.add(
            workers.assignTask(
                task % 3, job.createReduceStage(), task, job.createReduceTask(start, end)));
      }

      assertHasAllRows(workers, reducers, job);
      assertThat(workers.leader.getReports().getStatusesList()).isEmpty();
      assertThat(workers.listFiles("worker-0/temporary")).isEmpty();
    }
  }

  // With 24 maps, partitions are grouped. Some maps are on two workers.
  @ParameterizedTest
  @CsvSource({"6, 0, 50", "6, 5, 300", "6, 20000, 50", "24, 0, 50", "24, 7, 300", "24, 3000, 300"})
  void givesEachTaskItsPartitionOfASharedInput(int mapCount, int rowsPerMap, int partitionCount)
      throws Exception {
    TestStages job = new TestStages(mapCount, rowsPerMap, partitionCount, false);
    try (TestWorkers workers = new TestWorkers(directory, 4)) {
      runMapsWithDuplicates(workers, job, 3);
      List<AttemptId> reducers = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        workers.sendSources(index, 0, 1, 2);
        reducers.addAll(
            workers.assignPartitions(
                index, job, index * partitionCount / 4, (index + 1) * partitionCount / 4));
      }

      assertHasPartitions(workers, reducers, job);
      assertThat(workers.leader.getReports().getStatusesList()).isEmpty();
    }
  }

  @Test
  void keepsASharedInputThroughCancellationsAndCorruption() throws Exception {
    TestStages job = new TestStages(2, 20_000, 40, false);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptId damagedMap = workers.runMap(0, job, 0);
      Damage.FLIPPED_BIT.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      workers.sendSources(1, 0);
      List<AttemptId> reducers = new ArrayList<>(workers.assignPartitions(1, job, 0, 40));
      workers.leader.waitUntilBlocked(reducers.getLast());

      List<AttemptId> cancelledReducers = List.copyOf(reducers.subList(0, 3));
      workers.sendCommand(1, BatchCommand.newBuilder().addAllCancellations(cancelledReducers));
      Collections.copy(reducers, workers.assignPartitions(1, job, 0, 3));
      workers.runMap(0, job, 1);
      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(0, job, 0);

      assertHasPartitions(workers, reducers, job);
      assertThat(workers.leader.getReports().getResultsList())
          .map(AttemptResult::getAttempt)
          .doesNotHaveDuplicates()
          .doesNotContainAnyElementsOf(cancelledReducers);
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "9, 5", "9, 20000", "64, 7", "64, 2000"})
  void readsEveryPartitionThroughProxies(int mapCount, int rowsPerMap) throws Exception {
    TestStages job = new TestStages(mapCount, rowsPerMap, 64, false);
    try (TestWorkers workers = new TestWorkers(directory, 8)) {
      runMapsWithDuplicates(workers, job, 7);
      List<AttemptId> reducers = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        workers.sendSources(index, 0, 1, 2, 3, 4, 5, 6);
        SliceHint hint = createProxyHint(index / 4, 32, 3);
        reducers.addAll(workers.assignPartitions(index, job, 8 * index, 8 * index + 1, hint));
        reducers.addAll(workers.assignPartitions(index, job, 8 * index + 1, 8 * index + 8, hint));
      }

      assertHasPartitions(workers, reducers, job);
      assertThat(workers.leader.getReports().getStatusesList()).isEmpty();
    }
  }

  @Test
  void asksOnlyTheProxiesAndFetchesEachRangeOnce() throws Exception {
    TestStages job = new TestStages(4, 5000, 8, false);
    try (TestWorkers workers = new TestWorkers(directory, 5)) {
      IntStream.range(0, 4).forEach(map -> workers.runMap(map, job, map));
      workers.sendSources(4, 0, 1, 2, 3);
      SliceHint hint = createProxyHint(0, 8, 2);
      List<AttemptId> reducers = new ArrayList<>(workers.assignPartitions(4, job, 0, 4, hint));
      assertThat(workers.leader.waitForResult(reducers.getFirst()).getFetchRequestCount())
          .isEqualTo(2);

      workers.stopWorker(1);
      workers.stopWorker(3);
      reducers.addAll(workers.assignPartitions(4, job, 4, 8, hint));

      assertHasPartitions(workers, reducers, job);
    }
  }

  @Test
  void asksTheSourcesWhenAProxyIsDownOrPassesOnCorruptData() throws Exception {
    TestStages job = new TestStages(3, 5000, 8, false);
    try (TestWorkers workers = new TestWorkers(directory, 5)) {
      workers.runMap(1, job, 0);
      workers.runMap(2, job, 1);
      AttemptId damagedMap = workers.runMap(3, job, 2);
      Damage.FLIPPED_BIT.applyDamage(workers.listFiles("worker-3/shuffle").getFirst());
      workers.stopWorker(0);
      workers.sendSources(4, 0, 1, 2, 3);

      List<AttemptId> reducers = workers.assignPartitions(4, job, 0, 8, createProxyHint(0, 8, 2));
      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(3, job, 2);

      assertHasPartitions(workers, reducers, job);
    }
  }

  private static SliceHint createProxyHint(int rangeIndex, int width, int sourcesPerProxy) {
    return SliceHint.newBuilder()
        .setProxyRange(
            ProxyRange.newBuilder()
                .setPartitionStart(rangeIndex * width)
                .setPartitionEnd((rangeIndex + 1) * width)
                .setRangeIndex(rangeIndex)
                .setSourcesPerProxy(sourcesPerProxy))
        .build();
  }

  private static void runMapsWithDuplicates(TestWorkers workers, TestStages job, int workerCount) {
    SplittableRandom random = new SplittableRandom(job.mapCount());
    for (int map = 0; map < job.mapCount(); map++) {
      workers.runMap(map % workerCount, job, map);
      if (random.nextInt(3) == 0) {
        workers.runMap(random.nextInt(workerCount), job, map);
      }
    }
  }

  /** Checks that reducer p has exactly the rows of partition p. */
  private static void assertHasPartitions(
      TestWorkers workers, List<AttemptId> reducers, TestStages job) {
    long[] rows = LongStream.range(0, job.getRowCount()).toArray();
    long[] hashes = new long[rows.length];
    RowHasher.hashRows(
        ColumnValues.createBatch(
            List.of(DataType.BIGINT), Arrays.stream(rows).mapToObj(List::<Object>of).toList()),
        new int[] {0},
        hashes);
    for (int index = 0; index < job.partitionCount(); index++) {
      int partition = index;
      assertThat(workers.waitForRows(List.of(reducers.get(partition))))
          .isEqualTo(
              Arrays.stream(rows)
                  .filter(
                      row ->
                          RowHasher.getPartition(hashes[(int) row], job.partitionCount())
                              == partition)
                  .toArray());
    }
  }

  @Test
  void readsFilesOfWorkerOnSameHost() throws Exception {
    TestStages job = new TestStages(3, 100_000, 4, false);
    try (TestWorkers workers = new TestWorkers(directory, 3, true)) {
      workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      workers.runMap(1, job, 1);
      AttemptId damagedMap = workers.runMap(1, job, 2);
      workers.sendSources(2, 0, 1);

      assertHasAllRows(workers, List.of(workers.assignReducer(2, job)), job);
      assertThat(workers.getMetric(0, "keelson_shuffle_served_bytes_total")).isZero();

      Damage.DELETION.applyDamage(workers.listFiles("worker-1/shuffle").getLast());
      AttemptId reducer = workers.assignReducer(2, job);
      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(1, job, 2);
      assertHasAllRows(workers, List.of(reducer), job);
    }
  }

  @Test
  void takesEachMapFromOneAttempt() throws Exception {
    TestStages job = new TestStages(3, 1000, 4, false);
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      workers.runMap(1, job, 1);
      workers.runMap(1, job, 1);
      workers.runMap(1, job, 2);
      workers.sendSources(2, 0, 1);

      assertHasAllRows(workers, List.of(workers.assignReducer(2, job)), job);
    }
  }

  @Test
  void takesEachMapOnceFromOverlappingMergedAnswers() throws Exception {
    TestStages job = new TestStages(24, 500, 64, false);
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      for (int index = 0; index < 3; index++) {
        for (int map = 6 * index; map < 6 * index + 12; map++) {
          workers.runMap(index, job, map);
        }
      }
      workers.sendSources(1, 0, 1, 2);

      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      assertThat(workers.leader.getReports().getStatusesList()).isEmpty();
    }
  }

  // The damage is in the middle of a pack of 17 outputs.
  @ParameterizedTest
  @CsvSource({"FLIPPED_BIT, 8, 9", "TRUNCATION, 8, 17", "DELETION, 0, 17"})
  void losesOnlyDamagedOutputsOfPack(Damage damage, int firstLostMap, int endLostMap)
      throws Exception {
    TestStages job = new TestStages(17, 500, 64, false);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      for (int map = 0; map < job.mapCount(); map++) {
        workers.runMap(0, job, map);
      }
      damage.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      workers.sendSources(1, 0);
      AttemptId reducer = workers.assignReducer(1, job);

      List<Integer> lostMaps = workers.leader.waitUntilBlocked(reducer).getMissingMapIndexesList();
      assertThat(lostMaps).isEqualTo(IntStream.range(firstLostMap, endLostMap).boxed().toList());
      lostMaps.forEach(map -> workers.runMap(0, job, map));

      assertHasAllRows(workers, List.of(reducer), job);
      assertThat(workers.restartWorker(0).getBatchState().getResultsList()).hasSize(job.mapCount());
      workers.leader.waitForResult(workers.assignReplication(1, 3, 0));
      workers.sendSources(1, 0);
      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
    }
  }

  @Test
  void waitsWithoutSlotForLostMapAndKeepsFetchedOnes() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      workers.runMap(0, SMALL_JOB, 0);
      workers.runMap(1, SMALL_JOB, 1);
      workers.stopWorker(1);
      workers.sendSources(2, 0, 1);
      AttemptId reducer = workers.assignReducer(2, SMALL_JOB);

      AttemptStatus status = workers.leader.waitUntilBlocked(reducer);
      assertThat(status.getMissingMapIndexesList()).containsExactly(1);
      assertThat(status.getUnreachableWorkerIndexesList()).containsExactly(1);

      workers.stopWorker(0);
      workers.runMap(2, SMALL_JOB, 1);
      workers.sendSources(2, 2);
      assertHasAllRows(workers, List.of(reducer), SMALL_JOB);
    }
  }

  // Small outputs are copied into a frame, and large ones are sent as file regions.
  @ParameterizedTest
  @CsvSource({
    "FLIPPED_BIT, 1000, 0", "TRUNCATION, 1000, 0", "DELETION, 1000, 0",
    "FLIPPED_BIT, 1000, 1", "TRUNCATION, 1000, 1", "DELETION, 1000, 1",
    "FLIPPED_BIT, 200000, 1", "TRUNCATION, 200000, 1", "DELETION, 200000, 1"
  })
  void reportsDamagedOutputAsLost(Damage damage, int rowsPerMap, int readerIndex) throws Exception {
    TestStages job = new TestStages(2, rowsPerMap, 4, false);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptId damagedMap = workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      damage.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      workers.sendSources(readerIndex, 0);
      AttemptId reducer = workers.assignReducer(readerIndex, job);

      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(0, job, 0);

      assertHasAllRows(workers, List.of(reducer), job);
      assertThat(workers.leader.getReports().getLostOutputsList()).containsExactly(damagedMap);
    }
  }

  @ParameterizedTest
  @CsvSource({"FLIPPED_BIT", "TRUNCATION"})
  void registersOnlyIntactOutputsAfterRestart(Damage damage) throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, SMALL_JOB, 0);
      AttemptResult intactResult = workers.leader.waitForResult(workers.runMap(0, SMALL_JOB, 1));
      damage.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());

      assertThat(workers.restartWorker(0).getBatchState().getResultsList())
          .containsExactly(intactResult);

      workers.runMap(1, SMALL_JOB, 0);
      workers.sendSources(1, 0, 1);
      assertHasAllRows(workers, List.of(workers.assignReducer(1, SMALL_JOB)), SMALL_JOB);
    }
  }

  @Test
  void servesNondeterministicOutputOnlyAfterApproval() throws Exception {
    TestStages job = new TestStages(1, 1000, 4, false);
    StageDefinition stage = job.createMapStage().toBuilder().setIsNondeterministic(true).build();
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptResult original =
          workers.leader.waitForResult(workers.assignTask(0, stage, 0, job.createMapTask(0)));
      AttemptResult equal =
          workers.leader.waitForResult(workers.assignTask(1, stage, 0, job.createMapTask(0)));
      AttemptResult different =
          workers.leader.waitForResult(workers.assignTask(1, stage, 0, job.createMapTask(1)));
      assertThat(original.getDigest())
          .isEqualTo(equal.getDigest())
          .isNotEqualTo(different.getDigest());

      workers.sendSources(1, 0, 1);
      AttemptId reducer = workers.assignReducer(1, job);
      workers.leader.waitUntilBlocked(reducer);
      workers.sendCommand(0, BatchCommand.newBuilder().addApprovals(original.getAttempt()));

      assertHasAllRows(workers, List.of(reducer), job);
    }
  }

  @Test
  void readsReplicasAndDownloadedCheckpoints() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 3)) {
      AttemptResult original = workers.leader.waitForResult(workers.runMap(0, SMALL_JOB, 0));
      workers.runMap(0, SMALL_JOB, 1);
      AttemptResult replica = workers.leader.waitForResult(workers.assignReplication(1, 0, 0));
      // The worker has no output of map 2.
      List<StoredOutput> uploads = workers.uploadOutputs(0, 0, 2, 1);
      assertThat(uploads).map(StoredOutput::getTaskIndex).containsExactly(0, 1);
      assertThat(workers.listFiles("storage/jobs")).hasSize(1);
      workers.stopWorker(0);
      workers.leader.waitForResult(workers.assignDownload(1, uploads.getLast()));

      assertThat(replica.getExchangesList()).isEqualTo(original.getExchangesList());
      assertThat(workers.restartWorker(1).getBatchState().getResultsList()).contains(replica);
      workers.sendSources(2, 1);
      assertHasAllRows(workers, List.of(workers.assignReducer(2, SMALL_JOB)), SMALL_JOB);
    }
  }

  @Test
  void failsCopiesOfMissingOrCorruptOutputs() throws Exception {
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, SMALL_JOB, 0);
      StoredOutput stored = workers.uploadOutputs(0, 0).getFirst();
      Damage.FLIPPED_BIT.applyDamage(workers.listFiles("storage/jobs").getFirst());

      List<AttemptId> copies =
          List.of(
              workers.assignDownload(1, stored),
              workers.assignDownload(1, stored.toBuilder().setEpoch(2).build()),
              workers.assignReplication(1, 1, 0));

      assertThat(copies)
          .map(id -> workers.leader.waitForFailure(id).getFailure().getCode())
          .containsExactly("CORRUPT_DATA", "PATH_NOT_FOUND", "SERVICE_UNAVAILABLE");
      assertThat(workers.listFiles("worker-1/shuffle")).isEmpty();
    }
  }

  @Test
  void collectsABroadcastFromManySourcesThroughProxies() throws Exception {
    int sourceCount = 49;
    TestStages job = new TestStages(sourceCount, 100, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, sourceCount + 1)) {
      runMapsWithDuplicates(workers, job, sourceCount);
      workers.sendSources(0, IntStream.range(0, sourceCount).boxed().toArray(Integer[]::new));
      StageDefinition stage = job.createReduceStage().toBuilder().setTaskCount(1).build();

      AttemptId reducer = workers.assignTask(0, stage, 0, job.createReduceTask(0, 1));

      assertHasAllRows(workers, List.of(reducer), job);
      // The reader asks 7 proxies. It is one of them itself, and as such asks 6 other sources.
      assertThat(workers.leader.waitForResult(reducer).getFetchRequestCount()).isEqualTo(13);
    }
  }

  @Test
  void relaysBroadcastFromPeerToPeer() throws Exception {
    int workerCount = 30;
    TestStages job = new TestStages(2, 20_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, workerCount)) {
      workers.runMap(0, job, 0);
      workers.runMap(0, job, 1);
      long broadcastBytes = workers.getMetric(0, "keelson_shuffle_stored_bytes");
      List<AttemptId> reducers = new ArrayList<>();
      for (int task = 0; task < 2 * workerCount; task++) {
        workers.sendSources(task / 2, 0);
        reducers.add(workers.assignReducer(task / 2, job));
      }

      reducers.forEach(reducer -> assertHasAllRows(workers, List.of(reducer), job));
      assertThat(workers.getMetric(0, "keelson_shuffle_served_bytes_total"))
          .isLessThan(broadcastBytes * workerCount / 2);
      assertThat(workers.getMetric(1, "keelson_shuffle_fetched_bytes_total"))
          .isLessThanOrEqualTo(broadcastBytes);
    }
  }

  @Test
  void relaysPiecesAlongTheirOwnTreesAlsoAfterALostMapIsRecomputed() throws Exception {
    int workerCount = 26;
    TestStages job = new TestStages(12, 40_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, workerCount)) {
      List<Integer> lostMaps = List.of(2, 3, 4, 5, 6, 7, 8, 11);
      IntStream.of(0, 1, 9, 10).forEach(map -> workers.runMap(map % 2, job, map));
      List<AttemptId> reducers = new ArrayList<>();
      for (int index = 0; index < workerCount; index++) {
        workers.sendSources(index, 0, 1);
        reducers.add(workers.assignReducer(index, job));
      }
      for (AttemptId reducer : reducers) {
        assertThat(workers.leader.waitUntilBlocked(reducer).getMissingMapIndexesList())
            .isNotEmpty()
            .isSubsetOf(lostMaps);
      }

      lostMaps.forEach(map -> workers.runMap(2, job, map));
      IntStream.range(0, workerCount).forEach(index -> workers.sendSources(index, 0, 1, 2));

      reducers.forEach(reducer -> assertHasAllRows(workers, List.of(reducer), job));
      assertThat(workers.getMetric(2, "keelson_shuffle_served_bytes_total"))
          .isLessThan(workers.getMetric(2, "keelson_shuffle_stored_bytes") * (workerCount - 1));
    }
  }

  @Test
  void dropsBlockedPiecesThatOnlyAChildHasAskedFor() throws Exception {
    int workerCount = 26;
    TestStages job = new TestStages(12, 40_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, workerCount)) {
      // Each of the 7 pieces lacks one map.
      IntStream.of(1, 3, 6, 8, 10).forEach(map -> workers.runMap(0, job, map));
      workers.sendSources(1, 0);
      AttemptId reducer = workers.assignReducer(1, job);
      workers.leader.waitUntilBlocked(reducer);

      waitForRelayFiles(workerCount, true);
      waitForRelayFiles(workerCount, false);

      IntStream.of(0, 2, 4, 5, 7, 9, 11).forEach(map -> workers.runMap(0, job, map));
      workers.sendSources(1, 0);
      assertHasAllRows(workers, List.of(reducer), job);
    }
  }

  /** Waits until some of the workers {@code [2, workerCount)} have fetched files, or none has. */
  private void waitForRelayFiles(int workerCount, boolean expectsFiles) throws Exception {
    for (int pollCount = 0; ; pollCount++) {
      boolean hasFiles = false;
      for (int index = 2; index < workerCount; index++) {
        try (Stream<Path> files = Files.list(directory.resolve("worker-" + index + "/temporary"))) {
          hasFiles |= files.anyMatch(file -> file.getFileName().toString().startsWith("fetch-"));
        }
      }
      if (hasFiles == expectsFiles) {
        return;
      }
      assertThat(pollCount).as("polls with hasFiles=%s", hasFiles).isLessThan(1000);
      Thread.sleep(50);
    }
  }

  @Test
  void keepsLargeBroadcastOnDiskForRerunsOfItsReaders() throws Exception {
    TestStages job = new TestStages(1, 500_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, job, 0);
      workers.sendSources(1, 0);
      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      long broadcastBytes = workers.getMetric(1, "keelson_shuffle_fetched_bytes_total");

      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      workers.sendCommand(1, BatchCommand.newBuilder().addCompletions(TestStages.REDUCE_STAGE));
      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);

      assertThat(workers.getMetric(1, "keelson_shuffle_fetched_bytes_total"))
          .isEqualTo(broadcastBytes);
      assertThat(workers.listFiles("worker-1/temporary")).hasSize(1);
    }
  }

  @Test
  void deletesAnEvictedBroadcastAndFetchesItAgainForARerun() throws Exception {
    TestStages job = new TestStages(1, 500_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      workers.runMap(0, job, 0);
      workers.sendSources(1, 0);
      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      Path cachedFile = workers.listFiles("worker-1/temporary").getFirst();

      workers.sendCommand(1, BatchCommand.newBuilder().addBroadcastEvictions(TestStages.MAP_STAGE));

      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      workers.leader.waitUntilDeleted(cachedFile);
    }
  }

  @Test
  void keepsIntactBroadcastWhenASliceIsDamaged() throws Exception {
    TestStages job = new TestStages(1, 500_000, 1, true);
    StageDefinition.Builder stage = job.createReduceStage().toBuilder();
    PlanNode broadcastRead = stage.getFragment().getNodes(0);
    TestStages sliceJob = new TestStages(1, 500_000, 1, false);
    stage.setFragment(
        Fragment.newBuilder()
            .addNodes(sliceJob.createReduceStage().getFragment().getNodes(0))
            .addNodes(broadcastRead)
            .addNodes(
                broadcastRead.toBuilder()
                    .addInputNodes(0)
                    .addInputNodes(1)
                    .setUnion(UnionNode.getDefaultInstance()))
            .addNodes(stage.getFragment().getNodes(1).toBuilder().setInputNodes(0, 2)));
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      AttemptId damagedMap = workers.runMap(0, job, 0);
      workers.sendSources(1, 0);
      assertHasAllRows(
          workers,
          List.of(workers.assignTask(1, stage.build(), 0, Task.getDefaultInstance())),
          job);
      Path broadcastFile = workers.listFiles("worker-1/temporary").getFirst();

      Damage.FLIPPED_BIT.applyDamage(workers.listFiles("worker-0/shuffle").getFirst());
      AttemptId reducer = workers.assignTask(1, stage.build(), 1, sliceJob.createReduceTask(0, 1));
      workers.leader.waitUntilLost(damagedMap);
      workers.runMap(0, job, 0);

      assertThat(workers.waitForRows(List.of(reducer))).hasSize(2 * job.rowsPerMap());
      assertThat(broadcastFile).exists();
    }
  }

  @Test
  void fetchesAllPiecesAgainIfOneIsDamaged() throws Exception {
    TestStages job = new TestStages(3, 100_000, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, 2)) {
      IntStream.range(0, job.mapCount()).forEach(map -> workers.runMap(0, job, map));
      workers.sendSources(1, 0);
      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
      assertThat(workers.listFiles("worker-1/temporary")).hasSize(3);

      Damage.FLIPPED_BIT.applyDamage(workers.listFiles("worker-1/temporary").getLast());

      assertHasAllRows(workers, List.of(workers.assignReducer(1, job)), job);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1000", "4, 70000"})
  void fetchesBroadcastFromSourcesWhenRelaysAreDown(int mapCount, int rowsPerMap) throws Exception {
    TestStages job = new TestStages(mapCount, rowsPerMap, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, 26)) {
      IntStream.range(0, mapCount).forEach(map -> workers.runMap(0, job, map));
      for (int index = 3; index < 26; index++) {
        workers.stopWorker(index);
      }

      for (int index = 1; index < 3; index++) {
        workers.sendSources(index, 0);
        assertHasAllRows(workers, List.of(workers.assignReducer(index, job)), job);
      }
    }
  }

  @Test
  void skipsRelaysBehindABrokenPathInLaterBroadcasts() throws Exception {
    TestStages job = new TestStages(1, 100, 1, true);
    try (TestWorkers workers = new TestWorkers(directory, 2);
        ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      DirectoryUpdate.Builder update = DirectoryUpdate.newBuilder();
      for (int index = 2; index < 26; index++) {
        update
            .addEntriesBuilder()
            .setWorkerIndex(index)
            .getWorkerBuilder()
            .setWorkerId("worker-" + index)
            .setDataAddress(NodeAddress.createLoopback(silentServer.getLocalPort()).toString());
      }
      workers.runMap(0, job, 0);
      workers.sendMessage(1, MasterMessage.newBuilder().setDirectoryUpdate(update));
      List<Long> requestCounts = new ArrayList<>();

      for (int count = 0; count < 2; count++) {
        workers.sendSources(1, 0);
        AttemptId reducer = workers.assignReducer(1, job);
        assertHasAllRows(workers, List.of(reducer), job);
        requestCounts.add(workers.leader.waitForResult(reducer).getFetchRequestCount());
        workers.sendCommand(1, BatchCommand.newBuilder().addReleases(TestStages.MAP_STAGE));
      }

      assertThat(requestCounts.getFirst()).isGreaterThan(1);
      assertThat(requestCounts.getLast()).isEqualTo(1);
    }
  }

  private static void assertHasAllRows(
      TestWorkers workers, List<AttemptId> reducers, TestStages job) {
    long[] expectedRows = LongStream.range(0, job.getRowCount()).toArray();
    assertThat(Arrays.mismatch(workers.waitForRows(reducers), expectedRows))
        .as("index of the first wrong row")
        .isEqualTo(-1);
  }
}
