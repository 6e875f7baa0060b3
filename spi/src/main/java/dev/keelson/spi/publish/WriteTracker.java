package dev.keelson.spi.publish;

/**
 * Tells the leader how far the publication of one {@link SinkCommit} got before it failed. A job
 * may end, or report that no table has changed, only if none of its writes is in doubt.
 */
public interface WriteTracker {
  /** Records nothing, and knows nothing about earlier attempts. */
  WriteTracker NONE =
      new WriteTracker() {
        @Override
        public void reportAbsent() {}

        @Override
        public void beginWrite() {}
      };

  /**
   * Reports that the table has never held the commit, and that no write that has been sent so far,
   * by this publisher or an earlier one, can still apply it. A marker that may have expired, or a
   * table that has not recorded this publisher's token, does not prove that.
   */
  void reportAbsent();

  /**
   * Must immediately precede each write that can make the commit visible, such as a {@code COMMIT}
   * or a rename. A failure before this call means that this attempt has not sent the commit. If
   * this throws, the leader has withdrawn the request, and the committer must not send the write.
   */
  void beginWrite();

  /** Reports that the last write that has begun has failed, and can no longer apply the commit. */
  default void reportFailedWrite() {}
}
