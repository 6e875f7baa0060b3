package dev.keelson.spi;

import dev.keelson.columnar.Field;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The SQL expressions that a stored table applies to new rows. A supplier returns its expression in
 * Keelson's dialect, or throws {@code UNSUPPORTED}, so only a job that needs it is refused.
 *
 * @param columns the columns that the expressions can read
 * @param conditionsByDescription conditions that must be true for each new row
 * @param generatedValuesByColumn the values of the columns that are computed from the others
 * @param defaultValuesByColumn the values of the other columns, if a statement omits them
 */
public record RowRules(
    List<Field> columns,
    Map<String, Supplier<String>> conditionsByDescription,
    Map<String, Supplier<String>> generatedValuesByColumn,
    Map<String, Supplier<String>> defaultValuesByColumn) {
  public static final RowRules NONE = new RowRules(List.of(), Map.of(), Map.of(), Map.of());

  public boolean isEmpty() {
    return conditionsByDescription.isEmpty()
        && generatedValuesByColumn.isEmpty()
        && defaultValuesByColumn.isEmpty();
  }
}
