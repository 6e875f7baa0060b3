package dev.keelson.connectors.jdbc;

import com.google.common.primitives.Ints;
import dev.keelson.api.connector.Connector;
import dev.keelson.api.connector.ConnectorContext;
import dev.keelson.api.connector.TableSink;
import dev.keelson.api.connector.TableSource;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TableColumns;
import dev.keelson.connectors.TableOptions;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/** PostgreSQL tables, as sinks. */
public final class JdbcConnector implements Connector {
  @Override
  public String getName() {
    return "jdbc";
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    throw new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "JDBC table %s can be written but not read".formatted(table.getName()));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    TableOptions options = new TableOptions(table, context);
    PostgresDatabase database = new PostgresDatabase(options);
    String tableName = options.getString("table-name");
    options.getChoice("driver", "org.postgresql.Driver");
    options.rejectUnknownOptions();
    if (table.getPartitionColumnsCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "JDBC table %s cannot have PARTITIONED BY".formatted(table.getName()));
    }
    List<Field> columns = TableColumns.getDeclaredColumns(table);
    columns.forEach(PostgresTypes::getTypeName);
    List<Integer> keyIndexes =
        Ints.asList(TableColumns.findIndexes(table, table.getPrimaryKeyList()));
    return new PostgresSink(context, database, tableName, columns, keyIndexes, sink.getMode());
  }
}
