package dev.keelson.connectors.range;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Set;

/** The integers from {@code start}, inclusive, to {@code end}, exclusive, as one BIGINT column. */
public final class RangeConnector implements Connector {
  private static final long MAX_ROW_COUNT = 1L << 44;

  @Override
  public String getName() {
    return "range";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return Set.of(TableCapability.IS_IMMUTABLE, TableCapability.INFERS_COLUMNS);
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return false;
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    long start = options.findLong("start").orElse(0L);
    long end = options.getLong("end");
    options.rejectUnknownOptions();
    if (end < start || Long.compareUnsigned(end - start, MAX_ROW_COUNT) > 0) {
      throw options.createValueError("end", "'start' plus at most " + MAX_ROW_COUNT);
    }
    List<Field> columns = TypeCodec.decodeFields(table.getColumnsList());
    if (columns.isEmpty()) {
      return new RangeSource(new Field("id", DataType.BIGINT), start, end);
    }
    if (columns.size() > 1 || !columns.getFirst().type().equals(DataType.BIGINT)) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "Range table %s must have exactly one column, of type BIGINT".formatted(table.getName()));
    }
    return new RangeSource(columns.getFirst(), start, end);
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    throw new KeelsonException(
        ErrorCode.UNSUPPORTED, "Range table %s is read-only".formatted(sink.getTable().getName()));
  }
}
