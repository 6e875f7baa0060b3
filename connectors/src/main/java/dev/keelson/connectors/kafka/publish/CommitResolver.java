package dev.keelson.connectors.kafka.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import dev.keelson.spi.publish.SinkCommit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Determines how much of an owner's commits a topic holds. The marker alone does not show that: it
 * can expire, and a hanging transaction can end differently for the marker and for each partition.
 * The records that the last intents name take precedence, as long as the topic has them.
 *
 * @param commit the commit that the engine offers, which it does only once its predecessor is
 *     complete
 * @param isUnconfirmed whether that commit was sent, but never seen complete in all partitions
 * @param lastAppliedCommit the user's statement, which counts only where there is no evidence
 */
record CommitResolver(
    SinkCommit commit,
    String markerGroup,
    CommitIntents intents,
    TopicFiles files,
    RecordProbe probe,
    boolean isUnconfirmed,
    OptionalLong lastAppliedCommit) {
  /**
   * The state of a topic.
   *
   * @param marker the last complete commit
   * @param committedPartitions the partitions that hold their records of the following commit
   * @param partitionCount the count by which those records were assigned to partitions
   */
  record Progress(CommitMarker marker, Set<Integer> committedPartitions, int partitionCount) {}

  /** {@code marker} is the one that the consumer group has, if it has any. */
  Progress resolveProgress(Optional<CommitMarker> marker) {
    long highestIntent = intents.getHighestSequenceNumber();
    if (marker.isPresent() && !isInDoubt(marker.get().sequenceNumber(), highestIntent)) {
      checkMarkerIsCurrent(marker.get());
      return createProgress(marker.get());
    }
    // A copy below the highest intent was made while its job kept running.
    Optional<CommitMarker> storedMarker =
        marker.or(() -> readMarkerCopy().filter(copy -> copy.sequenceNumber() >= highestIntent));
    if (highestIntent == 0) {
      return createProgress(
          storedMarker.orElseGet(
              () ->
                  commit.isStream() && commit.sequenceNumber() > 1
                      ? requireStatement(
                          "holds commit 0 of job %s: its marker has expired or the topic was recreated")
                      : CommitMarker.NONE));
    }
    List<KafkaHangingTransaction> hangingTransactions = files.listHangingTransactions();
    CommitEvidence evidence = readEvidence(highestIntent, hangingTransactions);
    CommitEvidence lastRecords =
        evidence.hasRecords()
            ? evidence
            : readEvidence(intents.getHighestSequenceNumberWithRecords(), hangingTransactions);
    Optional<CommitMarker> earlierMarker =
        marker.filter(stored -> stored.sequenceNumber() < highestIntent);
    if (lastRecords.hasLostRecords() && earlierMarker.isEmpty()) {
      return createProgress(findStatement().orElseThrow(() -> createRestoreError(lastRecords)));
    }
    if (storedMarker.isPresent() && storedMarker.get().sequenceNumber() > highestIntent) {
      return createProgress(storedMarker.get());
    }
    if (marker.isEmpty() && highestIntent < commit.sequenceNumber() - 1) {
      return createProgress(findStatement().orElse(evidence.getMarker()));
    }
    if (evidence.isComplete()) {
      return createProgress(evidence.getMarker());
    }
    CommitMarker predecessor = earlierMarker.orElse(new CommitMarker(highestIntent - 1, 0));
    boolean isMarkerReliable =
        !evidence.hasHangingRecords()
            && evidence.getCommittedPartitions().isEmpty()
            && hangingTransactions.stream()
                .noneMatch(
                    transaction ->
                        transaction.getGroupOffsetsOrDefault(markerGroup, -1) == highestIntent - 1);
    if (isUnconfirmed
        && isMarkerReliable
        && storedMarker.filter(stored -> stored.sequenceNumber() == highestIntent).isPresent()) {
      evidence.assumeCommitted();
    }
    if (evidence.hasRecords() && !evidence.hasUnknownOutcome()) {
      return resolvePartitions(evidence, predecessor);
    }
    if (storedMarker.isPresent() && isMarkerReliable) {
      return createProgress(storedMarker.get());
    }
    if (highestIntent < commit.sequenceNumber()) {
      return createProgress(evidence.getMarker());
    }
    if (highestIntent > commit.sequenceNumber() || !evidence.hasRecords()) {
      return createProgress(predecessor);
    }
    CommitMarker statement =
        requireStatement(
            "no longer has the last records of job %s, nor a marker that shows their outcome");
    return statement.sequenceNumber() == commit.sequenceNumber()
        ? createProgress(statement)
        : resolvePartitions(evidence, statement);
  }

  /** Implements {@code SinkCommitter.probeCommit} for a fenced topic. */
  boolean resolveOutcome(Optional<CommitMarker> marker) {
    Progress progress = resolveProgress(marker);
    if (progress.marker().sequenceNumber() >= commit.sequenceNumber()) {
      return true;
    }
    if (!progress.committedPartitions().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds the commit only in the partitions %s, because its other parts hung and were aborted"
              .formatted(probe.table(), progress.committedPartitions()));
    }
    if (hasLostRecords()) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s lacks records of the commit that it had acknowledged; a broker is outdated, or the topic was truncated"
              .formatted(probe.table()));
    }
    return false;
  }

  /**
   * A deposed leader reports committed records as lost, so such a report does not prove an abort.
   */
  boolean hasLostRecords() {
    return intents.getHighestSequenceNumberWithRecords() == commit.sequenceNumber()
        && readEvidence(commit.sequenceNumber(), files.listHangingTransactions()).hasLostRecords();
  }

  private Progress resolvePartitions(CommitEvidence evidence, CommitMarker predecessor) {
    Set<Integer> unknownPartitions = evidence.getUnknownPartitions();
    if (!unknownPartitions.isEmpty()
        && requireStatement(
                    "no longer has the last records of job %s in the partitions "
                        + unknownPartitions
                        + ", where they may have hung and been aborted")
                .sequenceNumber()
            == commit.sequenceNumber()) {
      evidence.addCommittedPartitions(unknownPartitions);
    }
    if (evidence.isComplete()) {
      return createProgress(evidence.getMarker());
    }
    // The marker is about to be reset, so the outcome would expire with the committed records.
    evidence.getAbortedParts().forEach(files::addHangingTransaction);
    return new Progress(
        addDigest(predecessor), evidence.getCommittedPartitions(), evidence.getPartitionCount());
  }

  /**
   * A deposed group coordinator can show a replaced publisher its old token and marker. The records
   * of a later intent contradict that marker, unless the topic was restored too.
   */
  private void checkMarkerIsCurrent(CommitMarker marker) {
    long sequenceNumber = intents.getHighestSequenceNumberWithRecords();
    if (marker.sequenceNumber() != commit.sequenceNumber() - 1
        || sequenceNumber < commit.sequenceNumber()) {
      return;
    }
    CommitEvidence evidence = readEvidence(sequenceNumber, List.of());
    if (!evidence.hasLostRecords() || !evidence.getCommittedPartitions().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s: group %s reports commit %d, but the topic has received commit %d. If the group was reset or restored, delete it"
              .formatted(probe.table(), markerGroup, marker.sequenceNumber(), sequenceNumber));
    }
  }

  /** Returns whether the commit of the highest intent may disagree with the marker, and matters. */
  private boolean isInDoubt(long markerSequenceNumber, long highestIntent) {
    return markerSequenceNumber == highestIntent
        ? highestIntent == commit.sequenceNumber()
        : markerSequenceNumber == highestIntent - 1 && highestIntent <= commit.sequenceNumber();
  }

  private CommitEvidence readEvidence(
      long sequenceNumber, List<KafkaHangingTransaction> hangingTransactions) {
    return new CommitEvidence(
        intents.readIntents(sequenceNumber), hangingTransactions, probe, isUnconfirmed);
  }

  private Optional<CommitMarker> readMarkerCopy() {
    MarkerCopy copy = files.locateMarkerCopy(commit);
    OffsetAndMetadata state = copy.readMarker().orElse(GroupOffsets.NO_OFFSET);
    Optional<OwnedMarker> marker = OwnedMarker.decodeState(state);
    if (marker.isEmpty() || marker.get().ownerId().equals(commit.ownerId())) {
      return marker.map(OwnedMarker::marker);
    }
    if (intents.getHighestSequenceNumber() == 0) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s holds the results of stream job %s; continue it with --resume, or delete %s. A materialized view continues with REFRESH, and needs another dead-letter table to be filled again"
              .formatted(probe.table(), marker.get().ownerId(), copy.uri()));
    }
    return Optional.empty();
  }

  private Progress createProgress(CommitMarker marker) {
    return new Progress(addDigest(marker), Set.of(), 0);
  }

  /**
   * An inferred marker lacks its digest. A later intent shows that it is that of {@code commit}.
   */
  private CommitMarker addDigest(CommitMarker marker) {
    return marker.equals(new CommitMarker(commit.sequenceNumber(), 0))
            && intents.getHighestSequenceNumber() > commit.sequenceNumber()
        ? CommitMarker.ofCommit(commit)
        : marker;
  }

  private Optional<CommitMarker> findStatement() {
    long sequenceNumber = commit.sequenceNumber();
    if (lastAppliedCommit.equals(OptionalLong.of(sequenceNumber))) {
      return Optional.of(CommitMarker.ofCommit(commit));
    }
    return lastAppliedCommit.equals(OptionalLong.of(sequenceNumber - 1))
        ? Optional.of(new CommitMarker(sequenceNumber - 1, 0))
        : Optional.empty();
  }

  private CommitMarker requireStatement(String causeFormat) {
    return findStatement()
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.SINK_CONFLICT,
                    "%1$s %2$s, so it is unknown whether commit %3$d was applied. %4$s"
                        .formatted(
                            probe.table(),
                            causeFormat.formatted(commit.ownerId()),
                            commit.sequenceNumber(),
                            commit.isStream()
                                ? "Resume the job with the table option 'sink.last-applied-commit' = '%d' to send that commit, or '%d' to skip it"
                                    .formatted(commit.sequenceNumber() - 1, commit.sequenceNumber())
                                : "Check the topic's consumers, and end the job with `job resolve`")));
  }

  private KeelsonException createRestoreError(CommitEvidence evidence) {
    return new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "%s lacks the records of commit %d of job %s. It was truncated, or restored to an earlier state. Start a new job on an empty topic, or resume with the table option 'sink.last-applied-commit' = '%d' to continue without the lost records"
            .formatted(
                probe.table(),
                evidence.getMarker().sequenceNumber(),
                commit.ownerId(),
                commit.sequenceNumber() - 1));
  }
}
