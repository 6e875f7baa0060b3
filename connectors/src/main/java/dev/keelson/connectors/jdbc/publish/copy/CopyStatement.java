package dev.keelson.connectors.jdbc.publish.copy;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.WriteTimeout;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Streams rows into consecutive COPY statements, so that the server stores some rows while the next
 * are encoded. The connection accepts no other statement until {@link #finishStatement}.
 */
public final class CopyStatement {
  /** The server checks a statement's foreign keys at its end, within the socket timeout. */
  private static final int MAX_ROW_COUNT = 1 << 16;

  private static final int MESSAGE_BYTES = 64 << 10;

  private final Connection connection;
  private final String sql;
  private final CopyEncoder encoder;
  private final ByteWriter buffer = new ByteWriter(0);
  private @Nullable CopyIn statement;
  private long rowCount;

  /** {@code target} is the table's name with the list of the columns of {@code encoder}. */
  public CopyStatement(Connection connection, String target, CopyEncoder encoder) {
    this.connection = connection;
    this.sql = "COPY %s FROM STDIN (FORMAT binary)".formatted(target);
    this.encoder = encoder;
  }

  /** Any later call may report the server's rejection of one of {@code rows}. */
  public void addRows(RowBatch rows) throws SQLException {
    CopyIn copy = statement;
    if (copy == null) {
      copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
      statement = copy;
      rowCount = 0;
      CopyEncoder.writeHeader(buffer);
    }
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      encoder.writeRow(rows, rowIndex, buffer);
      if (buffer.getSize() >= MESSAGE_BYTES) {
        sendBuffer(copy);
      }
    }
    rowCount += rows.getRowCount();
    if (rowCount >= MAX_ROW_COUNT) {
      finishStatement();
    }
  }

  /** Waits until the server has stored all rows. */
  public void finishStatement() throws SQLException {
    CopyIn copy = statement;
    if (copy == null) {
      return;
    }
    statement = null;
    CopyEncoder.writeTrailer(buffer);
    sendBuffer(copy);
    long storedCount = copy.endCopy();
    if (storedCount != rowCount) {
      throw new SQLException(
          "COPY stored %d rows; expected %d".formatted(storedCount, rowCount), "23000");
    }
  }

  private void sendBuffer(CopyIn copy) throws SQLException {
    try (WriteTimeout _ = new WriteTimeout(connection)) {
      copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
      copy.flushCopy();
    } finally {
      buffer.clearAndShrink();
    }
  }
}
