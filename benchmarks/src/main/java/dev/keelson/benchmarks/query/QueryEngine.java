package dev.keelson.benchmarks.query;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** An engine that has the TPC-H tables. */
interface QueryEngine extends AutoCloseable {
  String getName();

  /** Runs {@code sql} and returns the text of its values, row after row. NULL is {@code null}. */
  List<String> queryValues(String sql) throws IOException, SQLException;

  @Override
  void close() throws IOException, SQLException;
}
