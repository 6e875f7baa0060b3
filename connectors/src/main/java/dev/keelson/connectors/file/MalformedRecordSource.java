package dev.keelson.connectors.file;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.MalformedRecords;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.SplitReader;
import java.util.List;

/** Reads the {@link MalformedRecords} of {@code table}, by parsing its splits once more. */
record MalformedRecordSource(FileTableSource table) implements TableSource.Bounded {
  private static final List<DataType> TYPES =
      MalformedRecords.COLUMNS.stream().map(Field::type).toList();

  @Override
  public List<Field> getColumns() {
    return MalformedRecords.COLUMNS;
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    return table.listSplits(new int[0], List.of());
  }

  @Override
  public List<Split> listParts(ByteString split, int start, int end, int[] columns) {
    return table.listParts(split, start, end, new int[0]);
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    RowBatchBuilder rows = RowBatchBuilder.forTypes(TYPES, 0);
    MalformedRecordHandler handler =
        (fileUri, offset, record, reason) -> {
          // The reason can quote the input, and PostgreSQL rejects text that contains U+0000.
          Object[] values = {fileUri, offset, record, reason.replace("\0", "\\0")};
          for (int index = 0; index < values.length; index++) {
            ColumnValues.appendObject(
                rows.getColumnBuilder(index), TYPES.get(index), values[index]);
          }
          rows.finishRow();
          if (rows.isFull()) {
            output.addBatch(rows.build().selectColumns(columns));
          }
        };
    try (SplitReader reader =
        table.openAllColumns(List.of(split), new FixedReservation(), handler)) {
      reader.readNextSplit(_ -> Cancellation.checkInterrupt());
    }
    if (rows.getRowCount() > 0) {
      output.addBatch(rows.build().selectColumns(columns));
    }
  }
}
