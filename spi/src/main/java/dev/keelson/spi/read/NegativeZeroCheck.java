package dev.keelson.spi.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fails a scan that reads -0.0 from one of the table's {@code positive_zero_columns}. A column has
 * only one zero, so each reader reports a -0.0 before it drops the sign. Only the scan's thread
 * calls it.
 */
public final class NegativeZeroCheck {
  private static final ScopedValue<NegativeZeroCheck> CURRENT = ScopedValue.newInstance();

  private final Map<String, String> columnsByStoredName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable String failedColumn;

  private NegativeZeroCheck() {}

  /**
   * Runs {@code scan}, and then throws if it has read such a value. An error within a reader would
   * count as a malformed record.
   */
  public static void runScan(TableDefinition table, Runnable scan) {
    NegativeZeroCheck check = new NegativeZeroCheck();
    table.getPositiveZeroColumnsList().forEach(name -> check.columnsByStoredName.put(name, name));
    try {
      ScopedValue.where(CURRENT, check).run(scan);
    } catch (RuntimeException e) {
      // A consumer that needs no more rows also ends the scan with an exception.
      check.throwIfFailed(table);
      throw e;
    }
    check.throwIfFailed(table);
  }

  private void throwIfFailed(TableDefinition table) {
    if (failedColumn != null) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Column %s of table %s has the value -0.0, which is read without its sign, but the query's text or quotient depends on the sign of a zero; write x + 0 to make the zero positive"
              .formatted(failedColumn, table.getName()));
    }
  }

  /** Tells that a reader reports the table's {@code column} as {@code storedName}. */
  public static void addStoredName(String column, String storedName) {
    if (isChecked(column)) {
      CURRENT.get().columnsByStoredName.putIfAbsent(storedName, column);
    }
  }

  public static boolean isChecked(String column) {
    return CURRENT.isBound() && CURRENT.get().columnsByStoredName.containsKey(column);
  }

  public static void reportNegativeZero(String column) {
    if (isChecked(column)) {
      CURRENT.get().failedColumn = CURRENT.get().columnsByStoredName.get(column);
    }
  }

  /** Reports {@code value}, an object of {@code ColumnValues}, if it is or contains -0.0. */
  public static void checkObject(String column, @Nullable Object value) {
    if (isChecked(column) && containsNegativeZero(value)) {
      reportNegativeZero(column);
    }
  }

  private static boolean containsNegativeZero(@Nullable Object value) {
    return switch (value) {
      case Double number -> number.equals(-0.0);
      case Float number -> number.equals(-0.0f);
      case Collection<?> components ->
          components.stream().anyMatch(NegativeZeroCheck::containsNegativeZero);
      case Map<?, ?> map ->
          containsNegativeZero(map.keySet()) || containsNegativeZero(map.values());
      case null, default -> false;
    };
  }
}
