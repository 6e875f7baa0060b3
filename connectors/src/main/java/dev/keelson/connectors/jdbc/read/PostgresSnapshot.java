package dev.keelson.connectors.jdbc.read;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableColumns;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * A copy of a PostgreSQL table, as a CSV file in the directory of the job that reads it. The table
 * may change at any time, but a task that runs again must read the same rows.
 */
public final class PostgresSnapshot implements FileListing {
  /** The leader makes the copy while the client waits for its submission. */
  private static final long MAX_BYTES = 1L << 30;

  private final ConnectorContext context;
  private final PostgresDatabase database;
  private final String tableName;
  private final List<Field> declaredColumns;
  private final Supplier<Catalog> catalog = Suppliers.memoize(() -> runQuery(this::readCatalog));
  private final Supplier<ObjectMetadata> file = Suppliers.memoize(() -> runQuery(this::copyRows));

  /** The quoted name of the table, and its columns with the types that hold their values. */
  private record Catalog(String qualifiedName, List<Field> columns) {}

  @FunctionalInterface
  private interface Query<T> {
    T execute(SqlSession session) throws SQLException, IOException;
  }

  public PostgresSnapshot(
      ConnectorContext context,
      PostgresDatabase database,
      String tableName,
      List<Field> declaredColumns) {
    this.context = context;
    this.database = database;
    this.tableName = tableName;
    this.declaredColumns = declaredColumns;
  }

  @Override
  public List<Field> inferColumns() {
    return catalog.get().columns;
  }

  /** A CSV file has no statistics to sample. */
  @Override
  public List<DataFile> sampleFiles(int count) {
    return List.of();
  }

  @Override
  public List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter) {
    return List.of(new DataFile(file.get(), List.of()));
  }

  private Catalog readCatalog(SqlSession session) throws SQLException {
    List<Field> columns =
        session
            .execute(
                """
        SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        """,
                tableName)
            .stream()
            .map(row -> new Field(row.getFirst(), PostgresTypes.inferType(row.getLast())))
            .toList();
    return new Catalog(
        session.execute("SELECT CAST(? AS regclass)", tableName).getFirst().getFirst(), columns);
  }

  private ObjectMetadata copyRows(SqlSession session) throws SQLException, IOException {
    List<Field> columns = declaredColumns.isEmpty() ? inferColumns() : declaredColumns;
    String sql =
        "COPY (SELECT %s FROM %s) TO STDOUT (FORMAT csv, HEADER)"
            .formatted(
                columns.stream().map(this::formatSelectItem).collect(Collectors.joining(", ")),
                catalog.get().qualifiedName);
    String uri =
        "%s/snapshots/%s.csv"
            .formatted(
                context.getJobDirectory(context.plannedJobId().orElseThrow()), UUID.randomUUID());
    session.beginTransaction("READ ONLY");
    CopyOut rows = session.connection().unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
    try (ObjectUpload upload = context.objectStore().createUpload(uri)) {
      OutputStream output = new BufferedOutputStream(upload, 128 * 1024);
      long byteCount = 0;
      for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy()) {
        byteCount += row.length;
        if (byteCount > MAX_BYTES) {
          throw new KeelsonException(
              ErrorCode.LIMIT_EXCEEDED,
              "%s has more than %d bytes of text; declare fewer columns, or read a view of fewer rows"
                  .formatted(this, MAX_BYTES));
        }
        output.write(row);
      }
      output.flush();
      return upload.complete();
    }
  }

  private String formatSelectItem(Field column) {
    List<String> names = Lists.transform(inferColumns(), Field::name);
    Field source =
        inferColumns()
            .get(
                TableColumns.findName(names, column.name())
                    .orElseThrow(
                        () ->
                            new KeelsonException(
                                ErrorCode.SCHEMA_MISMATCH,
                                "%s has no column %s; it has %s"
                                    .formatted(this, column.name(), names))));
    String name = SqlSession.quoteIdentifier(source.name());
    String value =
        switch (source.type().kind()) {
          case VARBINARY -> "replace(encode(%s, 'base64'), chr(10), '')".formatted(name);
          case TIMESTAMP_TZ -> "CAST(%s AS timestamp)".formatted(name);
          // The cast spells out a boolean, and removes the padding of a CHAR.
          default -> "CAST(%s AS text)".formatted(name);
        };
    return value + " AS " + SqlSession.quoteIdentifier(column.name());
  }

  private <T> T runQuery(Query<T> query) {
    try (Connection connection = database.openConnection()) {
      connection.setReadOnly(true);
      return query.execute(new SqlSession(connection));
    } catch (SQLException e) {
      throw PostgresDatabase.translateFailure("read " + this, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return database.describeTable(tableName);
  }
}
