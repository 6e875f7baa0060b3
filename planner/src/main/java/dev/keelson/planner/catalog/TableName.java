package dev.keelson.planner.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.CatalogEntryOrBuilder;
import dev.keelson.protocol.plan.CatalogRead;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The name of a table or a view.
 *
 * <p>The schema name of another catalog's table is {@code catalog.schema}. In a name that a script
 * has written, a schema name without a dot is relative to the current catalog, and the prefix
 * {@code keelson.} makes it absolute; see {@link #resolveSchemaName}.
 *
 * @param schemaName is empty if the name is not qualified
 */
public record TableName(String schemaName, String simpleName) implements Comparable<TableName> {
  public static final String CATALOG_NAME = "keelson";

  /** The information schema of all catalogs, which the other system views read. */
  public static final String SYSTEM_INFORMATION_SCHEMA = "system.information_schema";

  private static final String ABSOLUTE_PREFIX = CATALOG_NAME + ".";

  /** The schemas of the catalog {@code system}, each with that catalog's name. */
  private static final Set<String> SYSTEM_SCHEMA_NAMES =
      Set.of("system.jdbc", "system.metadata", SYSTEM_INFORMATION_SCHEMA);

  public static TableName createUnqualified(String simpleName) {
    return new TableName("", simpleName);
  }

  /** Parses the parts of {@code [[catalog.]schema.]table}. */
  public static TableName parseParts(List<String> parts) {
    return parts.size() == 1
        ? createUnqualified(parts.getFirst())
        : new TableName(parseSchemaName(parts.subList(0, parts.size() - 1)), parts.getLast());
  }

  /**
   * Parses the parts of {@code [catalog.]schema}. The schema of another catalog can have several.
   */
  public static String parseSchemaName(List<String> parts) {
    if (parts.contains("")) {
      throw new KeelsonException(ErrorCode.INVALID_SQL, "The name of a schema is empty");
    }
    String name = String.join(".", parts);
    return parts.size() == 1 && name.contains(".") ? formatAbsoluteName(name) : name;
  }

  /** Returns a spelling of a resolved schema name that does not depend on the current catalog. */
  public static String formatAbsoluteName(String schemaName) {
    return ABSOLUTE_PREFIX + schemaName;
  }

  /**
   * Returns the catalog's form of the written {@code schemaName} while {@code catalogName} is
   * current.
   */
  public static String resolveSchemaName(String schemaName, String catalogName) {
    String name = schemaName.toLowerCase(Locale.ROOT);
    return name.contains(".") || catalogName.equals(CATALOG_NAME)
        ? removeAbsolutePrefix(name)
        : catalogName + "." + name;
  }

  private static String removeAbsolutePrefix(String schemaName) {
    return schemaName.regionMatches(true, 0, ABSOLUTE_PREFIX, 0, ABSOLUTE_PREFIX.length())
        ? schemaName.substring(ABSOLUTE_PREFIX.length())
        : schemaName;
  }

  /** Returns the text before the first dot of {@code schemaName}, or the cluster's own catalog. */
  public static String parseCatalogName(String schemaName) {
    int dotIndex = schemaName.indexOf('.');
    return dotIndex < 0 ? CATALOG_NAME : schemaName.substring(0, dotIndex);
  }

  /**
   * Returns the name under which the catalog keeps another catalog. No schema of that one has it.
   */
  public static TableName ofCatalog(String catalogName) {
    return ofSchema(catalogName + ".");
  }

  /** Returns the parts that {@link #parseParts} converts into this name. */
  public List<String> listWrittenParts() {
    return isQualified()
        ? Stream.concat(Splitter.on('.').limit(2).splitToStream(schemaName), Stream.of(simpleName))
            .toList()
        : List.of(simpleName);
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
    if (simpleName.isEmpty()) {
      return CharMatcher.is('.').trimTrailingFrom(schemaName);
    }
    return isQualified() ? removeAbsolutePrefix(schemaName) + "." + simpleName : simpleName;
  }
}
