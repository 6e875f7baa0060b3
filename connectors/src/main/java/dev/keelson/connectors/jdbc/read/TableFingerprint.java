package dev.keelson.connectors.jdbc.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.storage.ObjectStore;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;

/**
 * A checksum of a table's rows at the snapshot that a job reads, stored at {@code uri}. PostgreSQL
 * has no table versions, so a job that rewrites its input detects concurrent changes with it.
 */
public record TableFingerprint(ObjectStore store, String uri) {
  void recordRows(SqlSession session, String qualifiedName) throws SQLException {
    store.writeObject(uri, computeFingerprint(session, qualifiedName).getBytes(UTF_8));
  }

  /** Locks other writers out until the transaction ends, and throws if the rows have changed. */
  public void checkRows(SqlSession session, String qualifiedName, String tableIdentity)
      throws SQLException {
    Optional<byte[]> expected = store.readObject(uri);
    session.execute("LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE".formatted(qualifiedName));
    if (expected.isEmpty()
        || !Arrays.equals(
            expected.get(), computeFingerprint(session, qualifiedName).getBytes(UTF_8))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          tableIdentity
              + " has changed since the job read it, and the commit would overwrite that change; run the job again");
    }
  }

  /** {@code relation} is a qualified name, or a query in parentheses. */
  public static String computeFingerprint(SqlSession session, String relation) throws SQLException {
    return session
        .executeUnbounded(
            "SELECT concat(count(*), ' ', sum(hashtextextended(CAST(ROW(t.*) AS text) COLLATE \"C\", 0))) FROM %s t"
                .formatted(relation))
        .getFirst()
        .getFirst();
  }
}
