package dev.keelson.api.function;

import dev.keelson.columnar.ColumnValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined aggregate function: a public class with a public constructor without parameters.
 * Values have the Java classes that {@link ColumnValues} lists.
 *
 * <p>Each group gets a new instance, which receives all of the group's rows: in the order of the
 * call's ORDER BY clause, and then of the arguments. A group without rows has the result NULL.
 */
public interface AggregateFunction {

  /** Receives one row's arguments, in which null is NULL. */
  void addRow(List<@Nullable Object> arguments);

  /**
   * Returns the result of the rows so far, without changing the state: over a growing window frame,
   * more rows follow. The implementation's return type gives the SQL type, as for a {@link
   * ScalarFunction}.
   */
  @Nullable Object getResult();

  /**
   * Returns the approximate size of this instance's state. A function whose state grows with its
   * rows overrides it. The worker then leaves that memory free, and fails the job with {@code
   * OUT_OF_MEMORY} instead of exhausting its heap. It is called once per few thousand rows, and
   * more often at first or if the state grows fast.
   */
  default long getRetainedBytes() {
    return 0;
  }
}
