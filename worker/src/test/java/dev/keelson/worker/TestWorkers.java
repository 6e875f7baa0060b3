package dev.keelson.worker;

import dev.keelson.columnar.ResultFile;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.OutputSources;
import dev.keelson.protocol.control.Registration;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.StoredOutput;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Real workers in this process, connected to a {@link FakeLeader}. */
final class TestWorkers implements AutoCloseable {
  private static final long HEAP_BYTES = 48L << 20;

  final FakeLeader leader = new FakeLeader(1);
  final FakeLeader follower = new FakeLeader(0);
  private final Path directory;
  private final boolean sharesHost;
  private final Map<Integer, WorkerNode> workers = new TreeMap<>();
  private final Map<Integer, Integer> mapCounts = new TreeMap<>();
  private long sequenceNumber;

  /** Starts workers that behave as if each had its own host. */
  TestWorkers(Path directory, int workerCount) throws IOException {
    this(directory, workerCount, false);
  }

  TestWorkers(Path directory, int workerCount, boolean sharesHost) throws IOException {
    this.sharesHost = sharesHost;
    this.directory = directory;
    Files.writeString(
        Files.createDirectories(directory.resolve("storage/clusters/cluster"))
            .resolve("storage-id"),
        FakeLeader.STORAGE_ID);
    leader.setStorageUri(ObjectUris.toUri(directory.resolve("storage")));
    for (int index = 0; index < workerCount; index++) {
      startWorker(index);
    }
    workers.keySet().forEach(index -> waitForRegistration(leader, index));
    sendDirectory();
  }

  void startWorker(int index) throws IOException {
    workers.put(
        index,
        WorkerNode.start(
            new WorkerConfiguration(
                getWorkerId(index),
                directory.resolve(getWorkerId(index)),
                "rack",
                NodeAddress.createLoopback(0),
                Optional.empty(),
                Optional.of(NodeAddress.createLoopback(0)),
                List.of(follower.getAddress(), leader.getAddress()),
                FakeLeader.CREDENTIALS,
                1,
                HEAP_BYTES,
                ObjectUris.toUri(directory.resolve("storage")),
                Map.of())));
    if (!sharesHost) {
      Files.delete(Path.of(workers.get(index).getDescriptor().getHostMarkerPath()));
    }
  }

  WorkerNode getWorker(int index) {
    return workers.get(index);
  }

  void stopWorker(int index) {
    workers.get(index).close();
  }

  Registration restartWorker(int index) throws IOException {
    stopWorker(index);
    startWorker(index);
    Registration registration = waitForRegistration(leader, index);
    sendDirectory();
    return registration;
  }

  Registration waitForRegistration(FakeLeader master, int index) {
    return master.waitForRegistration(
        getWorkerId(index), workers.get(index).getDescriptor().getIncarnation());
  }

  private void sendDirectory() {
    DirectoryUpdate.Builder update = DirectoryUpdate.newBuilder();
    workers.forEach(
        (index, worker) ->
            update.addEntriesBuilder().setWorkerIndex(index).setWorker(worker.getDescriptor()));
    workers
        .keySet()
        .forEach(
            index -> sendMessage(index, MasterMessage.newBuilder().setDirectoryUpdate(update)));
  }

  void sendMessage(int index, MasterMessage.Builder message) {
    leader.sendMessage(getWorkerId(index), message);
  }

  void sendCommand(int index, BatchCommand.Builder command) {
    sendMessage(index, MasterMessage.newBuilder().setBatchCommand(command));
  }

  void sendSources(int index, Integer... sourceIndexes) {
    sendCommand(index, BatchCommand.newBuilder().addSources(createSources(sourceIndexes)));
  }

  /** Each source's version is the number of maps that it has run. */
  OutputSources.Builder createSources(Integer... sourceIndexes) {
    OutputSources.Builder sources = OutputSources.newBuilder().setStage(TestStages.MAP_STAGE);
    for (int sourceIndex : sourceIndexes) {
      sources.addWorkerIndexes(sourceIndex).addVersions(mapCounts.getOrDefault(sourceIndex, 0));
    }
    return sources;
  }

  AttemptId assignTask(int index, StageDefinition stage, int taskIndex, Task task) {
    Assignment.Builder assignment = createAssignment(stage.getStage(), taskIndex).setTask(task);
    sendCommand(index, BatchCommand.newBuilder().addStages(stage).addAssignments(assignment));
    return assignment.getAttempt();
  }

  /** Assigns one task for each of the partitions {@code [start, end)}, in one command. */
  List<AttemptId> assignPartitions(
      int index, TestStages job, int start, int end, SliceHint... hints) {
    BatchCommand.Builder command = BatchCommand.newBuilder().addStages(job.createReduceStage());
    for (int partition = start; partition < end; partition++) {
      command.addAssignments(
          createAssignment(TestStages.REDUCE_STAGE, partition)
              .setTask(job.createReduceTask(partition, partition + 1))
              .setEstimatedInputBytes(1)
              .addAllSliceHints(List.of(hints)));
    }
    sendCommand(index, command);
    return command.getAssignmentsList().stream().map(Assignment::getAttempt).toList();
  }

  AttemptId assignReplication(int index, int mapIndex, int sourceIndex) {
    return assignCopy(
        index,
        createAssignment(TestStages.MAP_STAGE, mapIndex)
            .setKind(Assignment.Kind.REPLICATE)
            .addSourceWorkerIndexes(sourceIndex));
  }

  List<StoredOutput> uploadOutputs(int index, Integer... mapIndexes) throws Exception {
    Assignment.Builder upload =
        createAssignment(TestStages.MAP_STAGE, mapIndexes[0])
            .setKind(Assignment.Kind.UPLOAD)
            .addAllUploadTaskIndexes(List.of(mapIndexes));
    return leader.waitForResult(assignCopy(index, upload)).getStoredOutputsList();
  }

  AttemptId assignDownload(int index, StoredOutput stored) {
    return assignCopy(
        index,
        createAssignment(TestStages.MAP_STAGE, stored.getTaskIndex())
            .setKind(Assignment.Kind.DOWNLOAD)
            .setStoredOutput(stored));
  }

  private AttemptId assignCopy(int index, Assignment.Builder assignment) {
    sendCommand(index, BatchCommand.newBuilder().addAssignments(assignment));
    return assignment.getAttempt();
  }

  Assignment.Builder createAssignment(StageKey stage, int taskIndex) {
    return Assignment.newBuilder()
        .setPriority(1)
        .setAttempt(
            AttemptId.newBuilder()
                .setStage(stage)
                .setTaskIndex(taskIndex)
                .setEpoch(1)
                .setSequenceNumber(++sequenceNumber));
  }

  /** Runs a map to completion. */
  AttemptId runMap(int index, TestStages job, int mapIndex) {
    AttemptId id = assignTask(index, job.createMapStage(), mapIndex, job.createMapTask(mapIndex));
    mapCounts.merge(index, 1, Integer::sum);
    return leader.waitForResult(id).getAttempt();
  }

  /** Assigns a task that reads the whole exchange. */
  AttemptId assignReducer(int index, TestStages job) {
    return assignTask(
        index, job.createReduceStage(), 0, job.createReduceTask(0, job.partitionCount()));
  }

  /** Waits for the reducers, and returns their rows in ascending order. */
  long[] waitForRows(List<AttemptId> reducers) {
    return reducers.stream()
        .map(id -> leader.waitForResult(id).getResultOutputs(0))
        .flatMapToLong(TestWorkers::readRows)
        .sorted()
        .toArray();
  }

  private static LongStream readRows(ResultOutput output) {
    try (ObjectStores stores = new ObjectStores(Map.of())) {
      byte[] content =
          output.hasUri()
              ? stores.readObject(output.getUri()).orElseThrow()
              : output.getContent().toByteArray();
      return ResultFile.decode(content).stream()
          .flatMapToLong(
              batch -> Arrays.stream(batch.getLongColumn(0).getValues(), 0, batch.getRowCount()));
    }
  }

  /** Returns the files below {@code subdirectory} of the test's directory. */
  List<Path> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  HttpResponse<String> sendHttpRequest(int index, String path, String token) throws Exception {
    URI uri =
        URI.create("http://127.0.0.1:" + workers.get(index).getHttpPort().orElseThrow() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  long getMetric(int index, String name) throws Exception {
    return sendHttpRequest(index, "/metrics", FakeLeader.CREDENTIALS.nodeToken())
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 1)))
        .findFirst()
        .orElseThrow();
  }

  void waitForMetric(int index, String name, long minValue) throws Exception {
    long deadlineNanos = System.nanoTime() + FakeLeader.TIMEOUT.toNanos();
    while (getMetric(index, name) < minValue) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("%s has not reached %d.".formatted(name, minValue));
      }
      Thread.sleep(5);
    }
  }

  private static String getWorkerId(int index) {
    return "worker-" + index;
  }

  @Override
  public void close() {
    workers.values().forEach(WorkerNode::close);
    leader.close();
    follower.close();
  }
}
