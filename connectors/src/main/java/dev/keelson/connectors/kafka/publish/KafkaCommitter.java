package dev.keelson.connectors.kafka.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.SinkOptions;
import dev.keelson.connectors.kafka.publish.CommitResolver.Progress;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.connectors.kafka.write.PartitionCountHint;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each commit's records and its marker in one Kafka transaction. No transaction stays open
 * between commits, and an expired one is sent again from the staged records.
 *
 * <p>The fencing token and the markers are committed offsets of consumer groups, which are
 * transactional and need no extra topic. A {@link TopicSession} makes reading and changing them
 * atomic, and {@link CommitResolver} finds what earlier attempts have applied.
 */
public final class KafkaCommitter implements SinkCommitter {
  /**
   * Keeps the jobs on one worker that write the same topic from aborting each other's transactions.
   */
  private static final Striped<Lock> TOPIC_LOCKS = Striped.lazyWeakLock(1024);

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaCommitter.class);

  /** The broker deletes an offset after {@code offsets.retention.minutes}, by default 7 days. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(10);

  private final ConnectorContext context;
  private final SinkOptions options;
  private final KafkaTable table;
  private final List<Field> keyColumns;
  private final boolean hasKeys;
  private final boolean hasPrimaryKey;
  private final FencingToken token;
  private final String epochGroup;
  private final String streamGroup;
  private final String verificationGroup;

  private @Nullable Admin admin;
  private @Nullable TopicSession session;

  /** Whether the topic's configuration has been verified in {@code session}. */
  private boolean isConfigurationVerified;

  /** The result of {@link KeyPartitionCount#pinCount} in {@code session}, or 0. */
  private int keyPartitionCount;

  /** Whether {@link KeyFieldCheck#storeFields} has run in {@code session}. */
  private boolean hasStoredKeyNames;

  private long nextRenewalNanos = System.nanoTime();
  private long nextSharingNanos = System.nanoTime();

  public KafkaCommitter(
      ConnectorContext context,
      KafkaTable table,
      List<Field> keyColumns,
      boolean hasPrimaryKey,
      SinkOptions options,
      FencingToken token) {
    this.options = options;
    this.context = context;
    this.keyColumns = keyColumns;
    hasKeys = !keyColumns.isEmpty();
    this.hasPrimaryKey = hasPrimaryKey;
    this.table = table;
    this.token = token;
    epochGroup = getGroupName("epoch-" + token.clusterId());
    streamGroup = getGroupName("stream");
    verificationGroup = getGroupName("verification");
  }

  @Override
  public void fenceTable() {
    runInSession(streamGroup, TopicSession::commitTransaction);
  }

  /**
   * A submission reserves no table, and a session would fence the publisher of another job. A batch
   * job leaves that part to the verification before its commit.
   */
  @Override
  public void verifySubmission(SinkCommit commit) {
    if (commit.isStream()) {
      verifyCommit(commit);
    } else {
      verifyWithoutSession(commit);
    }
  }

  private void verifyWithoutSession(SinkCommit commit) {
    verifyWritePermission();
    table.verifyTopicConfiguration(getAdmin(), hasKeys);
    Optional<CommitMarker> marker =
        getOwnership().checkOwner(commit, getOffsets().readOffset(getMarkerGroup(commit), false));
    commit.loadId().ifPresent(loadId -> checkLoadKey(loadId, commit.ownerId()));
    if (hasPrimaryKey) {
      boolean isResumed =
          commit.isStream() && marker.filter(last -> last.sequenceNumber() > 0).isPresent();
      TopicFiles files = locateFiles();
      createKeyFieldCheck(files)
          .checkFields(commit, isResumed, locateKeyPartitionCount(files)::scanRecentRecords);
    }
  }

  private KeyFieldCheck createKeyFieldCheck(TopicFiles files) {
    return new KeyFieldCheck(table, files, keyColumns);
  }

  /**
   * The group of a load key names the last job that has sent a commit with it. Only that job's own
   * marker is atomic with its records, and so shows whether it has committed.
   */
  private void checkLoadKey(String loadId, String ownerId) {
    String lastOwnerId = getOffsets().readOffset(getLoadGroup(loadId), false).metadata();
    FencingChecks.checkLoadKey(
        !lastOwnerId.isEmpty()
            && !lastOwnerId.equals(ownerId)
            && getOffsets().readOffset(getBatchGroup(lastOwnerId), false).offset() > 0,
        table.toString());
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    // A session aborts the transaction of another job, which a second stream job must not do.
    verifyWithoutSession(commit);
    String group = getMarkerGroup(commit);
    if (!commit.isStream() && Iterables.isEmpty(commit.pendingWrites()) && isTransactionOpen()) {
      return;
    }
    AtomicBoolean isPending = new AtomicBoolean();
    runInSession(
        group,
        current -> {
          CommitIntents intents = current.getFiles().locateIntents(commit);
          CommitMarker marker =
              resolveProgress(current, commit, intents, readMarker(current, commit)).marker();
          isPending.set(marker.checkPending(commit, table.toString()));
          // This transaction tests the timeout and the remaining permissions. It leaves the
          // stream's
          // group alone, because a job of another cluster may be claiming it.
          current.writeState(
              commit.isStream() ? verificationGroup : group,
              new OwnedMarker(marker, commit.ownerId()).encodeState());
          current.commitTransaction();
        });
    if (isPending.get()) {
      if (hasKeys) {
        // This can read the whole topic, so no transaction is open.
        pinKeyPartitionCount(requireNonNull(session));
      }
      new StagedRecords(context, table, 1, 0).readAllRecords(commit.pendingWrites(), (_, _) -> {});
    }
  }

  private void verifyWritePermission() {
    DescribeTopicsOptions options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    Set<AclOperation> operations =
        table
            .runRequest(
                () ->
                    Iterables.getOnlyElement(
                        getAdmin()
                            .describeTopics(List.of(table.getTopic()), options)
                            .allTopicNames()
                            .get()
                            .values()))
            .authorizedOperations();
    if (operations != null && !operations.contains(AclOperation.WRITE)) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED, table + " does not grant the WRITE permission to this client");
    }
  }

  private boolean isTransactionOpen() {
    return locateTransactions()
        .describeTransaction()
        .filter(transaction -> transaction.state() == TransactionState.ONGOING)
        .isPresent();
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    publishRecords(
        commit,
        (records, output) -> records.readAllRecords(commit.pendingWrites(), output::sendBatch));
  }

  @Override
  public void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishRecords(
        commit,
        (records, output) ->
            records.readAcceptedRecords(commit.pendingWrites(), output::sendBatch, handler));
  }

  private void publishRecords(
      SinkCommit commit, BiConsumer<StagedRecords, TransactionRecords> recordCopier) {
    runInSession(getMarkerGroup(commit), current -> applyCommit(current, commit, recordCopier));
  }

  private void applyCommit(
      TopicSession current,
      SinkCommit commit,
      BiConsumer<StagedRecords, TransactionRecords> recordCopier) {
    CommitIntents intents = current.getFiles().locateIntents(commit);
    if (commit.isStream() && intents.getHighestSequenceNumber() < commit.sequenceNumber()) {
      commit.writeTracker().reportAbsent();
    }
    Optional<CommitMarker> storedMarker = readMarker(current, commit);
    Progress progress = resolveProgress(current, commit, intents, storedMarker);
    boolean isApplied = progress.marker().isApplied(commit, table.toString());
    if (!isApplied
        && progress.committedPartitions().isEmpty()
        && (commit.isStream()
            || !createResolver(current, commit, intents, KafkaIntent.getDefaultInstance())
                .hasLostRecords())) {
      commit.writeTracker().reportAbsent();
    }
    if (!storedMarker.equals(Optional.of(progress.marker()))
        && progress.marker().sequenceNumber() <= commit.sequenceNumber()) {
      // If the transaction of the records fails after its intent, this marker shows it.
      restoreMarker(current, commit, progress.marker(), storedMarker.isEmpty());
    }
    if (isApplied) {
      if (intents.getHighestSequenceNumber() == commit.sequenceNumber()) {
        current.getCommitOffsets().confirmCommit(commit.ownerId());
      }
      return;
    }
    if (!isConfigurationVerified) {
      // Under a lowered size limit the producer only times out, which would look like an outage.
      table.verifyTopicConfiguration(getAdmin(), hasKeys);
      isConfigurationVerified = true;
    }
    commit
        .loadId()
        .ifPresent(
            loadId ->
                getOffsets()
                    .alterOffset(getLoadGroup(loadId), new OffsetAndMetadata(0, commit.ownerId())));
    if (hasPrimaryKey && !hasStoredKeyNames && !Iterables.isEmpty(commit.pendingWrites())) {
      createKeyFieldCheck(current.getFiles()).storeFields(commit);
      hasStoredKeyNames = true;
    }
    CommitMarker marker = CommitMarker.ofCommit(commit);
    int partitionCount =
        progress.committedPartitions().isEmpty()
            ? choosePartitionCount(current)
            : progress.partitionCount();
    TransactionRecords records =
        current.startRecords(partitionCount, progress.committedPartitions());
    recordCopier.accept(
        new StagedRecords(context, table, partitionCount, marker.digest()), records);
    KafkaIntent intent = current.prepareCommit(current.addProducer(records.flushRecords()));
    // A deposed leader reports committed records as lost. The offsets of the new records show that.
    if (intents.getHighestSequenceNumberWithRecords() >= commit.sequenceNumber()
        && !progress.equals(resolveProgress(current, commit, intents, storedMarker, intent))) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s: a broker reported a stale outcome of commit %d"
              .formatted(table, commit.sequenceNumber()));
    }
    if (!commit.isStream() && commit.sequenceNumber() > 1) {
      // The absence of the copy makes other sessions look for a hanging marker of this owner.
      current.getFiles().locateMarkerCopy(commit).deleteMarker();
    }
    // The marker follows the intent, so that the records of every hanging marker can be found.
    intents.writeIntent(marker, intent);
    current
        .getCommitOffsets()
        .addAttempt(commit.ownerId(), intent, !progress.committedPartitions().isEmpty());
    commit.writeTracker().beginWrite();
    OffsetAndMetadata state = new OwnedMarker(marker, commit.ownerId()).encodeState();
    current.commitRecords(intent, getMarkerGroup(commit), state);
    current.getCommitOffsets().confirmCommit(commit.ownerId());
    if (commit.isStream()) {
      nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    } else {
      current.getFiles().locateMarkerCopy(commit).writeMarker(state);
    }
  }

  private int choosePartitionCount(TopicSession current) {
    if (!hasKeys) {
      return current.checkTopic().partitions().size();
    }
    pinKeyPartitionCount(current);
    if (System.nanoTime() - nextSharingNanos >= 0) {
      locateKeyPartitionCount(current.getFiles()).shareCount();
      nextSharingNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    }
    return keyPartitionCount;
  }

  private void pinKeyPartitionCount(TopicSession current) {
    if (keyPartitionCount == 0) {
      keyPartitionCount =
          locateKeyPartitionCount(current.getFiles()).pinCount(current.checkTopic());
      new PartitionCountHint(context, table).writeCount(keyPartitionCount);
    }
  }

  private KeyPartitionCount locateKeyPartitionCount(TopicFiles files) {
    return new KeyPartitionCount(
        table, getAdmin(), files, getGroupName("keys"), keyColumns, options.keyPartitionCount());
  }

  /**
   * An outage postpones the renewal, so that an idle topic does not block the job's other sinks.
   */
  @Override
  public void renewMarker(SinkCommit lastCommit) {
    if (System.nanoTime() - nextRenewalNanos < 0) {
      return;
    }
    nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    try {
      runInSession(streamGroup, current -> rewriteMarker(current, lastCommit));
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        throw e;
      }
      LOGGER.warn(
          "Cannot renew the commit marker of job {}: {}", lastCommit.ownerId(), e.getMessage());
    }
  }

  private void rewriteMarker(TopicSession current, SinkCommit lastCommit) {
    if (hasKeys) {
      locateKeyPartitionCount(current.getFiles()).shareCount();
    }
    OffsetAndMetadata state = readState(current, lastCommit);
    if (!state.metadata().isEmpty()) {
      if (OwnedMarker.decodeState(state).orElseThrow().ownerId().equals(lastCommit.ownerId())) {
        current.writeState(getMarkerGroup(lastCommit), state);
      }
    } else if (lastCommit.sequenceNumber() > 0) {
      SinkCommit next =
          new SinkCommit(
              lastCommit.ownerId(),
              lastCommit.sequenceNumber() + 1,
              lastCommit.isStream(),
              List.of());
      CommitIntents intents = current.getFiles().locateIntents(next);
      if (intents.getHighestSequenceNumber() == lastCommit.sequenceNumber()) {
        CommitMarker marker = resolveProgress(current, next, intents, Optional.empty()).marker();
        if (marker.sequenceNumber() == lastCommit.sequenceNumber()) {
          restoreMarker(current, next, marker, true);
        }
      }
    }
    current.commitTransaction();
  }

  /** The records are in the job's directory, which the leader deletes. This saves the marker. */
  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    TopicFiles.deleteBatchFiles(context, table.getTopic(), jobId);
    try {
      TopicFiles files = locateFiles();
      OffsetAndMetadata marker = getOffsets().readOffset(streamGroup, true);
      if (marker.offset() > 0) {
        files.locateStreamMarkerCopy().writeMarker(marker);
      }
    } catch (KeelsonException e) {
      // The topic or its brokers may be gone for good, and the leader sweeps a job several times.
      LOGGER.warn("Cannot copy the commit marker of job {}: {}", jobId, e.getMessage());
    }
  }

  /**
   * A transaction that is left open blocks {@code read_committed} consumers, even if it cannot
   * commit.
   */
  @Override
  public void abortPendingWrites(boolean isCommitInDoubt) {
    if (isCommitInDoubt) {
      completePendingCommit(locateTransactions(), _ -> true);
    }
    fenceTable();
  }

  @Override
  public boolean probeCommit(SinkCommit commit) {
    abortPendingWrites(true);
    AtomicBoolean isApplied = new AtomicBoolean();
    runInSession(
        getMarkerGroup(commit),
        current -> {
          CommitIntents intents = current.getFiles().locateIntents(commit);
          isApplied.set(
              createResolver(current, commit, intents, KafkaIntent.getDefaultInstance())
                  .resolveOutcome(readMarker(current, commit)));
          if (isApplied.get() && intents.getHighestSequenceNumber() == commit.sequenceNumber()) {
            current.getCommitOffsets().confirmCommit(commit.ownerId());
          }
        });
    return isApplied.get();
  }

  @Override
  public SinkMarker readStreamMarker(SinkCommit commit) {
    return getOwnership()
        .checkOwner(commit, getOffsets().readOffset(getMarkerGroup(commit), true))
        .orElse(CommitMarker.NONE)
        .toSinkMarker();
  }

  private void completePendingCommit(
      HangingTransactions transactions, Predicate<String> matchesOwnerId) {
    new CommitOffsets(transactions.files(), token)
        .findLastAttempt(matchesOwnerId)
        .ifPresent(intent -> transactions.completeCommit(intent, List.of(streamGroup)));
  }

  @Override
  public void close() {
    closeSession();
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }

  private OffsetAndMetadata readState(TopicSession current, SinkCommit commit) {
    String group = getMarkerGroup(commit);
    return getOffsets()
        .findOffset(group, true)
        .orElseGet(
            () -> {
              if (commit.isStream()) {
                getOwnership().abortPendingClaim(current.getFiles());
              }
              return getOffsets().readOffset(group, true);
            });
  }

  private Optional<CommitMarker> readMarker(TopicSession current, SinkCommit commit) {
    return getOwnership().checkOwner(commit, readState(current, commit));
  }

  private Progress resolveProgress(
      TopicSession current,
      SinkCommit commit,
      CommitIntents intents,
      Optional<CommitMarker> marker) {
    return resolveProgress(current, commit, intents, marker, KafkaIntent.getDefaultInstance());
  }

  private Progress resolveProgress(
      TopicSession current,
      SinkCommit commit,
      CommitIntents intents,
      Optional<CommitMarker> marker,
      KafkaIntent openIntent) {
    return createResolver(current, commit, intents, openIntent).resolveProgress(marker);
  }

  private CommitResolver createResolver(
      TopicSession current, SinkCommit commit, CommitIntents intents, KafkaIntent openIntent) {
    return new CommitResolver(
        commit,
        getMarkerGroup(commit),
        intents,
        current.getFiles(),
        new RecordProbe(table, getAdmin(), openIntent),
        intents.getHighestSequenceNumber() == commit.sequenceNumber()
            && current.getCommitOffsets().isUnconfirmed(commit.ownerId()),
        options.lastAppliedCommit());
  }

  private void restoreMarker(
      TopicSession current, SinkCommit commit, CommitMarker marker, boolean isAbsent) {
    if (commit.isStream() && isAbsent) {
      getOwnership().claimTopic(commit, marker);
    } else {
      current.writeState(getMarkerGroup(commit), getOwnership().encodeMarker(commit, marker));
      current.commitTransaction();
    }
  }

  private void runInSession(String markerGroup, Consumer<TopicSession> body) {
    Lock lock = TOPIC_LOCKS.get(table.getTopic() + token);
    lock.lock();
    try {
      boolean reusesSession = session != null;
      try {
        attemptInSession(markerGroup, body);
      } catch (KeelsonException e) {
        // Another job may have opened its session since the last transaction.
        if (!reusesSession || e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
          throw e;
        }
        attemptInSession(markerGroup, body);
      }
    } finally {
      lock.unlock();
    }
  }

  private void attemptInSession(String markerGroup, Consumer<TopicSession> body) {
    try {
      table.runRequest(
          () -> {
            TopicSession current = session;
            if (current == null) {
              current = openSession(markerGroup);
              session = current;
            } else {
              current.checkTopic();
            }
            current.checkToken(true);
            body.accept(current);
            return current;
          });
    } catch (KeelsonException e) {
      if (session != null && e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        session.abortTransaction(e);
      }
      // The next session completes or aborts what this one left open. It gets a new admin client,
      // because this one may use a fenced broker.
      close();
      throw e;
    }
  }

  private TopicSession openSession(String markerGroup) {
    HangingTransactions transactions = locateTransactions();
    // The session would abort hanging records, which a resolved job does not send again.
    completePendingCommit(
        transactions,
        ownerId ->
            context.objectStore().getMetadata(context.getResolutionUri(ownerId)).isPresent());
    Set<String> groups =
        new HashSet<>(List.of(epochGroup, streamGroup, verificationGroup, markerGroup));
    transactions.files().listUnconfirmedBatchOwners().forEach(id -> groups.add(getBatchGroup(id)));
    return TopicSession.openSession(transactions, token, groups);
  }

  /** Throws if the topic does not exist. A producer could create it instead. */
  private TopicFiles locateFiles() {
    return new TopicFiles(context, table.getTopic(), table.readLayout(getAdmin()).topicId());
  }

  private HangingTransactions locateTransactions() {
    return new HangingTransactions(table, getAdmin(), locateFiles(), epochGroup);
  }

  private StreamOwnership getOwnership() {
    return new StreamOwnership(table, getAdmin(), streamGroup, token.clusterId());
  }

  private GroupOffsets getOffsets() {
    return new GroupOffsets(table, getAdmin());
  }

  private String getMarkerGroup(SinkCommit commit) {
    return commit.isStream() ? streamGroup : getBatchGroup(commit.ownerId());
  }

  private String getBatchGroup(String ownerId) {
    return getGroupName("batch-" + ownerId);
  }

  private String getLoadGroup(String loadId) {
    return getGroupName("load-" + loadId);
  }

  private String getGroupName(String suffix) {
    return "keelson-v1-%s-%s".formatted(table.getTopic(), suffix);
  }

  private Admin getAdmin() {
    if (admin == null) {
      admin = table.createAdmin();
    }
    return admin;
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
    isConfigurationVerified = false;
    hasStoredKeyNames = false;
    keyPartitionCount = 0;
  }
}
