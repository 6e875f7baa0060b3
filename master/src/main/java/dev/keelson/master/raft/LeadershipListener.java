package dev.keelson.master.raft;

/** Learns when this member leads. One thread calls it; gains and losses alternate. */
public interface LeadershipListener {
  /** Every record of an earlier epoch that will ever be applied has been applied. */
  void handleLeadershipGained(LeaderLog log);

  void handleLeadershipLost();

  /** The member has stopped for good, for example on a disk error or after its removal. */
  void handleLogFailure(Throwable cause);
}
