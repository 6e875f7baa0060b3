package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Refuses the names of columns and ROW fields that Spark rejects without column mapping. */
public final class ColumnNameCheck {
  private static final CharMatcher RESERVED_CHARACTERS = CharMatcher.anyOf(" ,;{}()\n\t=");

  private ColumnNameCheck() {}

  /** Accepts the names in {@code storedSchema}, so that an existing table can be replaced. */
  public static void checkNames(DeltaTarget target, JsonNode storedSchema) {
    checkFields(
        target, target.layout().columns(), Set.copyOf(storedSchema.findValuesAsText("name")));
  }

  private static void checkFields(DeltaTarget target, List<Field> fields, Set<String> storedNames) {
    Set<String> lowerCaseNames = new HashSet<>();
    for (Field field : fields) {
      String name = field.name();
      if ((name.isEmpty() || RESERVED_CHARACTERS.matchesAnyOf(name))
          && !storedNames.contains(name)) {
        throw createError(
            target, name, "is empty or has a space, a tab, a line feed or one of ,;{}()=");
      }
      if (!lowerCaseNames.add(name.toLowerCase(Locale.ROOT))) {
        throw createError(target, name, "equals another one, ignoring case");
      }
      if (field.type().kind() == TypeKind.ROW && field.type().fields().isEmpty()) {
        throw createError(target, name, "belongs to a ROW without fields");
      }
      checkFields(target, field.type().fields(), storedNames);
    }
  }

  private static KeelsonException createError(DeltaTarget target, String name, String defect) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot create %s, because Spark would reject its schema: the column or field name '%s' %s"
            .formatted(target.getDisplayName(), name, defect));
  }
}
