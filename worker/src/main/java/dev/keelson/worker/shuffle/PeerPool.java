package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.WorkerState;
import dev.keelson.worker.runtime.WorkerServices;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections to other workers, and what is known about their health. For the event loop. */
final class PeerPool {
  /** Timeouts are counted in ticks, so that a pause of this process is not blamed on its peers. */
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int RECONNECT_FACTOR = 3;
  private static final int IDLE_PEER_CHECK_TICKS = 50;

  /** A handshake costs about a millisecond on each side. */
  private static final int CONNECTIONS_PER_TICK = 16;

  private static final int MAX_ACTIVE_TRANSFER_COUNT = 32;

  /** A peer that is silent for this fraction of its timeout is no longer an active transfer. */
  private static final int INACTIVE_TIMEOUT_DIVISOR = 5;

  private static final int MIN_PAYLOAD_BYTES = 16 << 10;
  private static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private final WorkerServices services;
  private final long totalPayloadBytes;
  private final Peer.Listener listener;
  private final Map<String, Peer> peers = new HashMap<>();
  // The peers that have been asked and are not yet seen idle.
  private final Set<Peer> askedPeers = new LinkedHashSet<>();
  private final Set<Peer> peersWithRequests = new LinkedHashSet<>();
  private final Set<Peer> urgentPeers = new LinkedHashSet<>();
  // The relays that have timed out, until a connection to them is established again.
  private final Set<String> silentRelayIds = new HashSet<>();
  private final TransferWindow<Peer> window = new TransferWindow<>(MAX_ACTIVE_TRANSFER_COUNT);
  private final Deque<String> workersToConnect = new ArrayDeque<>();
  private long tickCount;
  private long requestCount;

  /** Creates a pool whose peers together hold about {@code totalPayloadBytes} of partial frames. */
  PeerPool(WorkerServices services, long totalPayloadBytes, Peer.Listener listener) {
    this.totalPayloadBytes = totalPayloadBytes;
    this.services = services;
    this.listener = listener;
  }

  /** Returns a connected or connecting peer, or null for a lost worker. */
  @Nullable Peer getPeer(String workerId) {
    DirectoryUpdate.Entry entry = services.workers().findEntry(workerId);
    if (entry == null) {
      return null;
    }
    Peer peer = peers.get(workerId);
    if (peer == null || peer.hasFailed()) {
      peer = new Peer(entry.getWorker(), services.eventLoop(), listener);
      peers.put(workerId, peer);
      peer.connect(services.dataTransport());
    }
    return peer;
  }

  /** Connects to all ALIVE workers over the next ticks, in an order that spreads the load. */
  void connectToAll() {
    List<String> workerIds = new ArrayList<>(services.workers().listAliveWorkers());
    workerIds.removeIf(peers::containsKey);
    workerIds.remove(services.workerId());
    Collections.shuffle(workerIds);
    workersToConnect.clear();
    workersToConnect.addAll(workerIds);
  }

  /** Returns whether an answer from {@code peer} is still worth waiting for. */
  boolean isResponsive(Peer peer) {
    return isResponsive(peer, 1);
  }

  boolean isResponsive(Peer peer, int timeoutFactor) {
    return services.workers().servesOutputs(peer.getWorker().getWorkerId())
        && peer.getSilentTickCount() < timeoutFactor * computeUnresponsiveTicks();
  }

  /**
   * Records a relay whose read was cancelled without an answer. A new connection tests its path.
   */
  void recordSilentRelay(Peer peer) {
    String workerId = peer.getWorker().getWorkerId();
    silentRelayIds.add(workerId);
    if (!peer.hasPendingReads()) {
      peer.failPeer("it does not relay a broadcast");
      getPeer(workerId);
    }
  }

  boolean isUsableRelay(String workerId) {
    if (silentRelayIds.contains(workerId)
        && getPeer(workerId) instanceof Peer peer
        && peer.isConnected()) {
      silentRelayIds.remove(workerId);
    }
    return !silentRelayIds.contains(workerId);
  }

  long getRequestCount() {
    return requestCount;
  }

  private long computeUnresponsiveTicks() {
    return services.workers().getPeerTimeout().toMillis() / TICK_INTERVAL.toMillis();
  }

  /**
   * Returns whether the last connection to {@code workerId} failed, or the worker serves no
   * outputs.
   */
  boolean isUnreachable(String workerId) {
    Peer peer = peers.get(workerId);
    return !services.workers().servesOutputs(workerId) || (peer != null && peer.hasFailed());
  }

  /** Sends the request of {@code peer} after the current event, with all that the event adds. */
  void scheduleRequest(Peer peer) {
    if (peersWithRequests.isEmpty()) {
      services.eventLoop().execute(this::sendRequests);
    }
    peersWithRequests.add(peer);
  }

  /** As {@link #scheduleRequest}, but the request does not wait for other transfers to end. */
  void scheduleUrgentRequest(Peer peer) {
    urgentPeers.add(peer);
    scheduleRequest(peer);
  }

  private void sendRequests() {
    urgentPeers.forEach(this::sendRequest);
    peersWithRequests.removeAll(urgentPeers);
    urgentPeers.clear();
    window.addSources(peersWithRequests).forEach(this::sendRequest);
    peersWithRequests.clear();
    advanceTransfers();
  }

  /** Sends waiting requests in place of the transfers that have ended. */
  void advanceTransfers() {
    window.advanceWindow(this::isSending).forEach(this::sendRequest);
  }

  private boolean isSending(Peer peer) {
    return peer.hasPendingReads()
        && peer.getSilentTickCount() < computeUnresponsiveTicks() / INACTIVE_TIMEOUT_DIVISOR
        && services.workers().servesOutputs(peer.getWorker().getWorkerId());
  }

  private void sendRequest(Peer peer) {
    askedPeers.add(peer);
    requestCount++;
    int senderCount = Math.min(peers.size(), 2 * MAX_ACTIVE_TRANSFER_COUNT);
    peer.sendRequest(
        Math.clamp(totalPayloadBytes / senderCount, MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES));
  }

  /**
   * Replaces connections to restarted or lost workers, and those that a broken path has stalled.
   */
  void handleTick() {
    for (int count = 0; count < CONNECTIONS_PER_TICK && !workersToConnect.isEmpty(); count++) {
      getPeer(workersToConnect.removeFirst());
    }
    boolean includesIdlePeers = ++tickCount % IDLE_PEER_CHECK_TICKS == 0;
    askedPeers.removeIf(
        peer -> peer.hasFailed() || (!peer.hasPendingReads() && peer.getSilentTickCount() == 0));
    for (Peer peer : List.copyOf(includesIdlePeers ? peers.values() : askedPeers)) {
      String workerId = peer.getWorker().getWorkerId();
      DirectoryUpdate.Entry entry = services.workers().findEntry(workerId);
      if (entry == null) {
        peers.remove(workerId, peer);
        silentRelayIds.remove(workerId);
        peer.failPeer("the worker was lost");
        continue;
      }
      if (peer.hasFailed()) {
        continue;
      }
      if (!window.isWaiting(peer) || peer.getSilentTickCount() > 0) {
        peer.handleTick();
        if (peer.getSilentTickCount() > 0
            && peer.hasDirectReads()
            && services.workers().servesOutputs(workerId)) {
          services.workers().getFetchDelays().addDelay(workerId, TICK_INTERVAL);
        }
      }
      if (entry.getWorker().getIncarnation() != peer.getWorker().getIncarnation()) {
        peer.failPeer("the worker has restarted");
      } else if (entry.getState() == WorkerState.ALIVE
          && peer.getSilentTickCount() > RECONNECT_FACTOR * computeUnresponsiveTicks()) {
        peer.failPeer("the connection is silent");
      }
    }
    advanceTransfers();
  }
}
