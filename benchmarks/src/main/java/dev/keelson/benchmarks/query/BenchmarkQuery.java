package dev.keelson.benchmarks.query;

import dev.keelson.testservices.TpchData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A query with a name. A line such as {@code -- Spark:} or {@code -- DuckDB, Spark:} in {@code
 * text} starts an equivalent query for those engines.
 */
record BenchmarkQuery(String name, String text) {
  static List<BenchmarkQuery> listTpchQueries() throws IOException {
    List<BenchmarkQuery> queries = new ArrayList<>();
    for (int number = 1; number <= TpchData.QUERY_COUNT; number++) {
      queries.add(new BenchmarkQuery(String.valueOf(number), TpchData.readQuery(number)));
    }
    return queries;
  }

  /** Reads a file in which a line {@code -- name: NAME} starts each query. */
  static List<BenchmarkQuery> readQueries(Path file) throws IOException {
    return List.of(Files.readString(file).split("(?m)^-- name: ", 0)).stream()
        .skip(1)
        .map(section -> section.split("\n", 2))
        .map(parts -> new BenchmarkQuery(parts[0], parts[1]))
        .toList();
  }

  String getSql(String engineName) {
    List<String> variants = List.of(text.split("(?m)^-- (?=[\\w, ]+:$)", 0));
    return variants.stream()
        .skip(1)
        .map(variant -> variant.split("\n", 2))
        .filter(parts -> parts[0].contains(engineName))
        .map(parts -> parts[1])
        .findFirst()
        .orElse(variants.getFirst());
  }
}
