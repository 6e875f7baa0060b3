package dev.keelson.benchmarks.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** An engine that has a table for each subdirectory of the data directory. */
interface QueryEngine extends AutoCloseable {
  static List<String> listTableNames(Path dataDirectory) {
    return List.of(requireNonNull(dataDirectory.toFile().list()));
  }

  String getName();

  /** Runs {@code sql} and returns the text of its values, row after row. NULL is {@code null}. */
  List<String> queryValues(String sql) throws IOException, SQLException;

  @Override
  void close() throws IOException, SQLException;
}
