package dev.keelson.planner.stream;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.StreamReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A table whose rows a test supplies. With the option {@code rows}, it is bounded and has the rows
 * under that key of {@link #ROWS_BY_KEY}. With a primary key, it is a changelog.
 */
public final class MemoryConnector implements Connector {
  static final Map<String, RowBatch> ROWS_BY_KEY = new ConcurrentHashMap<>();

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return table.getPrimaryKeyCount() == 0
        ? Set.of()
        : Set.of(TableCapability.KEYED_CHANGES, TableCapability.OMITS_UNCHANGED_VALUES);
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    List<Field> columns = TableColumns.getDeclaredColumns(table);
    return table.containsOptions("rows")
        ? new BoundedRows(columns, table.getOptionsOrThrow("rows"))
        : new UnboundedRows(columns);
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    throw new KeelsonException(ErrorCode.UNSUPPORTED, "The table is read-only");
  }

  private record BoundedRows(List<Field> getColumns, String key) implements TableSource.Bounded {
    @Override
    public List<Split> listSplits(int[] columns, List<Expression> conditions) {
      return List.of(new Split(ByteString.EMPTY, 1000, 100_000));
    }

    @Override
    public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
      RowBatches.emitInPieces(ROWS_BY_KEY.get(key).selectColumns(columns), output);
    }
  }

  private record UnboundedRows(List<Field> getColumns) implements TableSource.Unbounded {
    @Override
    public int getMaxParallelism() {
      return 1;
    }

    @Override
    public Map<String, ByteString> resolveStartPositions() {
      return Map.of();
    }

    @Override
    public StreamReader openReader(
        int[] columns,
        int readerIndex,
        int readerCount,
        Map<String, ByteString> positions,
        MalformedRecordHandler handler) {
      throw new UnsupportedOperationException("LocalStreamRunner supplies the rows");
    }
  }
}
