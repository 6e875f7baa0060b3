package dev.keelson.master.simulator;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.DiskUsage;
import dev.keelson.protocol.control.StageKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A machine: what outlives a worker process. */
final class SimulatedHost {
  static final double NETWORK_BYTES_PER_MILLI = 400_000;

  /** A task's output. {@code value} stands for its rows. */
  static final class Output {
    final AttemptResult result;
    final long value;
    boolean isApproved;

    Output(AttemptResult result, long value, boolean isApproved) {
      this.result = result;
      this.value = value;
      this.isApproved = isApproved;
    }
  }

  final String workerId;
  final String rack;
  final Map<StageKey, List<Output>> outputs = new LinkedHashMap<>();
  // The results of sink tasks, which are reported even after their outputs are deleted.
  final Map<AttemptId, AttemptResult> sinkResults = new LinkedHashMap<>();
  // The hosts that cannot fetch from this one.
  final Set<SimulatedHost> blockedReaders = new HashSet<>();
  long incarnation;
  boolean followsOrderlyStop;
  long highestEpoch;
  long disconnectedUntilMillis;
  // Slows tasks without a cause that a health probe shows, as a hot key does.
  double slowdownFactor = 1;
  double cpuSlowdownFactor = 1;
  double diskSlowdownFactor = 1;
  // The worker's runnable threads per core. JIT compilers and downloads raise it above 1.
  double ownThreadsPerCore = 1;
  // The share of the cores that interrupts or another cgroup take, whatever the worker runs.
  double fixedForeignCpuShare;
  // What its probes report as the traffic of shuffles.
  double shuffleBytesPerSecond;
  double networkBytesPerMilli = NETWORK_BYTES_PER_MILLI;
  private long networkIdleMillis;
  // The CPU time of one byte, which transfers take from the running tasks.
  double transferMillisPerByte;
  private double transferIdleMillis;
  private double totalTransferMillis;
  boolean failsEveryTask;
  // Every task fails with this error a few milliseconds after its start.
  ErrorCode storageError;

  // The size of the disk, or 0 for a disk that never fills and is not reported.
  long diskBytes;
  long tableWriteDelayMillis;
  // If above 0, the files of each task with a sink are spooled, and take this time to upload.
  long sinkUploadMillis;
  boolean failsSinkUploads;

  SimulatedWorker worker;
  // While set, the only master that this host reaches.
  SimulatedLeader deposedLeader;

  SimulatedHost(String workerId, String rack) {
    this.workerId = workerId;
    this.rack = rack;
  }

  /**
   * Returns the milliseconds until {@code byteCount} bytes are sent, after those of earlier calls.
   */
  long reserveNetwork(long byteCount, long nowMillis) {
    networkIdleMillis =
        Math.max(networkIdleMillis, nowMillis) + (long) (byteCount / networkBytesPerMilli);
    return networkIdleMillis - nowMillis + 5;
  }

  /** Returns the time at which the CPU has sent or received {@code byteCount} further bytes. */
  long reserveCpu(double byteCount, long nowMillis) {
    totalTransferMillis += byteCount * transferMillisPerByte;
    transferIdleMillis =
        Math.max(transferIdleMillis, nowMillis) + byteCount * transferMillisPerByte;
    return (long) transferIdleMillis;
  }

  /** Returns the CPU time that transfers have taken so far. */
  double getTransferMillis(long nowMillis) {
    return totalTransferMillis - Math.max(0, transferIdleMillis - nowMillis);
  }

  void restoreNetwork() {
    networkBytesPerMilli = NETWORK_BYTES_PER_MILLI;
    networkIdleMillis = 0;
  }

  DiskUsage measureDiskUsage() {
    long outputBytes =
        outputs.values().stream()
            .flatMap(List::stream)
            .mapToLong(output -> output.result.getExchanges(0).getByteCount())
            .sum();
    return DiskUsage.newBuilder()
        .setFreeBytes(Math.max(0, diskBytes - outputBytes))
        .setOutputBytes(outputBytes)
        .build();
  }

  List<Output> getOutputs(StageKey stage) {
    return outputs.getOrDefault(stage, List.of());
  }

  Optional<Output> findOutput(StageKey stage, int taskIndex) {
    return getOutputs(stage).stream()
        .filter(output -> output.isApproved)
        .filter(output -> output.result.getAttempt().getTaskIndex() == taskIndex)
        .findFirst();
  }

  void deleteOutput(AttemptId id) {
    outputs
        .getOrDefault(id.getStage(), new ArrayList<>())
        .removeIf(output -> output.result.getAttempt().equals(id));
    outputs.remove(id.getStage(), List.of());
  }

  boolean canServe(SimulatedHost reader, long nowMillis) {
    return equals(reader)
        || (worker.isRunning()
            && Math.max(disconnectedUntilMillis, reader.disconnectedUntilMillis) <= nowMillis
            && !blockedReaders.contains(reader));
  }
}
