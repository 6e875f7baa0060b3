package dev.keelson.api.function;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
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
  /** Returns the type of the result, or throws if {@code argumentTypes} are not acceptable. */
  DataType getResultType(List<DataType> argumentTypes);

  /** Receives one row's arguments, in which null is NULL. */
  void addRow(List<@Nullable Object> arguments);

  @Nullable Object getResult();
}
