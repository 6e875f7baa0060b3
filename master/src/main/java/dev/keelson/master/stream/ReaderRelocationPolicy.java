package dev.keelson.master.stream;

import dev.keelson.columnar.Backoff;
import dev.keelson.protocol.control.StreamTaskStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when a job moves off workers that cannot reach a source. The leader cannot tell a broken
 * network path from a server that is down, so the delay doubles with each move that does not help.
 */
final class ReaderRelocationPolicy {
  /** The first delay if a reader on another worker reaches the same source. */
  static final long ISOLATED_READER_DELAY_MILLIS = 10_000;

  /** The first delay if no reader reaches the source. */
  static final long OUTAGE_DELAY_MILLIS = 60_000;

  private static final int MAX_DELAY_FACTOR = 32;

  /** After this time without an unreachable source, the earlier moves are forgotten. */
  private static final long RESET_DELAY_MILLIS = 10 * 60_000;

  private final Set<String> avoidedWorkerIds = new HashSet<>();

  /** By stage id, when none of the readers of a source was last able to reach it. */
  private final Map<Integer, Long> outageTimesMillis = new HashMap<>();

  private int relocationCount;
  private long lastFailureTimeMillis;

  Set<String> getAvoidedWorkerIds() {
    return avoidedWorkerIds;
  }

  /** Returns why a new execution should replace {@code execution} now, if one should. */
  Optional<String> checkReaders(Execution execution, WorkerPool workers, long nowMillis) {
    List<StreamTaskStatus> readers = execution.listSourceStatuses();
    List<StreamTaskStatus> failingReaders =
        readers.stream().filter(reader -> reader.getSource().hasUnreachableMillis()).toList();
    if (failingReaders.isEmpty()) {
      if (nowMillis - lastFailureTimeMillis >= RESET_DELAY_MILLIS) {
        relocationCount = 0;
        avoidedWorkerIds.clear();
      }
      return Optional.empty();
    }
    lastFailureTimeMillis = nowMillis;
    Set<Integer> reachableStageIds =
        readers.stream()
            .filter(reader -> !reader.getSource().hasUnreachableMillis())
            .map(reader -> reader.getTask().getStageId())
            .collect(Collectors.toSet());
    failingReaders.stream()
        .map(reader -> reader.getTask().getStageId())
        .filter(stageId -> !reachableStageIds.contains(stageId))
        .forEach(stageId -> outageTimesMillis.put(stageId, nowMillis));
    Optional<StreamTaskStatus> overdueReader =
        failingReaders.stream().filter(reader -> isOverdue(reader, nowMillis)).findFirst();
    Set<String> failingWorkerIds =
        failingReaders.stream()
            .map(reader -> execution.getWorkerId(reader.getTask()))
            .collect(Collectors.toSet());
    if (overdueReader.isEmpty() || !workers.hasUsableWorkerOutside(failingWorkerIds)) {
      return Optional.empty();
    }
    avoidedWorkerIds.addAll(failingWorkerIds);
    if (!workers.hasUsableWorkerOutside(avoidedWorkerIds)) {
      avoidedWorkerIds.retainAll(failingWorkerIds);
    }
    relocationCount++;
    return overdueReader.map(execution::describeSourceWait);
  }

  private boolean isOverdue(StreamTaskStatus reader, long nowMillis) {
    // Readers reconnect at different times after an outage, which does not show a broken path.
    Long outageTimeMillis = outageTimesMillis.get(reader.getTask().getStageId());
    boolean isIsolated =
        outageTimeMillis == null || nowMillis - outageTimeMillis >= ISOLATED_READER_DELAY_MILLIS;
    long delayMillis = isIsolated ? ISOLATED_READER_DELAY_MILLIS : OUTAGE_DELAY_MILLIS;
    return reader.getSource().getUnreachableMillis()
        >= new Backoff(delayMillis, MAX_DELAY_FACTOR * delayMillis).getDelayMillis(relocationCount);
  }
}
