package dev.keelson.connectors.table.format;

import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/** The schema and the properties of a table. Immutable and thread-safe. */
public interface TableMetadata {
  /** Throws {@code UNSUPPORTED} if Keelson lacks the type of a column. */
  TableSchema getSchema();

  /** Throws like {@link #getSchema}. */
  FileCodec getCodec();

  /** Returns the primary key with which Keelson created the table, which may be empty. */
  List<String> getPrimaryKey();

  boolean isAppendOnly();

  /** Returns false if no writer is expected to have deleted rows from a live file. */
  boolean mayHaveDeletedRows();

  /**
   * Throws if the table has a condition on its rows that a sink with {@code table} does not check.
   */
  void checkRulesEnforced(TableDefinition table);
}
