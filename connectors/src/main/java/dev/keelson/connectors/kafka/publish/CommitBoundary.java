package dev.keelson.connectors.kafka.publish;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.StableOffsets;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaCommitOffsets;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.spi.ConnectorContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Finds end offsets before which a topic has every confirmed commit, and no part of another one.
 *
 * <p>The last stable offsets are not sufficient. A transaction ends in one partition after another,
 * can hang in some and be sent there again, and is hidden by any earlier one that is still open.
 */
public final class CommitBoundary {
  private static final long POLL_DELAY_MILLIS = 20;

  /** Without a confirmation within this time, the records are checked instead. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  private final KafkaTable table;
  private final TopicFiles files;

  public CommitBoundary(ConnectorContext context, KafkaTable table, Uuid topicId) {
    this.table = table;
    files = new TopicFiles(context, table.getTopic(), topicId);
  }

  /**
   * Throws {@code SERVICE_UNAVAILABLE} if a commit stays visible in only some partitions, or a
   * transaction stays open for {@code transactionTimeout}.
   *
   * @param searchTimeout how long to try again while the result is not a transaction boundary
   */
  public StableOffsets resolveEndOffsets(Duration transactionTimeout, Duration searchTimeout) {
    return table.callAdmin(
        admin -> {
          Stopwatch stopwatch = Stopwatch.createStarted();
          StableOffsets offsets;
          do {
            offsets = table.runRequest(() -> readEndOffsets(admin, transactionTimeout));
          } while (!offsets.isTransactionBoundary()
              && stopwatch.elapsed().compareTo(searchTimeout) < 0);
          return offsets;
        });
  }

  private StableOffsets readEndOffsets(Admin admin, Duration transactionTimeout)
      throws ExecutionException, InterruptedException {
    // A hanging commit is also an open transaction. This error comes first, and names its job.
    var _ =
        awaitCommits(
            admin,
            OffsetSelector.selectLatest()
                .selectOffsets(admin, table.readLayout(admin).partitions()));
    StableOffsets stable = StableOffsets.awaitAcknowledgedRecords(table, admin, transactionTimeout);
    Map<TopicPartition, Long> offsets = new HashMap<>(stable.offsets());
    // A commit with a record before these offsets has been stored by now.
    Map<Integer, Long> commitEndOffsets = awaitCommits(admin, offsets);
    if (!commitEndOffsets.isEmpty()) {
      // A restored topic can end before a commit, and a commit can have used a new partition.
      OffsetSelector.selectHighWatermark()
          .resolveOffsets(table, admin, table.readLayout(admin).partitions())
          .forEach(
              (partition, highWatermark) ->
                  offsets.merge(
                      partition,
                      Math.min(
                          highWatermark, commitEndOffsets.getOrDefault(partition.partition(), 0L)),
                      Math::max));
    }
    return new StableOffsets(
        offsets, stable.isTransactionBoundary() && offsets.equals(stable.offsets()));
  }

  /**
   * Returns the offsets after all commits that are confirmed or start before {@code stableOffsets}.
   */
  private Map<Integer, Long> awaitCommits(Admin admin, Map<TopicPartition, Long> stableOffsets)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long probeNanos = startNanos;
    while (true) {
      boolean hasTimedOut = System.nanoTime() - startNanos > KafkaTable.REQUEST_TIMEOUT.toNanos();
      boolean probesRecords = System.nanoTime() - probeNanos > CONFIRMATION_TIMEOUT.toNanos();
      Map<Integer, Long> endOffsets = new HashMap<>();
      List<String> awaitedOwnerIds = new ArrayList<>();
      for (KafkaCommitOffsets stored : readCommitOffsets()) {
        boolean isVisible = hasPendingRecordBefore(stored, stableOffsets);
        if (isVisible && (!probesRecords || mayBePartial(admin, stored))) {
          awaitedOwnerIds.add(stored.getUnconfirmedOwnerIdsList().getLast());
        }
        (isVisible ? CommitOffsets.includePendingAttempts(stored).build() : stored)
            .getEndOffsetsMap()
            .forEach((index, offset) -> endOffsets.merge(index, offset, Math::max));
      }
      if (awaitedOwnerIds.isEmpty()) {
        return endOffsets;
      }
      if (hasTimedOut) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            "Cannot read %s: a commit of job %s has ended in only some partitions. Wait for the job, or resume it. To read the topic as it is, delete %s"
                .formatted(table, awaitedOwnerIds.getFirst(), files.getCommitOffsetsUri()));
      }
      if (probesRecords) {
        probeNanos = System.nanoTime();
      }
      Thread.sleep(POLL_DELAY_MILLIS);
    }
  }

  private boolean hasPendingRecordBefore(
      KafkaCommitOffsets stored, Map<TopicPartition, Long> offsets) {
    return stored.getPendingAttemptsList().stream()
        .flatMap(attempt -> attempt.getFirstRecordsList().stream())
        .anyMatch(
            record ->
                record.getOffset()
                    < offsets.getOrDefault(
                        new TopicPartition(table.getTopic(), record.getPartition()), 0L));
  }

  private boolean mayBePartial(Admin admin, KafkaCommitOffsets stored) {
    try {
      CommitEvidence evidence =
          new CommitEvidence(
              Lists.transform(
                  stored.getPendingAttemptsList(),
                  attempt -> new CommitIntents.Intent(CommitMarker.NONE, Optional.of(attempt))),
              files.listHangingTransactions(),
              new RecordProbe(table, admin, KafkaIntent.getDefaultInstance()),
              false);
      return !evidence.getCommittedPartitions().isEmpty() && !evidence.isComplete();
    } catch (KeelsonException e) {
      // An open transaction hides a record.
      if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        throw e;
      }
      return true;
    }
  }

  private List<KafkaCommitOffsets> readCommitOffsets() {
    return CommitOffsets.readOffsets(files.context().objectStore(), files.getCommitOffsetsUri());
  }
}
