package dev.keelson.planner;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowPacker;
import dev.keelson.columnar.RowScatterer;
import dev.keelson.execution.Operator;
import java.util.List;

/** Encodes rows as the blocks of an exchange and decodes them, as two workers would. */
final class BlockRoundTrip {
  private final RowScatterer scatterer;
  private final PackedBlockEncoder encoder = new PackedBlockEncoder();

  BlockRoundTrip(List<DataType> types) {
    scatterer =
        new RowScatterer(RowPacker.forBlocks(types.stream().map(DataType::getLayout).toList()), 1);
  }

  /** Returns an operator that takes packed rows as an exchange does, and passes on copies. */
  static Operator createWriter(List<DataType> types, BatchConsumer output) {
    BlockRoundTrip roundTrip = new BlockRoundTrip(types);
    BatchDecoder decoder = new BatchDecoder(0);
    return new Operator() {
      @Override
      public void addBatch(int inputIndex, RowBatch batch) {
        roundTrip.passBatch(batch, decoder, output);
        decoder.flush(output);
      }

      @Override
      public boolean retainsInput(int inputIndex) {
        return false;
      }

      @Override
      public boolean prefersPackedRows() {
        return true;
      }
    };
  }

  /** Passes the blocks of {@code batch} to {@code decoder}, which may keep rows for later. */
  void passBatch(RowBatch batch, BatchDecoder decoder, BatchConsumer output) {
    scatterer.addRows(batch, new int[batch.getRowCount()]);
    try (PartitionedRows rows = scatterer.sortRows()) {
      encoder.writeBlocks(
          rows,
          0,
          1,
          (bytes, length) -> decoder.readBlock(new ByteReader(bytes, 0, length), output));
    }
  }
}
