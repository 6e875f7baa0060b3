package dev.keelson.execution.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.Operator;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.BitSet;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * A checksum of a bounded relation that is joined with changing rows. A deletion takes back what
 * its insertion added only while that relation has the same rows.
 */
final class TableChecksum implements Operator {
  private final Set<String> tableNames = new TreeSet<>();
  private long checksum;

  /** Creates the checksum of the output of node {@code nodeIndex}. */
  TableChecksum(Fragment fragment, int nodeIndex) {
    BitSet ancestors = new BitSet();
    for (int index = nodeIndex; index >= 0; index = ancestors.previousSetBit(index - 1)) {
      PlanNode node = fragment.getNodes(index);
      node.getInputNodesList().forEach(ancestors::set);
      if (node.hasScan()) {
        tableNames.add(node.getScan().getTable().getName());
      }
    }
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    long[] hashes = new long[batch.getRowCount()];
    RowHasher.hashRows(batch, GroupTable.createSequence(0, batch.getColumnCount()), hashes);
    checksum += LongStream.of(hashes).sum() + hashes.length;
  }

  long getChecksum() {
    return checksum;
  }

  /** Throws if a reloaded table has changed. Checkpoints of earlier releases have no checksums. */
  void verifyChecksum(StreamSettings settings, StreamCheckpoint checkpoint) {
    if (!Collections.disjoint(tableNames, settings.getVerifiedTableNamesList())
        && checkpoint.getTableChecksumsCount() > 0
        && !checkpoint.getTableChecksumsList().contains(checksum)) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "The job reads other rows from the tables %s than its predecessor, so an update would not take back what was added. Restore the rows, and resume the job with 'stream.resume.reload-tables' = 'unchanged'"
              .formatted(tableNames));
    }
  }
}
