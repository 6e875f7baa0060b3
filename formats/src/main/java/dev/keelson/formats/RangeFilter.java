package dev.keelson.formats;

import dev.keelson.columnar.Field;
import java.util.function.Function;

/** Decides from value ranges whether a part of a table can hold a row that a query needs. */
@FunctionalInterface
public interface RangeFilter {
  /** Returns false only if no row within {@code ranges} matches. */
  boolean canMatch(Function<Field, ValueRange> ranges);
}
