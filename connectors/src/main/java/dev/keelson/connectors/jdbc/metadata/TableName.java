package dev.keelson.connectors.jdbc.metadata;

import java.sql.SQLException;
import java.util.List;

/** The name of a table or view, which need not exist, with its schema. Neither part is quoted. */
public record TableName(String schema, String table) {
  /** Resolves {@code name} as PostgreSQL resolves a name in SQL. */
  public static TableName resolveName(SqlSession session, String name) throws SQLException {
    List<String> parts =
        session
            .execute(
                """
                SELECT coalesce(
                    (SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = to_regclass(name)),
                    parts[cardinality(parts) - 1], current_schema(), 'public'), CAST(parts[cardinality(parts)] AS name)
                FROM CAST(? AS text) name, parse_ident(name) parts
                """,
                name)
            .getFirst();
    return new TableName(parts.getFirst(), parts.getLast());
  }

  /**
   * Defines {@code related (oid)}: the relation that the statement's first parameter names, and the
   * relations that store its rows, which are partitions, child tables and the tables under a view.
   */
  public static final String WITH_RELATED_TABLES =
      """
      WITH RECURSIVE related (oid) AS (
        SELECT CAST(CAST(? AS regclass) AS oid)
        UNION
        SELECT child FROM related, LATERAL (
          SELECT inhrelid FROM pg_inherits WHERE inhparent = related.oid
          UNION ALL
          SELECT refobjid FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class JOIN pg_depend ON objid = r.oid
          WHERE ev_class = related.oid AND ev_type = '1' AND relkind = 'v'
            AND classid = CAST('pg_rewrite' AS regclass) AND refclassid = CAST('pg_class' AS regclass)
        ) children (child))
      """;

  public String getQualifiedName() {
    return SqlSession.quoteIdentifier(schema) + "." + SqlSession.quoteIdentifier(table);
  }

  /**
   * Returns an identity that depends on neither the server's address nor the spelling of the name.
   * A standby has the system identifier of its primary, so the identity survives a failover.
   */
  public String readCanonicalIdentity(SqlSession session) throws SQLException {
    return formatIdentity(readDatabaseIdentity(session));
  }

  /** Returns the canonical identities of the tables through which this one's rows can change. */
  public List<String> listRelatedIdentities(SqlSession session) throws SQLException {
    String database = readDatabaseIdentity(session);
    return session
        .execute(
            WITH_RELATED_TABLES
                + """
                SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE c.oid = ANY (ARRAY (SELECT oid FROM related UNION SELECT pg_partition_ancestors(oid) FROM related))
                """,
            getQualifiedName())
        .stream()
        .map(row -> new TableName(row.getFirst(), row.getLast()).formatIdentity(database))
        .toList();
  }

  private static String readDatabaseIdentity(SqlSession session) throws SQLException {
    // Where the function is revoked, equally named databases count as one, which is conservative.
    String systemIdentifier =
        session.queryBoolean(
                "SELECT has_function_privilege('public', 'pg_control_system()', 'EXECUTE')")
            ? "system_identifier FROM pg_control_system()"
            : "oid FROM pg_database WHERE datname = current_database()";
    return session.queryText("SELECT current_database() || ' of system ' || " + systemIdentifier);
  }

  private String formatIdentity(String database) {
    return "PostgreSQL table %s in database %s".formatted(getQualifiedName(), database);
  }
}
