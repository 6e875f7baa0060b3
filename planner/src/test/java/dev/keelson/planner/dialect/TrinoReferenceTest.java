package dev.keelson.planner.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.execution.expression.function.trino.TemporalText;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.client.ClientType;
import dev.keelson.protocol.plan.ResultDefinition;
import dev.keelson.testservices.EngineException;
import dev.keelson.testservices.TrinoEngine;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the dialect's types and values with those of Trino's engine. By default it uses the
 * recorded digests of Trino's answers; see docs/contributing.md.
 */
class TrinoReferenceTest {
  private static final Path DIGEST_FILE = Path.of("src/test/resources/trino/digests.txt");
  private static final Path ANSWER_DIRECTORY = Path.of("target/trino-answers");
  private static final Path DIFFERENCE_FILE = Path.of("target/trino-differences.txt");
  private static final int MAX_DIFFERENCES_PER_COLUMN = 3;

  @TempDir Path directory;

  @Test
  void givesTheAnswersOfTrino() throws IOException {
    List<TrinoCases.Query> queries = new TrinoCases().listQueries();
    if (Integer.getInteger("trino.seeds") instanceof Integer seedCount) {
      compareWithEngine(queries, seedCount);
      return;
    }
    Set<String> digests = Set.copyOf(TrinoCases.readLines("digests.txt"));
    assertThat(
            queries.stream()
                .filter(query -> !digests.contains(computeDigest(query, runQuery(query))))
                .map(TrinoCases.Query::line))
        .as("the cases that differ from the recorded answers; -Dtrino.seeds=0 shows how")
        .isEmpty();
  }

  @Test
  void coversEveryFunction() {
    String cases =
        String.join("\n", TrinoCases.readLines("cases.txt"))
            + String.join("\n", TrinoCases.readLines("values.txt"));
    assertThat(
            FunctionDefinitions.describeFunctions().stream()
                .map(List::getFirst)
                .filter(name -> !Pattern.compile("(?i)\\b" + name + "\\b").matcher(cases).find()))
        .as("the functions without a case")
        .containsOnly("at_time_zone", "current_catalog", "current_schema", "version");
  }

  private void compareWithEngine(List<TrinoCases.Query> fixedQueries, int seedCount)
      throws IOException {
    List<String> digests =
        new ArrayList<>(
            List.of(
                "# TrinoReferenceTest writes this file: one digest of each case and of the answer of Trino "
                    + TrinoSession.VERSION
                    + "."));
    for (TrinoCases.Query query : fixedQueries) {
      digests.add(computeDigest(query, askEngine(query)));
    }
    Files.write(DIGEST_FILE, digests);
    Set<TrinoCases.Query> queries = new LinkedHashSet<>(fixedQueries);
    IntStream.range(0, seedCount)
        .forEach(seed -> queries.addAll(new TrinoCases().randomizeValues(seed).listQueries()));
    List<String> differences = new ArrayList<>();
    for (TrinoCases.Query query : queries) {
      List<List<String>> expected = askEngine(query);
      try {
        differences.addAll(listDifferences(query, runQuery(query), expected));
      } catch (RuntimeException e) {
        differences.add(
            "%.60s: %s at %s"
                .formatted(
                    query.line(), e.getMessage(), Throwables.getRootCause(e).getStackTrace()[0]));
      }
    }
    Files.write(DIFFERENCE_FILE, differences);
    assertThat(differences).as("the lines of %s", DIFFERENCE_FILE).isEmpty();
  }

  private static List<List<String>> askEngine(TrinoCases.Query query) throws IOException {
    File file =
        Files.createDirectories(ANSWER_DIRECTORY).resolve(computeDigest(query, List.of())).toFile();
    if (!file.exists()) {
      try {
        new ObjectMapper().writeValue(file, TrinoEngine.runQuery(query.zone(), query.sql()));
      } catch (EngineException e) {
        new ObjectMapper().writeValue(file, List.of(List.of("Trino fails: " + e.getMessage())));
      }
    }
    List<List<String>> rows =
        new ObjectMapper().readValue(file, new TypeReference<List<List<String>>>() {});
    rows.getFirst().replaceAll(type -> type.replaceAll("varchar\\(\\d+\\)", "varchar"));
    return rows;
  }

  private static List<String> listDifferences(
      TrinoCases.Query query, List<List<String>> actual, List<List<String>> expected) {
    if (actual.size() != expected.size()) {
      return List.of(
          "%.60s has %d rows; expected %.300s"
              .formatted(query.line(), actual.size() - 1, expected));
    }
    List<String> differences = new ArrayList<>();
    int inputCount = query.inputs().size();
    IntStream.range(inputCount, expected.getFirst().size())
        .forEach(
            column ->
                IntStream.range(0, expected.size())
                    .filter(
                        row -> !actual.get(row).get(column).equals(expected.get(row).get(column)))
                    .limit(MAX_DIFFERENCES_PER_COLUMN)
                    .forEach(
                        row ->
                            differences.add(
                                "%s of %s is %s; expected %s"
                                    .formatted(
                                        query.labels().isEmpty()
                                            ? "Column %d of %.40s".formatted(column, query.line())
                                            : query.labels().get(column - inputCount),
                                        IntStream.range(0, row == 0 ? 0 : inputCount)
                                            .mapToObj(
                                                input ->
                                                    query
                                                        .inputs()
                                                        .get(input)
                                                        .get(
                                                            Integer.parseInt(
                                                                expected.get(row).get(input))))
                                            .toList(),
                                        actual.get(row).get(column),
                                        expected.get(row).get(column)))));
    return differences;
  }

  private static String computeDigest(TrinoCases.Query query, List<List<String>> answer) {
    return Hashing.sha256()
        .hashString(query.zone() + query.sql() + answer, UTF_8)
        .toString()
        .substring(0, 24);
  }

  /** Returns the result in the form of {@link TrinoEngine#runQuery}. */
  private List<List<String>> runQuery(TrinoCases.Query query) {
    LocalJobRunner.JobResult job =
        LocalJobRunner.runPlan(
            LocalJobRunner.planScript(
                query.sql(),
                Map.of("sql.dialect", "trino", "sql.time-zone", query.zone()),
                directory),
            directory);
    ResultDefinition result = job.plan().getResults(0);
    List<Field> columns = TypeCodec.decodeFields(result.getColumnsList());
    List<List<String>> rows = new ArrayList<>();
    rows.add(result.getClientTypesList().stream().map(ClientTypes::formatType).toList());
    job.getRows().forEach(row -> rows.add(formatValues(columns, result.getClientTypesList(), row)));
    return rows;
  }

  private static List<String> formatValues(
      List<Field> fields, List<ClientType> types, List<?> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            index ->
                formatValue(
                    fields.get(index % fields.size()).type(),
                    types.get(index % fields.size()),
                    values.get(index)))
        .toList();
  }

  private static String formatValue(DataType type, ClientType clientType, @Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case List<?> list ->
          formatValues(type.fields(), clientType.getComponentsList(), list).toString();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(
                  entry ->
                      String.join(
                          "=",
                          formatValues(
                              type.fields(),
                              clientType.getComponentsList(),
                              Arrays.asList(entry.getKey(), entry.getValue()))))
              .sorted()
              .collect(Collectors.joining(", ", "{", "}"));
      case BigDecimal decimal -> "'" + decimal.toPlainString() + "'";
      case Number _, Boolean _ -> value.toString();
      case String text -> "'" + text + "'";
      case byte[] bytes -> "'" + Base64.getEncoder().encodeToString(bytes) + "'";
      default ->
          "'"
              + TemporalText.formatValue(
                  type.kind(),
                  ColumnValues.encodeLong(type, value),
                  Iterables.getFirst(clientType.getParametersList(), 0),
                  ZoneId.of(clientType.getTimeZone().isEmpty() ? "UTC" : clientType.getTimeZone()))
              + "'";
    };
  }
}
