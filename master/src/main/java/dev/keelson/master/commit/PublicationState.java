package dev.keelson.master.commit;

import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.protocol.log.PublicationProgress;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.log.TableOutcome;
import dev.keelson.protocol.plan.SinkDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What the leader knows about the tables of one decided commit.
 *
 * <p>Invariant: between two attempts, a sink that is neither published nor in doubt lacks the
 * commit, and no write that has been sent can apply it.
 */
final class PublicationState {
  /**
   * How long the other tables wait for a first one that is in doubt, and may yet refuse the commit.
   */
  static final long FIRST_TABLE_TIMEOUT_MILLIS = 5000;

  private final Submission submission;
  private final long checkpointId;
  private final Set<Integer> publishedIndexes = new TreeSet<>();
  private final Set<Integer> inDoubtIndexes = new TreeSet<>();
  private final Set<Integer> idleIndexes = new TreeSet<>();
  private boolean isSuspended;
  private boolean skipsFailedSinks;
  private PublicationProgress loggedProgress;

  PublicationState(SinkOperation.Publication publication) {
    PublicationProgress jobProgress = publication.progress();
    submission = publication.submission();
    checkpointId = publication.commit().getCheckpointId();
    loggedProgress =
        jobProgress.getCheckpointId() == checkpointId
            ? jobProgress
            : PublicationProgress.newBuilder().setCheckpointId(checkpointId).build();
    publishedIndexes.addAll(loggedProgress.getPublishedSinkIndexesList());
    idleIndexes.addAll(loggedProgress.getIdleSinkIndexesList());
    isSuspended = loggedProgress.getIsSuspended();
    skipsFailedSinks = loggedProgress.getSkipsFailedSinks();
  }

  /** Records an attempt whose response will never arrive, such as one of an earlier leader. */
  void recordLostAttempt() {
    if (!isSuspended) {
      IntStream.range(0, submission.getSinksCount() + (submission.getHasDeadLetterSink() ? 1 : 0))
          .filter(index -> !publishedIndexes.contains(index))
          .forEach(inDoubtIndexes::add);
    }
  }

  void recordOutcomes(Map<Integer, WriteOutcome> outcomesBySinkIndex) {
    outcomesBySinkIndex.forEach(this::recordOutcome);
    skipsFailedSinks |= !publishedIndexes.isEmpty();
    if (outcomesBySinkIndex.containsValue(WriteOutcome.WRITE_ABSENT)
        || outcomesBySinkIndex.containsValue(WriteOutcome.WRITE_REFUSED)) {
      // Rejected rows are sent to the dead-letter table only once all sinks hold the commit.
      inDoubtIndexes.remove(submission.getSinksCount());
    }
  }

  private void recordOutcome(int sinkIndex, WriteOutcome outcome) {
    switch (outcome) {
      case WRITE_PUBLISHED -> {
        publishedIndexes.add(sinkIndex);
        inDoubtIndexes.remove(sinkIndex);
      }
      case WRITE_ABSENT -> inDoubtIndexes.remove(sinkIndex);
      case WRITE_UNNECESSARY -> {
        inDoubtIndexes.remove(sinkIndex);
        // The dead-letter table may yet get the rows that another sink rejects.
        if (sinkIndex < submission.getSinksCount() - (submission.getHasDeadLetterSink() ? 1 : 0)) {
          idleIndexes.add(sinkIndex);
        }
      }
      case WRITE_REFUSED -> {
        // A stream job keeps its output, so it only needs to know that no write can still arrive.
        if (submission.getIsStream()) {
          inDoubtIndexes.remove(sinkIndex);
        }
      }
      case WRITE_UNKNOWN, UNRECOGNIZED -> inDoubtIndexes.add(sinkIndex);
      case WRITE_NOT_SENT -> {}
    }
  }

  /** Chooses how to continue once attempts have failed repeatedly, for {@code stallMillis}. */
  void handleStall(long stallMillis, boolean isEndRequested) {
    if (canAbandon()) {
      suspendWrites();
    } else if (stallMillis >= FIRST_TABLE_TIMEOUT_MILLIS && !mustAwaitFirstTable(isEndRequested)) {
      skipsFailedSinks = true;
    }
  }

  /**
   * No repair makes a table that the job has read accept the commit after an outside change. Such a
   * table comes first.
   */
  private boolean mustAwaitFirstTable(boolean isEndRequested) {
    return !submission.getIsStream()
        && (isEndRequested
            || submission.getSinksList().stream().anyMatch(SinkDefinition::hasReadSet));
  }

  /** Requires {@link #canAbandon}. */
  void suspendWrites() {
    isSuspended = true;
    skipsFailedSinks = !publishedIndexes.isEmpty();
  }

  void resumeWrites() {
    isSuspended = false;
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** Returns whether the log shows the sink as published, so that no leader writes it again. */
  boolean isPublished(int sinkIndex) {
    return loggedProgress.getPublishedSinkIndexesList().contains(sinkIndex);
  }

  List<Integer> listInDoubtIndexes() {
    return List.copyOf(inDoubtIndexes);
  }

  /** Requires that no attempt is running, and that none will start. */
  TableOutcome.State getTableState(int sinkIndex) {
    if (publishedIndexes.contains(sinkIndex)) {
      return TableOutcome.State.PUBLISHED;
    }
    return inDoubtIndexes.contains(sinkIndex) || submission.getIsStream()
        ? TableOutcome.State.UNKNOWN
        : TableOutcome.State.UNPUBLISHED;
  }

  /** Returns whether the job may finish without the commit, provided that no attempt is running. */
  boolean canAbandon() {
    return inDoubtIndexes.isEmpty() && (submission.getIsStream() || publishedIndexes.isEmpty());
  }

  /** Returns what the log must hold before the next attempt starts. */
  PublicationProgress getProgress() {
    return PublicationProgress.newBuilder()
        .setCheckpointId(checkpointId)
        .addAllPublishedSinkIndexes(publishedIndexes)
        .addAllIdleSinkIndexes(idleIndexes)
        .setIsSuspended(isSuspended)
        .setSkipsFailedSinks(skipsFailedSinks)
        .build();
  }

  void setLoggedProgress(PublicationProgress jobProgress) {
    if (jobProgress.getCheckpointId() == checkpointId) {
      loggedProgress = jobProgress;
    }
  }

  boolean isProgressLogged() {
    return loggedProgress.equals(getProgress());
  }
}
