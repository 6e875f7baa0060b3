package dev.keelson.connectors.delta.publish;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.encoding.RowKeys;
import dev.keelson.connectors.file.metadata.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the values of the columns that a job does not declare over to the rows that replace
 * theirs.
 */
final class OmittedColumns implements AutoCloseable {
  private static final int VALUE_OVERHEAD_BYTES = 200;

  private final int[] columnIndexes;
  private final List<DataType> types;
  private final RowKeys keyEncoder;
  private final RowKeys valueEncoder;
  private final Map<ByteString, List<@Nullable Object>> valuesByKey = new HashMap<>();
  private final MemoryReservation memory;

  /** {@code tableLayout} has the job's columns, followed by the omitted ones. */
  OmittedColumns(DeltaTarget target, TableLayout tableLayout) {
    columnIndexes =
        IntStream.range(target.layout().columns().size(), tableLayout.columns().size()).toArray();
    types =
        Arrays.stream(columnIndexes)
            .mapToObj(index -> tableLayout.columns().get(index).type())
            .toList();
    keyEncoder = new RowKeys(Ints.toArray(target.keyIndexes()));
    valueEncoder = new RowKeys(columnIndexes);
    memory = target.context().createMemoryReservation();
  }

  /** Keeps the values of a row of the table that is being replaced. */
  void saveValues(RowBatch tableRows, int rowIndex) {
    if (types.isEmpty()
        || Arrays.stream(columnIndexes)
            .allMatch(index -> tableRows.getColumn(index).isNull(rowIndex))) {
      return;
    }
    ByteString key = keyEncoder.encodeKey(tableRows, rowIndex);
    memory.resize(
        memory.getReservedBytes()
            + (long) VALUE_OVERHEAD_BYTES * types.size()
            + key.size()
            + valueEncoder.encodeKey(tableRows, rowIndex).size());
    RowBatch values = tableRows.selectColumns(columnIndexes).gather(new int[] {rowIndex}, 0, 1);
    valuesByKey.put(key, ColumnValues.getRows(types, values).getFirst());
  }

  /** Appends the saved values to the job's {@code rows}, or NULL for a new key. */
  RowBatch appendValues(RowBatch rows) {
    if (types.isEmpty()) {
      return rows;
    }
    List<@Nullable Object> nulls = Arrays.asList(new Object[types.size()]);
    List<List<@Nullable Object>> values = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      values.add(valuesByKey.getOrDefault(keyEncoder.encodeKey(rows, row), nulls));
    }
    return new RowBatch(
        rows.getRowCount(),
        Stream.concat(
                rows.getColumns().stream(),
                ColumnValues.createBatch(types, values).getColumns().stream())
            .toArray(Column[]::new));
  }

  @Override
  public void close() {
    memory.close();
  }
}
