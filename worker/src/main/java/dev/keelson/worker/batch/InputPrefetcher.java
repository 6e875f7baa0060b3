package dev.keelson.worker.batch;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.BroadcastCache;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.OutputCopier;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import dev.keelson.worker.shuffle.push.OwnedPartitions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides when queued attempts start to fetch. They start in waves, because one wave costs one
 * request per source however many attempts it has, and as far ahead as memory allows.
 */
final class InputPrefetcher {
  private static final int MAX_FETCHING_COPY_COUNT = 4;

  /**
   * Input that waits in memory is copied by the garbage collector and leaves the cache. A wave is
   * therefore only large enough to occupy the slots and to justify one request per worker.
   */
  private static final long MAX_AHEAD_BYTES_PER_SLOT = 16 << 20;

  private static final long MAX_AHEAD_BYTES_PER_WORKER = 4 << 20;

  /** No task starts before its whole input has arrived, and the last task frees it. */
  private static final long MAX_SHARED_INPUT_BYTES = 8 << 20;

  private final ShuffleFetcher fetcher;
  private final BroadcastCache broadcasts;
  private final OwnedPartitions ownedPartitions;
  private final int slotCount;

  InputPrefetcher(
      ShuffleFetcher fetcher,
      BroadcastCache broadcasts,
      OwnedPartitions ownedPartitions,
      int slotCount) {
    this.ownedPartitions = ownedPartitions;
    this.fetcher = fetcher;
    this.broadcasts = broadcasts;
    this.slotCount = slotCount;
  }

  /** Sets the size estimate of a new attempt. */
  void estimateInputs(Attempt attempt) {
    for (Map.Entry<Integer, SliceRead> read : attempt.sliceReads.entrySet()) {
      if (ownedPartitions.isOnlyOwner(attempt.listOwners(read.getKey()))) {
        continue;
      }
      // Owners send only the task's rows, whose size the leader has estimated.
      long remoteBytes =
          attempt.listOwners(read.getKey()).isEmpty()
              ? fetcher.estimateRemoteBytes(read.getValue())
              : -1;
      if (remoteBytes < 0) {
        long leaderEstimate = attempt.assignment.getEstimatedInputBytes();
        attempt.estimatedRemoteBytes = leaderEstimate > 0 ? leaderEstimate : -1;
        return;
      }
      attempt.estimatedRemoteBytes += remoteBytes;
    }
  }

  /** Opens the inputs of those {@code attempts}, given in running order, whose turn has come. */
  void startFetching(Collection<Attempt> attempts, int workerCount) {
    Map<StageRuntime, List<Attempt>> waitingByStage = new LinkedHashMap<>();
    long availableBytes =
        Math.min(
            fetcher.getMemoryBudgetBytes(),
            Math.max(
                MAX_AHEAD_BYTES_PER_SLOT * slotCount, MAX_AHEAD_BYTES_PER_WORKER * workerCount));
    int fetchingCopyCount = 0;
    for (Attempt attempt : attempts) {
      if (attempt.stage == null) {
        if (attempt.assignment.getKind() != Assignment.Kind.REPLICATE
            || fetchingCopyCount++ < MAX_FETCHING_COPY_COUNT) {
          openInputs(attempt);
        }
        continue;
      }
      if (attempt.estimatedRemoteBytes == 0) {
        openInputs(attempt);
      }
      if (attempt.hasOpenedInputs) {
        availableBytes -= estimateBytes(attempt, attempt.stage);
      }
      if (attempt.run == null) {
        waitingByStage.computeIfAbsent(attempt.stage, _ -> new ArrayList<>()).add(attempt);
      }
    }
    for (Map.Entry<StageRuntime, List<Attempt>> entry : waitingByStage.entrySet()) {
      availableBytes = startWave(entry.getKey(), entry.getValue(), availableBytes);
    }
  }

  /** Starts a wave if one is due, and returns the memory that then remains. */
  private long startWave(StageRuntime stage, List<Attempt> waiting, long availableBytes) {
    int openCount = 0;
    for (Attempt attempt : waiting) {
      if (attempt.hasOpenedInputs && attempt.findInput(ExchangeInput.State.BLOCKED) == null) {
        openCount++;
      }
    }
    List<Attempt> wave = new ArrayList<>();
    long remainingBytes = availableBytes;
    for (Attempt attempt : waiting) {
      if (!attempt.hasOpenedInputs) {
        long byteCount = estimateBytes(attempt, stage);
        // One attempt per slot always fetches, to disk if need be, so that the slots stay busy.
        if (byteCount > remainingBytes && openCount + wave.size() >= slotCount) {
          break;
        }
        wave.add(attempt);
        remainingBytes -= byteCount;
      }
    }
    // While the previous wave is larger than this one would be, waiting gives a larger wave.
    if (wave.size() < openCount && openCount >= slotCount) {
      return availableBytes;
    }
    for (int index = 0; index < wave.size(); index++) {
      for (int nodeIndex : wave.get(index).sliceReads.keySet()) {
        openSharedInput(wave.subList(index, wave.size()), nodeIndex);
      }
    }
    wave.forEach(this::openInputs);
    return remainingBytes;
  }

  /**
   * Opens one divided input for the leading {@code attempts} that read consecutive partitions, so
   * that each source serves one read instead of one per task.
   */
  private void openSharedInput(List<Attempt> attempts, int nodeIndex) {
    Attempt first = attempts.getFirst();
    SliceRead firstRead = Objects.requireNonNull(first.sliceReads.get(nodeIndex));
    long remainingBytes = Math.min(MAX_SHARED_INPUT_BYTES, fetcher.getMemoryBudgetBytes() / 4);
    int count = 0;
    for (Attempt attempt : attempts) {
      SliceRead read = attempt.sliceReads.get(nodeIndex);
      remainingBytes -= estimateBytes(attempt, Objects.requireNonNull(attempt.stage));
      if (read == null
          || read.hasSubPartitioning()
          || !attempt.listOwners(nodeIndex).isEmpty()
          || remainingBytes < 0
          || read.getPartitionStart() != firstRead.getPartitionStart() + count
          || read.getPartitionEnd() != read.getPartitionStart() + 1
          || read.getMapStart() != firstRead.getMapStart()
          || read.getMapEnd() != firstRead.getMapEnd()
          || attempt.ownedInputs.containsKey(nodeIndex)
          || !Objects.equals(attempt.findHint(nodeIndex), first.findHint(nodeIndex))) {
        break;
      }
      count++;
    }
    if (count > 1) {
      SliceRead.Builder read = firstRead.toBuilder().setIsDivided(true);
      openOwnedInput(
          first, nodeIndex, read.setPartitionEnd(read.getPartitionStart() + count).build());
      ExchangeInput input = Objects.requireNonNull(first.ownedInputs.get(nodeIndex));
      for (Attempt attempt : attempts.subList(1, count)) {
        fetcher.retainInput(input);
        attempt.ownedInputs.put(nodeIndex, input);
      }
    }
  }

  private long estimateBytes(Attempt attempt, StageRuntime stage) {
    if (attempt.estimatedRemoteBytes >= 0) {
      return attempt.estimatedRemoteBytes;
    }
    return stage.lastInputBytes > 0
        ? stage.lastInputBytes
        : fetcher.getMemoryBudgetBytes() / (4L * slotCount);
  }

  private void openInputs(Attempt attempt) {
    if (attempt.hasOpenedInputs) {
      return;
    }
    attempt.hasOpenedInputs = true;
    attempt.fetchStart = FetchCounters.readCounters(fetcher);
    if (attempt.stage != null) {
      attempt.sliceReads.forEach((nodeIndex, read) -> openOwnedInput(attempt, nodeIndex, read));
      openBroadcasts(attempt);
    } else if (attempt.assignment.getKind() == Assignment.Kind.REPLICATE) {
      openOwnedInput(attempt, 0, OutputCopier.createFileRead(attempt.getId()));
    }
    attempt.updateInputStates(fetcher);
  }

  private void openOwnedInput(Attempt attempt, int nodeIndex, SliceRead read) {
    if (attempt.ownedInputs.containsKey(nodeIndex)) {
      return;
    }
    List<String> ownerIds = attempt.listOwners(nodeIndex);
    if (!ownerIds.isEmpty() && attempt.runCount == 0) {
      attempt.ownedInputs.put(nodeIndex, ownedPartitions.openInput(read, ownerIds));
      return;
    }
    // After a run that found invalid input, the sources replace the runs.
    List<String> hintedSources =
        ownerIds.isEmpty() ? attempt.hintedSources.getOrDefault(nodeIndex, List.of()) : List.of();
    // A rerun asks for the bytes, so that it does not depend on a file that may vanish again.
    SliceRead ownedRead =
        requestVerification(attempt, read).toBuilder()
            .setAcceptsFileRanges(attempt.runCount == 0)
            .build();
    SliceHint hint = attempt.findHint(nodeIndex);
    attempt.ownedInputs.put(
        nodeIndex,
        hint != null && hint.hasProxyRange() && attempt.runCount == 0
            ? fetcher.openInputThroughProxies(ownedRead, hint.getProxyRange())
            : fetcher.openInput(ownedRead, hintedSources));
  }

  /** Gets the attempt's broadcasts from the cache, again if the cache has dropped one. */
  void openBroadcasts(Attempt attempt) {
    if (attempt.stage != null) {
      int readerCount = attempt.stage.getDefinition().getTaskCount();
      Fragment fragment = attempt.stage.getDefinition().getFragment();
      attempt
          .stage
          .createBroadcastReads()
          .forEach(
              (nodeIndex, read) ->
                  attempt.broadcastInputs.put(
                      nodeIndex,
                      broadcasts.getInput(
                          requestVerification(attempt, read),
                          readerCount,
                          fragment.getNodes(nodeIndex).getExchangeRead().getBroadcastByteCount())));
      attempt.updateInputStates(fetcher);
    }
  }

  /** After a run that found invalid input, makes the sources look for the corrupt output. */
  private static SliceRead requestVerification(Attempt attempt, SliceRead read) {
    return read.toBuilder().setVerifiesChecksums(attempt.runCount > 0).build();
  }

  /** Frees what only this attempt uses. */
  void closeInputs(Attempt attempt) {
    attempt.ownedInputs.values().forEach(fetcher::releaseInput);
    attempt.ownedInputs.clear();
    attempt.broadcastInputs.clear();
    attempt.hasOpenedInputs = false;
  }

  /**
   * Fetches the attempt's slices and its invalid broadcasts again. Closing an intact broadcast
   * would delete its files, and so fail the runs of the other tasks that are reading them.
   */
  void refetchInputs(Attempt attempt) {
    attempt.broadcastInputs.values().stream()
        .filter(ExchangeInput::hasInvalidData)
        .forEach(fetcher::closeInput);
    closeInputs(attempt);
    openInputs(attempt);
  }
}
