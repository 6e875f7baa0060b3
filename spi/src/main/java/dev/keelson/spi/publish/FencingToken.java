package dev.keelson.spi.publish;

import java.time.Instant;

/**
 * Identifies a publisher to a table. Tokens with one cluster id are ordered by epoch and then by
 * attempt. A table records the highest token that it has seen, and rejects lower ones atomically
 * with each write. The publishers of different jobs may have equal tokens.
 *
 * @param epoch the epoch of the leader that started the publisher
 * @param attempt increases, from 0 in each epoch, whenever the leader replaces a publisher. A table
 *     that records an epoch without an attempt has seen attempt 0.
 */
public record FencingToken(String clusterId, long epoch, long attempt) {
  /** The attempt of a token with which another cluster has taken over a table. */
  public static final long TAKEOVER_ATTEMPT = 999_999_999;

  /**
   * Returns a token above all those of {@code clusterId}. A cluster's epoch reaches the Unix time
   * only when its operator declares its masters as restored.
   */
  public static FencingToken createTakeoverToken(String clusterId, Instant now) {
    return new FencingToken(clusterId, now.getEpochSecond(), TAKEOVER_ATTEMPT);
  }

  /** Creates the first token of {@code epoch}. */
  public FencingToken(String clusterId, long epoch) {
    this(clusterId, epoch, 0);
  }

  /** Returns whether a table that has seen the given epoch and attempt rejects this token. */
  public boolean isBefore(long tableEpoch, long tableAttempt) {
    return epoch < tableEpoch || (epoch == tableEpoch && attempt < tableAttempt);
  }

  /** Returns whether a table that has seen the given epoch and attempt must record this token. */
  public boolean isAfter(long tableEpoch, long tableAttempt) {
    return epoch > tableEpoch || (epoch == tableEpoch && attempt > tableAttempt);
  }
}
