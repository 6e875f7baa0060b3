package dev.keelson.benchmarks.query;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import dev.keelson.testservices.TpchData;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The TPC-DS tables of {@code io.trino.tpcds}, and the queries in Spark's test JAR. */
final class TpcdsData {
  private static final long ROWS_PER_FILE = 250_000;

  private TpcdsData() {}

  /** Writes each table as Parquet files in {@code directory/TABLE}, on all cores. */
  static void writeTables(double scaleFactor, Path directory) throws IOException {
    for (Table table : Table.getBaseTables()) {
      Path tableDirectory = Files.createDirectories(directory.resolve(table.getName()));
      Session session = Session.getDefaultSession().withScale(scaleFactor).withTable(table);
      // For sales and returns the generator counts orders, each of about ten rows.
      long rowCount = session.getScaling().getRowCount(table.isChild() ? table.getParent() : table);
      int fileCount = rowCount < 1_000_000 ? 1 : (int) (rowCount / ROWS_PER_FILE);
      IntStream.rangeClosed(1, fileCount)
          .parallel()
          .forEach(
              part ->
                  TpchData.writeFile(
                      Arrays.stream(table.getColumns()).map(TpcdsData::declareColumn).toList(),
                      Iterables.transform(
                          Results.constructResults(
                              table, session.withParallelism(fileCount).withChunkNumber(part)),
                          rows -> Joiner.on('|').useForNull("").join(rows.getFirst())),
                      tableDirectory.resolve("part-%d.parquet".formatted(part))));
    }
  }

  /** Returns the queries, with standard SQL in place of Spark's quotes and intervals. */
  static List<BenchmarkQuery> readQueries(Path sparkTestJar, Path dataDirectory)
      throws IOException, SQLException {
    List<BenchmarkQuery> queries = new ArrayList<>();
    try (DuckDbEngine duckDb = new DuckDbEngine(dataDirectory);
        FileSystem jar = FileSystems.newFileSystem(sparkTestJar);
        Stream<Path> files = Files.list(jar.getPath("tpcds"))) {
      for (Path file : files.sorted().toList()) {
        String sql =
            Files.readString(file)
                .replace("c_last_review_date", "c_last_review_date_sk")
                .replace('`', '"')
                .replaceAll("(?i)interval (\\d+) days", "INTERVAL '$1' DAY")
                .replaceAll("\\b(at|returns|year)\\b(?![('\"])", "\"$1\"");
        queries.add(
            new BenchmarkQuery(
                file.toString().replaceAll(".*/q|\\.sql", ""),
                breakTies(sql, duckDb.countColumns(sql))));
      }
    }
    return queries;
  }

  /** Orders the result by all of its columns last, so that all engines return the same rows. */
  private static String breakTies(String sql, int columnCount) {
    String query = sql.replaceFirst("(?i)\\s+LIMIT \\d+\\s*$", "");
    int orderIndex = query.toUpperCase(Locale.ROOT).lastIndexOf("ORDER BY");
    String ending = query.substring(Math.max(0, orderIndex));
    boolean isOrdered =
        orderIndex >= 0
            && CharMatcher.is('(').countIn(ending) == CharMatcher.is(')').countIn(ending);
    String ordinals =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    return query + (isOrdered ? ", " : " ORDER BY ") + ordinals + sql.substring(query.length());
  }

  private static String declareColumn(Column column) {
    ColumnType type = column.getType();
    String typeName =
        switch (type.getBase()) {
          case IDENTIFIER -> "BIGINT";
          case CHAR -> "VARCHAR";
          case DECIMAL ->
              "DECIMAL(%d, %d)"
                  .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
          default -> type.getBase().name();
        };
    return "%s: '%s'".formatted(column.getName(), typeName);
  }
}
