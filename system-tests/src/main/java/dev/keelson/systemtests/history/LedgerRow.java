package dev.keelson.systemtests.history;

import java.util.List;

/**
 * A row of the ledger, the Delta table with concurrent writers. A rewrite reads all rows and
 * replaces each by {@link #applyRewrite}.
 *
 * @param appendNumber the {@link Event.LedgerWrite} that added the row, or {@link #STREAM_NUMBER}
 * @param id unique among the rows with one {@code appendNumber}
 * @param rewriteNumber the last rewrite that has changed the row, or 0
 */
record LedgerRow(long appendNumber, long id, long rewriteCount, long rewriteNumber) {
  static final List<String> COLUMNS =
      List.of("append_number", "id", "rewrite_count", "rewrite_number");
  static final long STREAM_NUMBER = 0;
  static final long DELETABLE_ID = 2;

  record Key(long appendNumber, long id) {}

  static LedgerRow fromValues(List<Long> values) {
    return new LedgerRow(values.get(0), values.get(1), values.get(2), values.get(3));
  }

  static List<LedgerRow> listAppendedRows(long number) {
    return List.of(new LedgerRow(number, 1, 0, 0), new LedgerRow(number, 2, 0, 0));
  }

  /** Returns a query for {@link #listAppendedRows}. */
  static String createAppendQuery(long number) {
    return "VALUES (%1$d, 1, 0, 0), (%1$d, 2, 0, 0)".formatted(number);
  }

  /** Returns a query for {@link #applyRewrite} on each row of {@code source}. */
  static String createRewriteQuery(long number, String source) {
    return "SELECT append_number, id, rewrite_count + 1 AS rewrite_count, CAST(%d AS BIGINT) AS rewrite_number FROM %s"
        .formatted(number, source);
  }

  Key getKey() {
    return new Key(appendNumber, id);
  }

  LedgerRow applyRewrite(long number) {
    return new LedgerRow(appendNumber, id, rewriteCount + 1, number);
  }

  List<Long> toValues() {
    return List.of(appendNumber, id, rewriteCount, rewriteNumber);
  }
}
