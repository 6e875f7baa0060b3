package dev.keelson.testservices;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;

/** The TPC-H tables and queries of {@code io.trino.tpch}. Needs DuckDB's JDBC driver. */
public final class TpchData {
  public static final int QUERY_COUNT = 22;
  private static final int MIN_FILE_COUNT = 3;
  private static final int FILES_PER_SCALE_UNIT = 2;

  private TpchData() {}

  public static List<String> listTableNames() {
    return TpchTable.getTables().stream().map(TpchTable::getTableName).toList();
  }

  /** Returns query {@code number}, counted from 1. Query 15 has two statements. */
  public static String readQuery(int number) throws IOException {
    return Resources.toString(
        Resources.getResource("io/trino/tpch/queries/q%d.sql".formatted(number)),
        StandardCharsets.UTF_8);
  }

  /** Writes each table as Parquet files in {@code directory/TABLE}, on all cores. */
  public static void writeTables(double scaleFactor, Path directory) throws IOException {
    for (TpchTable<?> table : TpchTable.getTables()) {
      Path tableDirectory = Files.createDirectories(directory.resolve(table.getTableName()));
      int fileCount =
          List.of(TpchTable.NATION, TpchTable.REGION).contains(table)
              ? 1
              : Math.max(MIN_FILE_COUNT, (int) (scaleFactor * FILES_PER_SCALE_UNIT));
      IntStream.rangeClosed(1, fileCount)
          .parallel()
          .forEach(
              part ->
                  writeFile(
                      table.getColumns().stream().map(TpchData::declareColumn).toList(),
                      Iterables.transform(
                          table.createGenerator(scaleFactor, part, fileCount), TpchData::formatRow),
                      tableDirectory.resolve("part-%d.parquet".formatted(part))));
    }
  }

  private static String formatRow(TpchEntity row) {
    String line = row.toLine();
    return line.substring(0, line.length() - 1);
  }

  /** Writes {@code lines}, whose fields are separated by bars, as a Parquet file. */
  public static void writeFile(List<String> columnDeclarations, Iterable<String> lines, Path file) {
    Path textFile = file.resolveSibling(file.getFileName() + ".tbl");
    String columns = String.join(", ", columnDeclarations);
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "1");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement statement = connection.createStatement()) {
      try (Writer writer = Files.newBufferedWriter(textFile)) {
        for (String line : lines) {
          writer.append(line).append('\n');
        }
      }
      statement.execute(
          "COPY (FROM read_csv(%s, delim = '|', header = false, columns = {%s})) TO %s"
              .formatted(quotePath(textFile), columns, quotePath(file)));
      Files.delete(textFile);
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("Cannot write " + file, e);
    }
  }

  /** Returns {@code path} as a SQL string literal. */
  public static String quotePath(Path path) {
    return "'" + path.toAbsolutePath().toString().replace("'", "''") + "'";
  }

  private static String declareColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "BIGINT";
          case DOUBLE -> "DECIMAL(12, 2)";
          default -> column.getType().getBase().name();
        };
    return "%s: '%s'".formatted(column.getColumnName(), type);
  }
}
