package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.protocol.plan.TimeBound;

/**
 * Deletes the long lists whose rows have all expired. A merge cannot, because it sees a list's head
 * and its chunks separately.
 */
final class ListSweeper {
  private static final long SCAN_BYTES_PER_SWEEP = 256 << 10;

  /** Each deleted byte allows scanning this many more, so that deletions keep up with any input. */
  private static final int SCAN_BYTES_PER_DELETED_BYTE = 2;

  private final StoredInput lists;
  private final TimeBound expiry;
  private final OperatorContext context;
  private int nextKeyGroup;
  private long budgetBytes;

  ListSweeper(StoredInput lists, TimeBound expiry, OperatorContext context) {
    this.lists = lists;
    this.expiry = expiry;
    this.context = context;
    this.nextKeyGroup = lists.getStore().getKeyGroups().start();
  }

  /** Scans the next few key groups. */
  void sweepLists(long effectiveWatermarkMicros) {
    KeyGroupRange keyGroups = lists.getStore().getKeyGroups();
    budgetBytes = Math.min(budgetBytes, 0) + SCAN_BYTES_PER_SWEEP;
    long bytesPerKeyGroup =
        lists.getStore().getRunBytes() / (keyGroups.end() - keyGroups.start()) + 1;
    while (budgetBytes > 0 && nextKeyGroup < keyGroups.end()) {
      KeyGroupRange range =
          new KeyGroupRange(
              nextKeyGroup,
              (int)
                  Math.min(
                      keyGroups.end(), nextKeyGroup + Math.ceilDiv(budgetBytes, bytesPerKeyGroup)));
      long scannedBytes =
          lists.scanChunkedKeys(range, key -> deleteIfExpired(key, effectiveWatermarkMicros));
      budgetBytes -= Math.max(scannedBytes, bytesPerKeyGroup * (range.end() - range.start()));
      nextKeyGroup = range.end();
    }
    if (nextKeyGroup == keyGroups.end()) {
      nextKeyGroup = keyGroups.start();
    }
  }

  private void deleteIfExpired(StoredInput.KeySet key, long effectiveWatermarkMicros) {
    try (SpillScope scope = new SpillScope(context)) {
      StoredInput.Selection list = lists.selectLists(key, scope);
      ListSummary summary = new ListSummary();
      list.readRows().emitRows(summary);
      if (summary.expiryMicros <= effectiveWatermarkMicros) {
        list.replaceRows(RowSource.EMPTY);
        budgetBytes += SCAN_BYTES_PER_DELETED_BYTE * summary.byteCount;
      }
    }
  }

  private final class ListSummary implements BatchConsumer {
    long expiryMicros = Long.MIN_VALUE;
    long byteCount;

    @Override
    public void addBatch(RowBatch rows) {
      byteCount += BatchSizes.computeCopyBytes(rows);
      LongColumn times = rows.getLongColumn(expiry.getColumnIndex());
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        expiryMicros =
            Math.max(
                expiryMicros, OperatorState.computeExpiryMicros(expiry, times.getLong(rowIndex)));
      }
    }
  }
}
