package dev.keelson.planner.catalog;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.CatalogEntryOrBuilder;
import dev.keelson.protocol.plan.CatalogRead;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The name of a table or a view.
 *
 * @param schemaName is empty if the name is not qualified
 */
public record TableName(String schemaName, String simpleName) implements Comparable<TableName> {
  public static final String CATALOG_NAME = "keelson";

  /** The schemas of the catalog {@code system}, each with that catalog's name. */
  private static final Set<String> SYSTEM_SCHEMA_NAMES = Set.of("system.jdbc", "system.metadata");

  public static TableName createUnqualified(String simpleName) {
    return new TableName("", simpleName);
  }

  /** Parses the parts of {@code [[keelson.]schema.]table}. */
  public static TableName parseParts(List<String> parts) {
    if (parts.size() == 3
        && new TableName(parts.getFirst() + "." + parts.get(1), parts.getLast())
            instanceof TableName name
        && name.isSystem()) {
      return name;
    }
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

  /**
   * Returns the name under which the catalog keeps a schema. It precedes the names of its tables.
   */
  public static TableName ofSchema(String schemaName) {
    return new TableName(schemaName, "").toLowerCase();
  }

  public static TableName ofEntry(CatalogEntryOrBuilder entry) {
    return new TableName(entry.getSchemaName(), entry.getTableName());
  }

  public static TableName ofRead(CatalogRead read) {
    return new TableName(read.getSchemaName(), read.getTableName());
  }

  /** Returns the spelling that the catalog uses. */
  public TableName toLowerCase() {
    return new TableName(schemaName.toLowerCase(Locale.ROOT), simpleName.toLowerCase(Locale.ROOT));
  }

  @Override
  public int compareTo(TableName other) {
    int order = schemaName.compareTo(other.schemaName);
    return order != 0 ? order : simpleName.compareTo(other.simpleName);
  }

  public boolean isSystem() {
    return SYSTEM_SCHEMA_NAMES.contains(schemaName.toLowerCase(Locale.ROOT));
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
    return schemaName + (isQualified() && !simpleName.isEmpty() ? "." : "") + simpleName;
  }
}
