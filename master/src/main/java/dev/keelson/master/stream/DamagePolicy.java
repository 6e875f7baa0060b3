package dev.keelson.master.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides when the failures of a job's tasks show that a stored file of its checkpoint is damaged.
 */
final class DamagePolicy {
  /** After this many restores without progress, the failures count as any others. */
  private static final int MAX_RESTORE_COUNT = 3;

  /** A repair by a worker changes the object's version under the tasks that read it. */
  private static final Set<ErrorCode> DAMAGE_CODES =
      Set.of(ErrorCode.CORRUPT_DATA, ErrorCode.PATH_NOT_FOUND, ErrorCode.INPUT_CHANGED);

  /** The files that tasks have failed to read since the last restore. */
  private final Set<String> suspectUris = new HashSet<>();

  private int restoreCount;
  private Optional<Failure> pendingCause = Optional.empty();

  static boolean isDamage(Failure failure, StreamCheckpoint checkpoint) {
    return !listNamedUris(failure, checkpoint).isEmpty();
  }

  private static List<String> listNamedUris(Failure failure, StreamCheckpoint checkpoint) {
    return DAMAGE_CODES.contains(FailureCodec.getErrorCode(failure))
        ? CheckpointAssembler.listStateFiles(checkpoint).keySet().stream()
            .filter(failure.getMessage()::contains)
            .toList()
        : List.of();
  }

  /**
   * Returns whether this policy handles {@code failure}. The first only restarts the job, because
   * the damage may be in a local copy, which its worker has discarded.
   */
  boolean recordFailure(Failure failure, StreamCheckpoint checkpoint) {
    List<String> uris = listNamedUris(failure, checkpoint);
    if (uris.isEmpty() || restoreCount == MAX_RESTORE_COUNT) {
      return false;
    }
    suspectUris.retainAll(CheckpointAssembler.listStateFiles(checkpoint).keySet());
    if (suspectUris.isEmpty()) {
      suspectUris.addAll(uris);
    } else {
      suspectUris.clear();
      restoreCount++;
      pendingCause = Optional.of(failure);
    }
    return true;
  }

  boolean needsRestore() {
    return pendingCause.isPresent();
  }

  /** Requires {@link #needsRestore}. */
  Failure takeCause() {
    Failure cause = pendingCause.orElseThrow();
    pendingCause = Optional.empty();
    return cause;
  }

  void recordProgress() {
    restoreCount = 0;
  }
}
