package dev.keelson.connectors;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.DeltaConnector;
import dev.keelson.connectors.file.FileSystemConnector;
import dev.keelson.connectors.jdbc.JdbcConnector;
import dev.keelson.connectors.kafka.KafkaConnector;
import dev.keelson.connectors.range.RangeConnector;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.List;

/** Creates the source or sink that a table's {@code connector} option selects, without I/O. */
public final class ConnectorRegistry {
  private static final List<Connector> CONNECTORS =
      List.of(
          new FileSystemConnector(),
          new DeltaConnector(),
          new KafkaConnector(),
          new JdbcConnector(),
          new RangeConnector());

  private final ConnectorContext context;

  public ConnectorRegistry(ConnectorContext context) {
    this.context = context;
  }

  public TableSource createSource(TableDefinition table) {
    return findConnector(table).createSource(table, context);
  }

  public TableSink createSink(SinkDefinition sink) {
    return findConnector(sink.getTable()).createSink(sink, context);
  }

  /** See {@link Connector#resolveWrittenIdentities}. */
  public List<String> resolveWrittenIdentities(TableDefinition table) {
    return findConnector(table).resolveWrittenIdentities(table, context);
  }

  /** See {@link Connector#resolveReadIdentities}. */
  public List<String> resolveReadIdentities(TableDefinition table) {
    return findConnector(table).resolveReadIdentities(table, context);
  }

  /** Returns whether the value of the table option {@code key} is a path or a storage URI. */
  public static boolean isPathOption(String key) {
    return key.equals(TableOptions.PATH);
  }

  /** Returns {@code table} with relative paths resolved against the client's working directory. */
  public static TableDefinition resolvePaths(TableDefinition table, Path workingDirectory) {
    String path = table.getOptionsOrDefault(TableOptions.PATH, "");
    if (path.isEmpty() || path.startsWith(TableOptions.VARIABLE_PREFIX)) {
      return table;
    }
    return table.toBuilder()
        .putOptions(TableOptions.PATH, ObjectUris.resolveUri(path, workingDirectory))
        .build();
  }

  private static Connector findConnector(TableDefinition table) {
    String name = table.getOptionsOrDefault(TableOptions.CONNECTOR, "");
    return CONNECTORS.stream()
        .filter(connector -> connector.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_OPTION,
                    "Option 'connector' of table %s is '%s'; expected one of %s"
                        .formatted(
                            table.getName(),
                            name,
                            CONNECTORS.stream().map(Connector::getName).toList())));
  }
}
