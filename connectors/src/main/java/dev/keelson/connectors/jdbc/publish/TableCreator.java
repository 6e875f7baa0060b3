package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Creates a sink's table with its declared key, NOT NULL constraints, lengths and comments. */
record TableCreator(SqlSession session, PostgresSinkDefinition sink, String qualifiedName) {
  private static final int MAX_VARCHAR_LENGTH = 10 << 20;

  void createTable() throws SQLException {
    StringJoiner elements = new StringJoiner(", ");
    sink.columns().forEach(column -> elements.add(defineColumn(column)));
    // GROUP BY gives NULL a group of its own, which a PRIMARY KEY cannot hold.
    boolean acceptsNullKeys = sink.hasNullableKey() && session.supportsNullsNotDistinct();
    if (!sink.keyIndexes().isEmpty()) {
      elements.add(
          sink.keyIndexes().stream()
              .map(index -> SqlSession.quoteIdentifier(sink.columns().get(index).name()))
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
    setComment("TABLE " + qualifiedName, sink.comment());
    for (Field column : sink.columns()) {
      setColumnComment(column);
    }
  }

  private void setColumnComment(Field column) throws SQLException {
    setComment(
        "COLUMN %s.%s".formatted(qualifiedName, SqlSession.quoteIdentifier(column.name())),
        sink.columnComments().getOrDefault(column.name(), ""));
  }

  /** Adds those of the declared columns {@code columnNames} that the table lacks. */
  void addColumns(List<String> columnNames) throws SQLException {
    for (Field column : sink.columns()) {
      if (columnNames.contains(column.name())) {
        session.execute(
            "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s"
                .formatted(qualifiedName, defineColumn(column)));
        setColumnComment(column);
      }
    }
  }

  private String defineColumn(Field column) {
    String name = SqlSession.quoteIdentifier(column.name());
    String type = PostgresTypes.getTypeName(column);
    Integer maxLength = sink.maxLengths().get(column.name());
    if (maxLength != null) {
      type =
          column.type().kind() == TypeKind.VARCHAR
                  && maxLength > 0
                  && maxLength <= MAX_VARCHAR_LENGTH
              ? "VARCHAR(" + maxLength + ")"
              : "%s CHECK (length(%s) <= %s)".formatted(type, name, maxLength);
    }
    return name + " " + type + (sink.notNullColumns().contains(column.name()) ? " NOT NULL" : "");
  }

  private void setComment(String object, String comment) throws SQLException {
    if (!comment.isEmpty()) {
      // COMMENT takes no parameter, so the server quotes the text.
      session.execute(
          "COMMENT ON %s IS %s"
              .formatted(object, session.queryText("SELECT quote_literal(?)", comment)));
    }
  }
}
