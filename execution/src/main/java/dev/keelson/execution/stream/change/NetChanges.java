package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.state.RowsByKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of each key that no opposite change has cancelled. It hashes only the key, and
 * compares whole rows only within a key.
 */
final class NetChanges {
  private static final int NO_CHANGE = 0;

  private final int[] keyColumns;
  private final GroupTable keys;
  private final List<RowBatch> batches = new ArrayList<>();
  private long batchBytes;

  /** By key, its latest change. The changes are numbered from 1, in the order of the batches. */
  private int[] latestChanges = {};

  // By change. A cancelled change has the weight 0, and is in no key's list.
  private int[] previousChanges = {};
  private long[] references = {};
  private byte[] weights = {};

  private int changeCount;
  private int liveChangeCount;
  private int maxListLength;

  NetChanges(List<DataType> types, int[] keyColumns) {
    this.keyColumns = keyColumns;
    keys = new GroupTable(ColumnIndexes.selectTypes(types, keyColumns));
  }

  int getChangeCount() {
    return changeCount;
  }

  int getKeyCount() {
    return keys.getGroupCount();
  }

  int getLiveChangeCount() {
    return liveChangeCount;
  }

  /** Returns the most changes of one key that a new change was checked against. */
  int getMaxListLength() {
    return maxListLength;
  }

  long getRetainedBytes() {
    return batchBytes
        + keys.getRetainedBytes()
        + (long) Integer.BYTES * latestChanges.length
        + (Integer.BYTES + Long.BYTES + 1L) * weights.length;
  }

  /** Adds rows that end with their weights. */
  void addChanges(RowBatch changes) {
    RowBatch rows = Changes.removeWeights(changes);
    if (rows.getRetainedBytes() > 2 * BatchSizes.computeCopyBytes(rows)) {
      rows = RowBatches.compact(rows);
    }
    batches.add(rows);
    batchBytes += rows.getRetainedBytes();
    int[] keyIndexes = new int[rows.getRowCount()];
    keys.findOrAddGroups(rows.selectColumns(keyColumns), keyIndexes);
    latestChanges = ArrayGrowth.ensureLength(latestChanges, keys.getGroupCount());
    long length = changeCount + keyIndexes.length + 1L;
    previousChanges = ArrayGrowth.ensureLength(previousChanges, length);
    references = ArrayGrowth.ensureLength(references, length);
    weights = ArrayGrowth.ensureLength(weights, length);
    long[] rowWeights = Changes.getWeights(changes);
    for (int row = 0; row < keyIndexes.length; row++) {
      int key = keyIndexes[row];
      changeCount++;
      if (latestChanges[key] == NO_CHANGE || !tryCancelChange(key, rows, row, -rowWeights[row])) {
        references[changeCount] = RowsByKey.createReference(batches.size() - 1, row);
        weights[changeCount] = (byte) rowWeights[row];
        previousChanges[changeCount] = latestChanges[key];
        latestChanges[key] = changeCount;
        liveChangeCount++;
      }
    }
  }

  /** Removes a change of {@code key} that has {@code weight} and the given row, if there is one. */
  private boolean tryCancelChange(int key, RowBatch rows, int row, long weight) {
    int laterChange = NO_CHANGE;
    int listLength = 0;
    for (int change = latestChanges[key]; change != NO_CHANGE; change = previousChanges[change]) {
      maxListLength = Math.max(maxListLength, ++listLength);
      RowBatch batch = batches.get(RowsByKey.getPartIndex(references[change]));
      if (weights[change] == weight
          && Changes.areRowsEqual(batch, RowsByKey.getRowIndex(references[change]), rows, row)) {
        if (laterChange == NO_CHANGE) {
          latestChanges[key] = previousChanges[change];
        } else {
          previousChanges[laterChange] = previousChanges[change];
        }
        weights[change] = 0;
        liveChangeCount--;
        return true;
      }
      laterChange = change;
    }
    return false;
  }

  /** Emits the changes that remain, with their weights. */
  void emitChanges(BatchConsumer output) {
    emitRows(Changes.INSERTION, Changes.DELETION, output);
  }

  /**
   * Emits one row per key, followed by a deletion flag: its insertion, or else its deletion. No
   * other call may follow.
   */
  void emitUpserts(BatchConsumer output) {
    for (int key = 0; key < keys.getGroupCount(); key++) {
      int chosenChange = latestChanges[key];
      for (int change = previousChanges[chosenChange];
          change != NO_CHANGE;
          change = previousChanges[change]) {
        boolean isPreferred = weights[change] > weights[chosenChange];
        weights[isPreferred ? chosenChange : change] = 0;
        chosenChange = isPreferred ? change : chosenChange;
      }
    }
    emitRows(0, 1, output);
  }

  private void emitRows(long insertionValue, long deletionValue, BatchConsumer output) {
    int firstChange = 1;
    for (RowBatch batch : batches) {
      RowBatches.emitInPieces(
          selectLiveRows(batch, firstChange, insertionValue, deletionValue), output);
      firstChange += batch.getRowCount();
    }
  }

  private RowBatch selectLiveRows(
      RowBatch batch, int firstChange, long insertionValue, long deletionValue) {
    int[] rowIndexes = new int[batch.getRowCount()];
    long[] values = new long[rowIndexes.length];
    int count = 0;
    for (int row = 0; row < rowIndexes.length; row++) {
      int weight = weights[firstChange + row];
      rowIndexes[count] = row;
      values[count] = weight < 0 ? deletionValue : insertionValue;
      count += weight & 1;
    }
    RowBatch rows = count == rowIndexes.length ? batch : batch.gather(rowIndexes, 0, count);
    return RowBatches.appendColumns(rows, new LongColumn(count, values, null));
  }
}
