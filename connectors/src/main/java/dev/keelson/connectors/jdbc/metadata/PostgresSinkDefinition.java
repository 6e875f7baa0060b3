package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a script declares about a PostgreSQL table that it writes. */
public record PostgresSinkDefinition(
    ConnectorContext context,
    PostgresDatabase database,
    String tableName,
    List<Field> columns,
    Map<String, Integer> maxLengths,
    List<String> notNullColumns,
    List<Integer> keyIndexes,
    boolean hasNullableKey,
    SinkDefinition.Mode mode,
    ReadSet readSet,
    List<Integer> omittedIndexes,
    List<Integer> partlyOmittedIndexes,
    boolean hasQueryColumnNames,
    Optional<Long> lastAppliedCommit) {
  /** The option with which the user states which commit of a stream job a restored table holds. */
  public static final String LAST_APPLIED_COMMIT = "sink.last-applied-commit";

  public String getTableIdentity() {
    return database.describeTable(tableName);
  }
}
