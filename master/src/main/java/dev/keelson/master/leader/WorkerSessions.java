package dev.keelson.master.leader;

import dev.keelson.master.membership.Member;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.transport.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control connection of each worker's latest registration. Only the event loop accesses it.
 *
 * <p>Invariant: a worker gets a directory change before any later message, which may refer to it.
 * Otherwise changes are batched, so that N registrations do not cost N x N messages.
 */
final class WorkerSessions {
  private static final long DIRECTORY_INTERVAL_MILLIS = 50;

  /** One registration. */
  static final class Session {
    final int workerIndex;
    final Connection connection;
    private int sentChangeCount;

    private Session(int workerIndex, Connection connection, int sentChangeCount) {
      this.workerIndex = workerIndex;
      this.connection = connection;
      this.sentChangeCount = sentChangeCount;
    }
  }

  private final long epoch;
  private final Map<String, Session> sessionsByWorkerId = new HashMap<>();
  private final Map<Integer, Session> sessionsByIndex = new HashMap<>();
  private final List<DirectoryUpdate.Entry> directoryChanges = new ArrayList<>();
  private long nextBroadcastMillis;

  WorkerSessions(long epoch) {
    this.epoch = epoch;
  }

  /** Replaces the worker's session, and sends it {@code members}, the whole directory. */
  void openSession(Member member, Connection connection, List<Member> members) {
    closeSession(member.getWorkerId());
    Session session = new Session(member.index(), connection, directoryChanges.size());
    sessionsByWorkerId.put(member.getWorkerId(), session);
    sessionsByIndex.put(member.index(), session);
    sendDirectory(session, members.stream().map(Member::toDirectoryEntry).toList());
  }

  void closeSession(String workerId) {
    Session session = sessionsByWorkerId.remove(workerId);
    if (session != null) {
      sessionsByIndex.remove(session.workerIndex);
      session.connection.close();
    }
  }

  boolean hasSession(String workerId) {
    return sessionsByWorkerId.containsKey(workerId);
  }

  /** Returns the session on {@code connection}, unless a later registration has replaced it. */
  @Nullable Session findSession(Connection connection) {
    Session session = sessionsByWorkerId.get(connection.getPeerId());
    return session != null && session.connection.equals(connection) ? session : null;
  }

  void addDirectoryChange(Member member) {
    directoryChanges.add(member.toDirectoryEntry());
  }

  /** Sends {@code message} if the worker has a session. */
  void sendMessage(int workerIndex, MasterMessage.Builder message) {
    sendMessage(sessionsByIndex.get(workerIndex), message);
  }

  void sendMessage(String workerId, MasterMessage.Builder message) {
    sendMessage(sessionsByWorkerId.get(workerId), message);
  }

  private void sendMessage(@Nullable Session session, MasterMessage.Builder message) {
    if (session != null) {
      sendDirectoryChanges(session);
      session.connection.send(message.setEpoch(epoch).build());
    }
  }

  void broadcastMessage(MasterMessage.Builder message) {
    sessionsByIndex.values().forEach(session -> sendMessage(session, message));
  }

  void broadcastDirectoryChanges(long nowMillis) {
    if (directoryChanges.isEmpty() || nowMillis < nextBroadcastMillis) {
      return;
    }
    nextBroadcastMillis = nowMillis + DIRECTORY_INTERVAL_MILLIS;
    for (Session session : sessionsByIndex.values()) {
      sendDirectoryChanges(session);
      session.sentChangeCount = 0;
    }
    directoryChanges.clear();
  }

  private void sendDirectoryChanges(Session session) {
    if (session.sentChangeCount < directoryChanges.size()) {
      sendDirectory(
          session, directoryChanges.subList(session.sentChangeCount, directoryChanges.size()));
      session.sentChangeCount = directoryChanges.size();
    }
  }

  private void sendDirectory(Session session, List<DirectoryUpdate.Entry> entries) {
    session.connection.send(
        MasterMessage.newBuilder()
            .setEpoch(epoch)
            .setDirectoryUpdate(DirectoryUpdate.newBuilder().addAllEntries(entries))
            .build());
  }
}
