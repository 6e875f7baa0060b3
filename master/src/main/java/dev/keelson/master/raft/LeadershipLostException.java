package dev.keelson.master.raft;

/**
 * The epoch ended before a record was known to be committed. A later leader may still commit it.
 */
public final class LeadershipLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LeadershipLostException(long epoch) {
    super("the leader of epoch %d has lost its quorum or has been replaced".formatted(epoch));
  }
}
