package dev.keelson.spi.publish;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Changes one table on behalf of one leader. One thread at a time calls it. Each write checks the
 * leader's epoch atomically, and throws {@code STALE_EPOCH} if the table has seen a later one.
 */
public interface SinkCommitter extends AutoCloseable {
  /** Makes the table reject earlier epochs. Never creates the table. */
  void fenceTable();

  /**
   * Throws if {@code commit} could not be published: unreachable server, missing file, other
   * schema, no write access, or another stream owner. Changes nothing that a reader sees. The
   * leader calls it at submission, without pending writes, and before it decides a batch commit.
   */
  void verifyCommit(SinkCommit commit);

  /**
   * Applies {@code commit} exactly once; repeating the call is harmless. Returning means applied.
   * {@code SERVICE_UNAVAILABLE} means that the outcome is unknown. Any other error means rejected,
   * such as {@code SINK_CONFLICT} when the table does not hold the commit's predecessor.
   */
  void publishCommit(SinkCommit commit);

  /**
   * Keeps the table's record of {@code lastCommit} from expiring. The leader calls it for each
   * checkpoint that has nothing for this table; {@code lastCommit} has no pending writes.
   */
  default void renewMarker(SinkCommit lastCommit) {}

  /**
   * Deletes what the writers of an ended job staged, except what has been or is to be published.
   */
  void deleteStagedData(String jobId, List<ByteString> decidedWrites);

  @Override
  void close();
}
