package dev.keelson.connectors.jdbc;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.read.PostgresSnapshot;
import dev.keelson.formats.csv.CsvFormat;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.util.List;

/** PostgreSQL tables. */
public final class JdbcConnector implements Connector {
  /** How COPY writes CSV. */
  private static final TableDefinition SNAPSHOT_FORMAT =
      TableDefinition.newBuilder()
          .putOptions("csv.header", "true")
          .putOptions("csv.skip-initial-space", "false")
          .putOptions("csv.allow-quoted-nulls", "false")
          .putOptions("csv.skip-empty-records", "false")
          .build();

  private record Options(PostgresDatabase database, String tableName) {}

  @Override
  public String getName() {
    return "jdbc";
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    Options options = parseOptions(table, context);
    context.pins().pinTable(options.database.describeTable(options.tableName));
    List<Field> columns = TypeCodec.decodeFields(table.getColumnsList());
    return new FileTableSource(
        columns,
        new CsvFormat(context.objectStore(), new TableOptions(SNAPSHOT_FORMAT, context), columns),
        () -> new PostgresSnapshot(context, options.database, options.tableName, columns));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    Options options = parseOptions(table, context);
    List<Field> columns = TableColumns.getDeclaredColumns(table);
    columns.forEach(PostgresTypes::getTypeName);
    List<Integer> keyIndexes =
        Ints.asList(TableColumns.findIndexes(table, table.getPrimaryKeyList()));
    boolean hasNullableKey =
        !Ints.asList(TableColumns.findIndexes(table, table.getNotNullColumnsList()))
            .containsAll(keyIndexes);
    return new PostgresSink(
        new PostgresSinkDefinition(
            context,
            options.database,
            options.tableName,
            columns,
            keyIndexes,
            hasNullableKey,
            sink.getMode()));
  }

  private static Options parseOptions(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    Options parsed = new Options(new PostgresDatabase(options), options.getString("table-name"));
    options.getChoice("driver", "org.postgresql.Driver");
    options.rejectUnknownOptions();
    if (table.getPartitionColumnsCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "JDBC table %s cannot have PARTITIONED BY".formatted(table.getName()));
    }
    return parsed;
  }
}
