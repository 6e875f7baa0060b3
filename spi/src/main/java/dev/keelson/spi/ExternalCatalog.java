package dev.keelson.spi;

import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Optional;

/**
 * The schemas and tables of another system's catalog, as the planner sees them. Names are in lower
 * case, and lack the catalog's name. Each method may ask the server. Thread-safe.
 */
public interface ExternalCatalog {
  /** Throws unless the server accepts the catalog's options. */
  void checkConnection();

  List<String> listSchemas();

  boolean hasSchema(String schemaName);

  /** Returns no name for a schema that does not exist. */
  List<String> listTables(String schemaName);

  /** Returns a definition without columns, by which a job reads and writes the table. */
  Optional<TableDefinition> findTable(String schemaName, String tableName);

  /**
   * Returns the columns, partitioning, constraints and comments of a table, and its properties as
   * options.
   */
  Optional<TableDefinition> describeTable(String schemaName, String tableName);

  /**
   * Returns the definition of a sink that creates the table {@code declaration}, whose options are
   * table properties. Its columns have the types that the table stores. No reader sees a change.
   *
   * @param replacedTable the result of {@link #findTable}, if the sink replaces that table
   */
  TableDefinition defineTable(
      String schemaName,
      String tableName,
      TableDefinition declaration,
      Optional<TableDefinition> replacedTable);

  /**
   * Creates a schema at once, because {@link #defineTable} needs it. Returns false if it exists,
   * unless an earlier attempt to plan the same job has created it.
   */
  boolean createSchema(String schemaName, Optional<String> comment);

  /** Returns the definition of a sink without rows, whose commit drops the empty schema. */
  TableDefinition defineSchemaDrop(String schemaName);

  /** Like {@link #defineSchemaDrop}, for a result of {@link #findTable}. */
  TableDefinition defineTableDrop(TableDefinition table);

  /** Like {@link #defineTableDrop}, for a commit that gives {@code table} another name. */
  TableDefinition defineRename(TableDefinition table, String schemaName, String tableName);
}
