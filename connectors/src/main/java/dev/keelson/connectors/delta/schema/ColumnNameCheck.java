package dev.keelson.connectors.delta.schema;

import com.google.common.base.CharMatcher;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/** Refuses the names of columns and ROW fields that Spark rejects. */
public final class ColumnNameCheck {
  /** Column mapping allows them. */
  private static final CharMatcher RESERVED_CHARACTERS = CharMatcher.anyOf(" ,;{}()\n\t=");

  private static final List<String> CHANGE_FEED_COLUMNS =
      List.of("_change_type", "_commit_version", "_commit_timestamp");

  private ColumnNameCheck() {}

  /**
   * Accepts the names in the schema of {@code stored}, so that an existing table can be replaced.
   */
  public static void checkNames(String tableUri, List<Field> columns, DeltaMetadata stored) {
    Set<String> storedNames = Set.copyOf(stored.schema().findValuesAsText("name"));
    checkFields(
        tableUri,
        columns,
        name ->
            storedNames.contains(name)
                || (!name.isEmpty()
                    && (stored.mapsColumns() || RESERVED_CHARACTERS.matchesNoneOf(name))));
  }

  /**
   * Returns {@code metadata}, unless it has a change data feed and a column of the same name as one
   * of the feed's.
   */
  static DeltaMetadata checkReservedNames(String tableUri, DeltaMetadata metadata) {
    for (String name : CHANGE_FEED_COLUMNS) {
      if (metadata.isEnabled(DeltaMetadata.CHANGE_DATA_FEED)
          && ColumnProperties.findField(metadata.schema(), name).isPresent()) {
        throw createError(tableUri, name, "is reserved for the change data feed");
      }
    }
    return metadata;
  }

  private static void checkFields(
      String tableUri, List<Field> fields, Predicate<String> isValidName) {
    Set<String> lowerCaseNames = new HashSet<>();
    for (Field field : fields) {
      String name = field.name();
      if (!isValidName.test(name)) {
        throw createError(
            tableUri, name, "is empty or has a space, a tab, a line feed or one of ,;{}()=");
      }
      if (!lowerCaseNames.add(name.toLowerCase(Locale.ROOT))) {
        throw createError(tableUri, name, "equals another one, ignoring case");
      }
      if (field.type().kind() == TypeKind.ROW && field.type().fields().isEmpty()) {
        throw createError(tableUri, name, "belongs to a ROW without fields");
      }
      checkFields(tableUri, field.type().fields(), isValidName);
    }
  }

  private static KeelsonException createError(String tableUri, String name, String defect) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot write Delta table %s, because Spark would reject its schema: the column or field name '%s' %s"
            .formatted(tableUri, name, defect));
  }
}
