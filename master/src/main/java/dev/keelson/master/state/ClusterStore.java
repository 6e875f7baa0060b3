package dev.keelson.master.state;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.log.EpochProgress;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.MasterReplacement;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.transport.ProtocolVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The cluster's leaders, added masters and storage identity. Thread-safe. */
public final class ClusterStore implements StateComponent {
  private static final int MAX_EPOCH_COUNT = 10_000;

  private final Map<String, String> addedMasterAddresses = new LinkedHashMap<>();
  // Read for every heartbeat, so it needs no lock.
  private volatile List<String> addedMasterAddressList = List.of();
  private LeaderDescriptor leader = LeaderDescriptor.getDefaultInstance();
  private volatile StorageIdentity storage = StorageIdentity.getDefaultInstance();
  private final Deque<EpochProgress> epochs = new ArrayDeque<>();
  private volatile int protocolVersion = ProtocolVersion.INITIAL;

  /** Returns the protocol version of the latest release that has led the cluster. */
  public int getProtocolVersion() {
    return protocolVersion;
  }

  /** Returns the last leader that has announced itself. */
  public synchronized LeaderDescriptor getLeader() {
    return leader;
  }

  /** Needs no lock, because each heartbeat reads it. */
  public StorageIdentity getStorage() {
    return storage;
  }

  /** Returns the most recent epochs, oldest first. */
  public synchronized List<EpochProgress> listEpochs() {
    return List.copyOf(epochs);
  }

  /** Returns the node addresses of the masters that joined the group by a replacement. */
  public List<String> listAddedMasterAddresses() {
    return addedMasterAddressList;
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    switch (record.getKindCase()) {
      case SUBMISSION, COMMIT_DECISION -> countDecision();
      case MASTER_REPLACEMENT -> replaceMaster(record.getMasterReplacement());
      case PROTOCOL_VERSION -> activateVersion(record.getProtocolVersion());
      case STORAGE -> updateStorage(record.getStorage());
      case LEADER -> {
        leader = record.getLeader();
        addEpoch(leader);
      }
      default -> {}
    }
  }

  private void activateVersion(int version) {
    if (version > ProtocolVersion.CURRENT) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "the cluster has activated protocol version %d; this release supports %d. A cluster cannot return to an earlier release; install the later one on this node"
              .formatted(version, ProtocolVersion.CURRENT));
    }
    protocolVersion = Math.max(protocolVersion, version);
  }

  private void countDecision() {
    if (!epochs.isEmpty()) {
      EpochProgress epoch = epochs.removeLast();
      epochs.add(epoch.toBuilder().setDecisionCount(epoch.getDecisionCount() + 1).build());
    }
  }

  private void updateStorage(StorageIdentity next) {
    if (storage.getStorageId().isEmpty() || storage.getStorageId().equals(next.getStorageId())) {
      storage = next;
    }
  }

  private void addEpoch(LeaderDescriptor descriptor) {
    if (descriptor.getEpochId().isEmpty()) {
      return;
    }
    if (epochs.size() == MAX_EPOCH_COUNT) {
      epochs.removeFirst();
    }
    epochs.add(
        EpochProgress.newBuilder()
            .setEpoch(descriptor.getEpoch())
            .setEpochId(descriptor.getEpochId())
            .build());
  }

  private void replaceMaster(MasterReplacement replacement) {
    addedMasterAddresses.remove(replacement.getOldNodeId());
    addedMasterAddresses.put(replacement.getNewNodeId(), replacement.getNewAddress());
    addedMasterAddressList = List.copyOf(addedMasterAddresses.values());
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot
        .setLeader(leader)
        .setStorage(storage)
        .setProtocolVersion(protocolVersion)
        .addAllEpochs(epochs)
        .putAllAddedMasterAddresses(addedMasterAddresses);
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    addedMasterAddresses.clear();
    addedMasterAddresses.putAll(snapshot.getAddedMasterAddressesMap());
    addedMasterAddressList = List.copyOf(addedMasterAddresses.values());
    activateVersion(snapshot.getProtocolVersion());
    leader = snapshot.getLeader();
    storage = snapshot.getStorage();
    epochs.clear();
    epochs.addAll(snapshot.getEpochsList());
  }
}
