package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The sink's table, within one transaction. */
final class TargetTable {
  private final SqlSession session;
  private final PostgresSinkDefinition sink;
  private final String schemaName;
  private final String qualifiedName;

  TargetTable(SqlSession session, PostgresSinkDefinition sink) throws SQLException {
    this.session = session;
    this.sink = sink;
    TableName name = TableName.resolveName(session, sink.tableName());
    schemaName = SqlSession.quoteIdentifier(name.schema());
    qualifiedName = name.getQualifiedName();
  }

  String getSchemaName() {
    return schemaName;
  }

  String getQualifiedName() {
    return qualifiedName;
  }

  boolean exists() throws SQLException {
    return session.tableExists(qualifiedName);
  }

  boolean hasRows() throws SQLException {
    return session.hasRows(qualifiedName);
  }

  void createTable() throws SQLException {
    List<String> names =
        sink.columns().stream().map(column -> SqlSession.quoteIdentifier(column.name())).toList();
    StringJoiner elements = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      elements.add(names.get(index) + " " + PostgresTypes.getTypeName(sink.columns().get(index)));
    }
    // GROUP BY gives NULL a group of its own, which a PRIMARY KEY cannot hold.
    boolean acceptsNullKeys = sink.hasNullableKey() && session.supportsNullsNotDistinct();
    if (!sink.keyIndexes().isEmpty()) {
      elements.add(
          sink.keyIndexes().stream()
              .map(names::get)
              .collect(
                  Collectors.joining(
                      ", ",
                      acceptsNullKeys ? "UNIQUE NULLS NOT DISTINCT (" : "PRIMARY KEY (",
                      ")")));
    }
    session.execute("CREATE TABLE %s (%s)".formatted(qualifiedName, elements));
    if (acceptsNullKeys) {
      // A table in a logical replication publication refuses updates without a replica identity.
      session.execute("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(qualifiedName));
    }
  }
}
