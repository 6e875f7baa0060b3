package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.spi.publish.FencingToken;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The advisory locks on table names that order the transactions of all publishers. */
record TableLocks(SqlSession session, FencingToken token) {
  /** The first half of the advisory lock keys: "keel" in ASCII. */
  private static final int LOCK_CLASS = 0x6B65656C;

  /** Returns the application name by which a successor recognizes this publisher's session. */
  String getSessionName() {
    return getSessionNamePrefix() + token.epoch() + "." + token.attempt();
  }

  private String getSessionNamePrefix() {
    // PostgreSQL truncates an application name to 63 bytes.
    return "keelson %s "
        .formatted(UUID.nameUUIDFromBytes(token.clusterId().getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Locks {@code tables}, and their ancestors in shared mode, in an order that cannot deadlock.
   *
   * @param terminatesEarlierSessions true only if the leader has reserved the tables for this
   *     publisher
   */
  void lockTables(List<TargetTable> tables, boolean terminatesEarlierSessions) throws SQLException {
    Map<Integer, String> functionSuffixesByKey = new TreeMap<>();
    for (TargetTable table : tables) {
      functionSuffixesByKey.put(table.getQualifiedName().hashCode(), "");
      table
          .listAncestors()
          .forEach(
              ancestor ->
                  functionSuffixesByKey.putIfAbsent(
                      ancestor.getQualifiedName().hashCode(), "_shared"));
    }
    for (Map.Entry<Integer, String> lock : functionSuffixesByKey.entrySet()) {
      if (!session.queryBoolean(
          "SELECT pg_try_advisory_xact_lock%s(?, ?)".formatted(lock.getValue()),
          LOCK_CLASS,
          lock.getKey())) {
        if (terminatesEarlierSessions) {
          terminateEarlierSessions(lock.getKey());
        }
        session.execute(
            "SELECT pg_advisory_xact_lock%s(?, ?)".formatted(lock.getValue()),
            LOCK_CLASS,
            lock.getKey());
      }
    }
  }

  /**
   * Ends the sessions with lower tokens that hold or await the lock. The idle timeout alone would
   * delay a failover, and does not cover a publisher that is paused in the middle of a statement.
   */
  private void terminateEarlierSessions(int lockKey) throws SQLException {
    session.execute(
        """
        SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE usename = current_user AND datname = current_database()
          AND locktype = 'advisory' AND classid = CAST(? AS oid) AND objid = CAST(? AS oid)
          AND CAST(string_to_array(substring(application_name FROM ?), '.') AS bigint[]) < ARRAY[?, ?]
        """,
        LOCK_CLASS,
        lockKey,
        "^" + getSessionNamePrefix() + "([0-9.]+)$",
        token.epoch(),
        token.attempt());
  }
}
