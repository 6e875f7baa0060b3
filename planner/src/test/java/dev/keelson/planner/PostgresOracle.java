package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs a query on Keelson and on a PostgreSQL server, and compares types, rows and errors. */
public final class PostgresOracle implements AutoCloseable {
  private static final Pattern OUTERMOST_ORDER_BY = Pattern.compile("ORDER BY\\s[^()]*$");

  private static final int MIN_QUOTIENT_SCALE = 16;
  private static final int MIN_AVERAGE_SCALE = 6;
  private static final int MIN_POSTGRES_QUOTIENT_PRECISION = 16;

  /** The engines use different libraries for transcendental functions. */
  private static final int MAX_ULP_COUNT = 2;

  public enum Verdict {
    SAME_ROWS,
    BOTH_FAIL,
    DIFFERENT_ROWS,
    /** The values are equal. */
    DIFFERENT_TYPES,
    ONLY_KEELSON_FAILS,
    /** PostgreSQL lacks the syntax, the function or the signature. */
    ONLY_POSTGRES_REFUSES,
    /** PostgreSQL reports an invalid value. */
    ONLY_POSTGRES_FAILS,
    INTERNAL_ERROR
  }

  /** The result of one engine. The lists are empty if {@code error} is set. */
  public record Outcome(List<TypeKind> types, List<List<Object>> rows, @Nullable Throwable error) {
    @Override
    public String toString() {
      return error == null
          ? types + " " + ValueText.formatValue(rows)
          : error.toString().lines().findFirst().orElseThrow();
    }
  }

  public record Comparison(String query, Verdict verdict, Outcome actual, Outcome expected) {
    @Override
    public String toString() {
      return "%s: %s%n  Keelson: %s%n  PostgreSQL: %s".formatted(verdict, query, actual, expected);
    }
  }

  private final PostgresServer server;
  private final Connection connection;
  private final Path directory;
  private final StringBuilder declarations = new StringBuilder();

  public PostgresOracle(Path directory) throws IOException, SQLException {
    this.directory = directory;
    this.server = PostgresServer.start();
    this.connection = server.openConnection();
    executeStatement("SET TIME ZONE 'UTC'; SET intervalstyle = 'iso_8601'; SET jit = off");
  }

  /** Defines the view {@code name} in both engines. */
  public void createView(String name, String query) throws SQLException {
    String statement = "CREATE VIEW %s AS %s;%n".formatted(name, query);
    executeStatement(statement);
    declarations.append(statement);
  }

  private void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public void assertSameRows(String query) {
    Comparison comparison = compareQuery(query);
    assertThat(comparison.verdict()).as(comparison::toString).isEqualTo(Verdict.SAME_ROWS);
  }

  /** Row order counts only if {@code query} ends with ORDER BY. */
  public Comparison compareQuery(String query) {
    return compareOutcome(runOnKeelson(query), query);
  }

  /** Compares {@code actual} with the outcome of {@code query} on PostgreSQL. */
  public Comparison compareOutcome(Outcome actual, String query) {
    Outcome expected = runOnPostgres(query);
    return new Comparison(query, findVerdict(query, actual, expected), actual, expected);
  }

  private static Verdict findVerdict(String query, Outcome actual, Outcome expected) {
    if (actual.error() != null) {
      if (!(actual.error() instanceof KeelsonException)
          || actual.toString().contains("cannot be planned")) {
        return Verdict.INTERNAL_ERROR;
      }
      return expected.error() == null ? Verdict.ONLY_KEELSON_FAILS : Verdict.BOTH_FAIL;
    }
    if (expected.error() instanceof SQLException e) {
      // SQLSTATE classes 21 and 22 are cardinality violations and data exceptions.
      return e.getSQLState().matches("2[12].*")
          ? Verdict.ONLY_POSTGRES_FAILS
          : Verdict.ONLY_POSTGRES_REFUSES;
    }
    int minRoundedScale =
        query.contains("AVG(")
            ? MIN_AVERAGE_SCALE
            : query.contains("/") ? MIN_QUOTIENT_SCALE : Integer.MAX_VALUE;
    Comparator<Object> order = (left, right) -> compareValues(left, right, minRoundedScale);
    List<List<Object>> actualRows = new ArrayList<>(actual.rows());
    List<List<Object>> expectedRows = new ArrayList<>(expected.rows());
    if (!OUTERMOST_ORDER_BY.matcher(query).find()) {
      actualRows.sort(order);
      expectedRows.sort(order);
    }
    if (order.compare(actualRows, expectedRows) != 0) {
      return Verdict.DIFFERENT_ROWS;
    }
    return actual.types().equals(expected.types()) ? Verdict.SAME_ROWS : Verdict.DIFFERENT_TYPES;
  }

  private Outcome runOnKeelson(String query) {
    try {
      LocalJobRunner.JobResult job = LocalJobRunner.runScript(declarations + query, directory);
      // PostgreSQL has one interval type.
      List<TypeKind> types =
          job.plan().getResults(0).getColumnsList().stream()
              .map(column -> TypeKind.valueOf(column.getType().getKind()))
              .map(kind -> kind == TypeKind.INTERVAL_MONTH ? TypeKind.INTERVAL_DAY : kind)
              .toList();
      return new Outcome(types, job.getRows(), null);
    } catch (RuntimeException | AssertionError e) {
      return new Outcome(List.of(), List.of(), e);
    }
  }

  private Outcome runOnPostgres(String query) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      List<TypeKind> types = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        types.add(getTypeKind(result, column));
      }
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= types.size(); column++) {
          row.add(readValue(result, column));
        }
        rows.add(row);
      }
      return new Outcome(types, rows, null);
    } catch (SQLException e) {
      return new Outcome(List.of(), List.of(), e);
    }
  }

  private static TypeKind getTypeKind(ResultSet result, int column) throws SQLException {
    String name = result.getMetaData().getColumnTypeName(column);
    return switch (name) {
      case "bool" -> TypeKind.BOOLEAN;
      case "int2" -> TypeKind.SMALLINT;
      case "int4" -> TypeKind.INTEGER;
      case "int8" -> TypeKind.BIGINT;
      case "float4" -> TypeKind.REAL;
      case "float8" -> TypeKind.DOUBLE;
      case "numeric" -> TypeKind.DECIMAL;
      case "bytea" -> TypeKind.VARBINARY;
      case "date" -> TypeKind.DATE;
      case "time" -> TypeKind.TIME;
      case "timestamp" -> TypeKind.TIMESTAMP;
      case "timestamptz" -> TypeKind.TIMESTAMP_TZ;
      case "interval" -> TypeKind.INTERVAL_DAY;
      case "record" -> TypeKind.ROW;
      default -> name.startsWith("_") ? TypeKind.ARRAY : TypeKind.VARCHAR;
    };
  }

  private static @Nullable Object readValue(ResultSet result, int column) throws SQLException {
    String text = result.getString(column);
    if (text == null) {
      return null;
    }
    return switch (getTypeKind(result, column)) {
      case DATE -> result.getObject(column, LocalDate.class);
      case TIME -> result.getObject(column, LocalTime.class);
      case TIMESTAMP -> result.getObject(column, LocalDateTime.class);
      case TIMESTAMP_TZ -> result.getObject(column, OffsetDateTime.class).toInstant();
      case INTERVAL_DAY -> text.matches("P[^T]*[YM].*") ? text : Duration.parse(text);
      case ARRAY -> {
        List<Object> elements = new ArrayList<>();
        try (ResultSet entries = result.getArray(column).getResultSet()) {
          while (entries.next()) {
            elements.add(readValue(entries, 2));
          }
        }
        yield elements;
      }
      default -> result.getObject(column);
    };
  }

  private static int compareValues(
      @Nullable Object left, @Nullable Object right, int minRoundedScale) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    if (left instanceof List<?> leftList && right instanceof List<?> rightList) {
      for (int index = 0; index < Math.min(leftList.size(), rightList.size()); index++) {
        int order = compareValues(leftList.get(index), rightList.get(index), minRoundedScale);
        if (order != 0) {
          return order;
        }
      }
      return leftList.size() - rightList.size();
    }
    return left instanceof Number leftNumber && right instanceof Number rightNumber
        ? compareNumbers(leftNumber, rightNumber, minRoundedScale)
        : formatValue(left).compareTo(formatValue(right));
  }

  private static String formatValue(Object value) {
    return ValueText.formatValue(
        value instanceof Period period
            ? period.isZero() ? Duration.ZERO : period.normalized()
            : value);
  }

  /**
   * Compares Keelson's number with PostgreSQL's. A DECIMAL may be rounded only if it has at least
   * {@code minRoundedScale} fractional digits.
   */
  private static int compareNumbers(Number actual, Number expected, int minRoundedScale) {
    if (expected instanceof Float) {
      // Adding zero turns -0.0 into 0.0.
      return Float.compare(actual.floatValue() + 0f, expected.floatValue() + 0f);
    }
    if (actual instanceof Double || actual instanceof Float || expected instanceof Double) {
      double difference = Math.abs(actual.doubleValue() - expected.doubleValue());
      return actual instanceof Double
              && Double.isFinite(difference)
              && difference <= MAX_ULP_COUNT * Math.ulp(expected.doubleValue())
          ? 0
          : Double.compare(actual.doubleValue() + 0d, expected.doubleValue() + 0d);
    }
    BigDecimal actualDecimal = new BigDecimal(actual.toString());
    BigDecimal expectedDecimal = new BigDecimal(expected.toString());
    if (actualDecimal.scale() < minRoundedScale) {
      return actualDecimal.compareTo(expectedDecimal);
    }
    int scale =
        expectedDecimal.precision() >= MIN_POSTGRES_QUOTIENT_PRECISION
            ? Math.min(actualDecimal.scale(), expectedDecimal.scale())
            : actualDecimal.scale();
    return actualDecimal
        .setScale(scale, RoundingMode.HALF_UP)
        .compareTo(expectedDecimal.setScale(scale, RoundingMode.HALF_UP));
  }

  @Override
  public void close() throws IOException, SQLException {
    try (server) {
      connection.close();
    }
  }
}
