package dev.keelson.planner.catalog;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;

/**
 * The name of a table or a view.
 *
 * @param schemaName is empty if the name is not qualified
 */
public record TableName(String schemaName, String simpleName) {
  public static final String CATALOG_NAME = "keelson";

  public static TableName createUnqualified(String simpleName) {
    return new TableName("", simpleName);
  }

  /** Parses the parts of {@code [[keelson.]schema.]table}. */
  public static TableName parseParts(List<String> parts) {
    return parts.size() == 1
        ? createUnqualified(parts.getFirst())
        : new TableName(parseSchemaName(parts.subList(0, parts.size() - 1)), parts.getLast());
  }

  /** Parses the parts of {@code [keelson.]schema}. */
  public static String parseSchemaName(List<String> parts) {
    if (parts.size() > 1) {
      validateCatalogName(String.join(".", parts.subList(0, parts.size() - 1)));
    }
    if (parts.getLast().isEmpty()) {
      throw new KeelsonException(ErrorCode.INVALID_SQL, "The name of a schema is empty");
    }
    return parts.getLast();
  }

  public static void validateCatalogName(String name) {
    if (!name.equalsIgnoreCase(CATALOG_NAME)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Catalog '%s' not found; expected %s".formatted(name, CATALOG_NAME));
    }
  }

  public boolean isQualified() {
    return !schemaName.isEmpty();
  }

  /** Returns one part, or all three of a qualified name. */
  public List<String> listParts() {
    return isQualified() ? List.of(CATALOG_NAME, schemaName, simpleName) : List.of(simpleName);
  }

  @Override
  public String toString() {
    return isQualified() ? schemaName + "." + simpleName : simpleName;
  }
}
