package dev.keelson.testservices;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The library delta-rs, in one Python process per JVM. Queries and predicates are in DataFusion's
 * SQL, in which the table is named {@code target}. A refusal is an {@link EngineException}.
 */
public final class DeltaRs {
  private static final Supplier<EngineProcess> PROCESS =
      Suppliers.memoize(() -> EngineProcess.startPython("test-python", "delta_rs_driver.py"));

  private DeltaRs() {}

  /** Returns the rows of {@code query} with each value as Python's text, or null for NULL. */
  public static List<List<@Nullable String>> runQuery(Path table, String query) {
    return callFunction("run_query", table, query);
  }

  /** Appends the rows of {@code query}, and creates the table if it does not exist. */
  public static void appendRows(Path table, String query) {
    callFunction("write_rows", table, query, "append");
  }

  /** Replaces the rows that satisfy {@code predicate} by the rows of {@code query}. */
  public static void overwriteRows(Path table, String predicate, String query) {
    callFunction("write_rows", table, query, "overwrite", predicate);
  }

  /** Like {@link #overwriteRows}, and gives the table the columns of {@code query}. */
  public static void overwriteSchema(Path table, String predicate, String query) {
    callFunction("write_rows", table, query, "overwrite", predicate, "overwrite");
  }

  public static void deleteRows(Path table, String predicate) {
    callFunction("delete_rows", table, predicate);
  }

  /** Adds a CHECK constraint with {@code predicate} as its condition. */
  public static void addConstraint(Path table, String name, String predicate) {
    callFunction("add_constraint", table, name, predicate);
  }

  public static void createCheckpoint(Path table) {
    callFunction("create_checkpoint", table);
  }

  private static List<List<@Nullable String>> callFunction(
      String name, Path table, String... arguments) {
    return PROCESS.get().sendRequest(List.of(name, table.toString(), List.of(arguments)));
  }
}
