package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;

/** Gives the same tables to DuckDB and to scripts, and compares the rows of a query on both. */
public final class DuckDbOracle implements AutoCloseable {
  private static final int FILES_PER_TABLE = 3;
  private static final Pattern OUTERMOST_ORDER_BY = Pattern.compile("ORDER BY\\s[^()]*$");

  /** DuckDB adds floating-point numbers in an arbitrary order, and divides decimals as doubles. */
  private static final double RELATIVE_TOLERANCE = 1e-12;

  /** Above this magnitude, the tolerance grows only by {@link #LARGE_VALUE_RELATIVE_TOLERANCE}. */
  private static final double LARGE_VALUE = 1e6;

  private static final double LARGE_VALUE_RELATIVE_TOLERANCE = 1e-13;

  /** Covers the cancellation in DuckDB's sums whose exact value is near zero. */
  private static final double ABSOLUTE_TOLERANCE = 1e-12;

  /** No DECIMAL with fewer fractional digits is a rounded average or quotient. */
  private static final int MIN_ROUNDED_SCALE = 6;

  private final Connection connection;
  private final Path directory;
  private final StringBuilder declarations = new StringBuilder();

  public DuckDbOracle(Path directory) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "2");
    this.connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    this.directory = directory;
    execute("SET integer_division = true");
    execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns false if {@code timeoutSeconds} have cancelled the statement. */
  public boolean tryExecute(String sql, int timeoutSeconds) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(timeoutSeconds);
      statement.execute(sql);
      return true;
    } catch (SQLException e) {
      if (!e.getMessage().contains("INTERRUPT")) {
        throw e;
      }
      return false;
    }
  }

  /** Writes each DuckDB table as several Parquet files, and declares it for scripts. */
  public void exportTables() throws SQLException {
    for (List<Object> row : queryRows("SELECT table_name FROM duckdb_tables()")) {
      Object name = row.getFirst();
      Path tableDirectory = directory.resolve(name.toString());
      assertThat(tableDirectory.toFile().mkdir()).isTrue();
      for (int part = 0; part < FILES_PER_TABLE; part++) {
        execute(
            "COPY (FROM %s WHERE rowid %% %d = %d) TO '%s/part-%d.parquet'"
                .formatted(name, FILES_PER_TABLE, part, tableDirectory, part));
      }
      declareTable(name.toString());
    }
  }

  /** Declares the Parquet files in the subdirectory {@code name} for scripts. */
  public void declareTable(String name) {
    declarations.append(
        "CREATE TABLE %s WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s');%n"
            .formatted(name, directory.resolve(name)));
  }

  public String getDeclarations() {
    return declarations.toString();
  }

  public List<List<Object>> queryRows(String sql) throws SQLException {
    return queryRows(connection, sql);
  }

  public static List<List<Object>> queryRows(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getObject(column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /**
   * Asserts that a query gives DuckDB's rows in each of {@code configurations}. If DuckDB cannot
   * run it, {@code text} continues with the line {@code -- DuckDB:} and an equivalent query.
   */
  public void assertSameRows(String text, List<PlanConfiguration> configurations)
      throws SQLException {
    List<String> variants = List.of(text.split("\n-- DuckDB:\n", 2));
    String query = variants.getFirst();
    List<List<Object>> expectedRows = queryRows(variants.getLast());
    boolean isOrdered = OUTERMOST_ORDER_BY.matcher(query).find();
    for (PlanConfiguration configuration : configurations) {
      LocalJobRunner.JobResult job =
          LocalJobRunner.runScript(
              declarations + query, directory, configuration, query.hashCode());
      assertThat(normalizeRows(job.getRows(), isOrdered))
          .as(() -> "%s%n%s%n%s".formatted(query, configuration, job.describeStages()))
          .usingElementComparator(DuckDbOracle::compareRows)
          .isEqualTo(normalizeRows(expectedRows, isOrdered));
    }
  }

  private static List<List<Object>> normalizeRows(List<List<Object>> rows, boolean isOrdered) {
    var normalized = rows.stream().map(row -> row.stream().map(DuckDbOracle::normalize).toList());
    return (isOrdered ? normalized : normalized.sorted(DuckDbOracle::compareRows)).toList();
  }

  private static Object normalize(Object value) {
    return switch (value) {
      case null -> null;
      case Double number when !Double.isFinite(number) -> number.toString();
      case Double number -> number;
      case Float number -> normalize(number.doubleValue());
      case Number number -> new BigDecimal(number.toString());
      case Timestamp time -> time.toLocalDateTime().toString();
      case Date date -> date.toLocalDate().toString();
      case OffsetDateTime time -> time.toInstant().toString();
      default -> value.toString();
    };
  }

  private static int compareRows(List<?> left, List<?> right) {
    Comparator<Object> comparator = Comparator.nullsFirst(DuckDbOracle::compareValues);
    for (int column = 0; column < Math.min(left.size(), right.size()); column++) {
      int order = comparator.compare(left.get(column), right.get(column));
      if (order != 0) {
        return order;
      }
    }
    return left.size() - right.size();
  }

  private static int compareValues(Object left, Object right) {
    if (left instanceof BigDecimal leftNumber && right instanceof BigDecimal rightNumber) {
      return leftNumber.compareTo(rightNumber);
    }
    if (left instanceof Number leftNumber && right instanceof Number rightNumber) {
      return left instanceof BigDecimal
          ? compareWithDouble(leftNumber, rightNumber.doubleValue())
          : -compareWithDouble(rightNumber, leftNumber.doubleValue());
    }
    if (left instanceof Number || right instanceof Number) {
      return left instanceof Number ? -1 : 1;
    }
    return left.toString().compareTo(right.toString());
  }

  private static int compareWithDouble(Number number, double other) {
    double tolerance =
        Math.max(
            Math.clamp(
                RELATIVE_TOLERANCE * Math.abs(other),
                ABSOLUTE_TOLERANCE,
                RELATIVE_TOLERANCE * LARGE_VALUE),
            LARGE_VALUE_RELATIVE_TOLERANCE * Math.abs(other));
    if (number instanceof BigDecimal decimal) {
      if (decimal.scale() <= 0) {
        return decimal.compareTo(new BigDecimal(other));
      }
      tolerance += decimal.scale() >= MIN_ROUNDED_SCALE ? decimal.ulp().doubleValue() / 2 : 0;
    }
    double difference = number.doubleValue() - other;
    return Math.abs(difference) <= tolerance ? 0 : (int) Math.signum(difference);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
