package dev.keelson.connectors.jdbc;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.commit.RowStagingWriter;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes a PostgreSQL table. Tasks stage rows, and the leader applies each commit in one
 * transaction.
 */
record PostgresSink(
    ConnectorContext context,
    PostgresDatabase database,
    String tableName,
    List<Field> columns,
    List<Integer> keyIndexes,
    SinkDefinition.Mode mode)
    implements TableSink {
  @Override
  public String getTableIdentity() {
    return database.describeTable(tableName);
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return new RowStagingWriter(context, jobId, writerName, this::validateRows);
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new PostgresCommitter(this, token);
  }

  private RowBatch validateRows(RowBatch rows) {
    for (int index = 0; index < columns.size(); index++) {
      Column column = rows.getColumn(index);
      if (keyIndexes.contains(index)
          && IntStream.range(0, rows.getRowCount()).anyMatch(column::isNull)) {
        throw createValueError(index, "a NULL, which a primary key cannot hold");
      }
      if (columns.get(index).type().kind() == TypeKind.VARCHAR
          && containsZeroByte((BytesColumn) column)) {
        throw createValueError(index, "the character U+0000, which PostgreSQL cannot store");
      }
    }
    return rows;
  }

  private static boolean containsZeroByte(BytesColumn strings) {
    for (int row = 0; row < strings.getRowCount(); row++) {
      for (int offset = strings.getStart(row); offset < strings.getEnd(row); offset++) {
        if (strings.getData()[offset] == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private KeelsonException createValueError(int columnIndex, String value) {
    return new KeelsonException(
        ErrorCode.INVALID_ARGUMENT,
        "A row for %s has, in column %s, %s"
            .formatted(getTableIdentity(), columns.get(columnIndex).name(), value));
  }
}
