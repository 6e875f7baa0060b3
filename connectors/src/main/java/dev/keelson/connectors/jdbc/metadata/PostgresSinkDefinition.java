package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import java.util.List;
import java.util.Map;

/** What a script declares about a PostgreSQL table that it writes. */
public record PostgresSinkDefinition(
    ConnectorContext context,
    PostgresDatabase database,
    String tableName,
    List<Field> columns,
    Map<String, Integer> maxLengths,
    List<String> notNullColumns,
    String comment,
    Map<String, String> columnComments,
    List<Integer> keyIndexes,
    boolean hasNullableKey,
    SinkDefinition.Mode mode,
    ReadSet readSet,
    List<Integer> omittedIndexes,
    List<Integer> partlyOmittedIndexes,
    boolean hasQueryColumnNames,
    PostgresSinkOptions options) {
  public String getTableIdentity() {
    return database.describeTable(tableName);
  }
}
