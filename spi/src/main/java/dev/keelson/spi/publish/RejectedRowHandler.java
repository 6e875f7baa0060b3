package dev.keelson.spi.publish;

import java.util.List;

/** Makes the rows that a commit omits durable before the commit becomes visible. */
@FunctionalInterface
public interface RejectedRowHandler {
  /**
   * Records all the rows that the commit omits, replacing those of an earlier call. A committer
   * calls it after it has checked its token and just before the write that applies the commit, also
   * if {@code rows} is empty. It does not apply the commit if this throws, and does not call this
   * for a commit that the table holds already.
   */
  void recordRejectedRows(List<RejectedRow> rows);

  /**
   * If false, {@link #recordRejectedRows} throws for any row, so a committer may fail at the first.
   */
  default boolean allowsRejectedRows() {
    return true;
  }
}
