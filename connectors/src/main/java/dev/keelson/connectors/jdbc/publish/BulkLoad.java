package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.publish.copy.CopyEncoder;
import dev.keelson.connectors.jdbc.publish.copy.CopyStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Adds rows with COPY and hashes them locally, for a table that stores exactly what it is sent.
 *
 * @param encoder has the columns in the order of a {@link RowHash}
 */
record BulkLoad(
    RowStatements statements, CopyEncoder encoder, boolean hasChecksum, CopyStatement copy) {
  private static final int SAMPLE_ROW_COUNT = 128;

  /** Some C libraries take the bytes A0 and 85 for spaces, which changes the text of a row. */
  private static final String QUOTES_ONLY_ASCII =
      "SELECT length(CAST(ROW(chr(224) || chr(261)) AS text)) = 4";

  /** Returns nothing if the table or the first of {@code rows} do not qualify. */
  static Optional<BulkLoad> prepareLoad(
      RowStatements statements, Optional<RowHash> rowHash, RowBatch rows) throws SQLException {
    SqlSession session = statements.getSession();
    String tableName = statements.getQualifiedName();
    List<TargetColumn> columns = RowHash.sortColumns(statements.listWrittenColumns());
    CopyEncoder encoder =
        CopyEncoder.createEncoder(Lists.transform(columns, BulkLoad::describeColumn)).orElse(null);
    RowBatch sample = takeSample(rows);
    if (encoder == null
        || !encoder.supportsRows(sample)
        || !statements.isPlainTable()
        || !session.queryText("SHOW server_encoding").equals("UTF8")) {
      return Optional.empty();
    }
    if (rowHash.isPresent()
        && !(rowHash.get().hasDeclaredTypes()
            && session.queryBoolean(QUOTES_ONLY_ASCII)
            && statements
                .hashStagedRows(sample, rowHash.get())
                .equals(encoder.computeChecksum(sample)))) {
      return Optional.empty();
    }
    String target = "%s (%s)".formatted(tableName, RowStatements.joinNames(columns));
    return Optional.of(
        new BulkLoad(
            statements,
            encoder,
            rowHash.isPresent(),
            new CopyStatement(session.connection(), target, encoder)));
  }

  private static RowBatch takeSample(RowBatch rows) {
    return rows.slice(0, Math.min(SAMPLE_ROW_COUNT, rows.getRowCount()));
  }

  /** Returns whether the first of {@code rows} replace or delete stored rows, which COPY cannot. */
  boolean startsWithStoredKeys(RowBatch rows) throws SQLException {
    return statements.replacesRows(takeSample(rows));
  }

  Optional<RowChecksum> tryComputeChecksum(RowBatch rows) {
    return Optional.of(rows).filter(encoder::supportsRows).map(encoder::computeChecksum);
  }

  private static CopyEncoder.StoredColumn describeColumn(TargetColumn column) {
    return new CopyEncoder.StoredColumn(column.index(), column.field().type(), column.storedType());
  }

  /**
   * Returns the change of the table's checksum. If {@code rows} need other statements, it returns
   * nothing and frees the connection for them.
   */
  Optional<RowChecksum> tryAddRows(RowBatch rows) throws SQLException {
    if (!encoder.supportsRows(rows) || !statements.areValidInsertions(rows)) {
      copy.finishStatement();
      return Optional.empty();
    }
    statements.getSession().flushPipeline();
    copy.addRows(rows);
    return Optional.of(hasChecksum ? encoder.computeChecksum(rows) : RowChecksum.ZERO);
  }
}
