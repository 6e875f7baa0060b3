package dev.keelson.planner.analysis;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import java.util.List;

/**
 * Stands for a table that the script creates, while the script is planned. Its scans have no
 * splits.
 */
record EmptySource(TableDefinition table) implements TableSource.Correctable {
  @Override
  public List<Field> getColumns() {
    return TypeCodec.decodeFields(table.getColumnsList());
  }

  @Override
  public List<Field> getStoredColumns() {
    return getColumns();
  }

  @Override
  public List<String> getPartitionColumnNames() {
    return table.getPartitionColumnsList();
  }

  @Override
  public long getVersionNumber() {
    return -1;
  }

  @Override
  public List<String> getKeyColumnNames() {
    return table.getPrimaryKeyList();
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    return List.of();
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    throw new IllegalArgumentException("table %s has no split".formatted(table.getName()));
  }
}
