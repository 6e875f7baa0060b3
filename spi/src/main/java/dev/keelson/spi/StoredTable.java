package dev.keelson.spi;

import dev.keelson.protocol.plan.TableDefinition;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * A table whose storage is the only record of its schema, so that a catalog entry follows every
 * change of it.
 */
public interface StoredTable {
  /** Throws, without I/O, unless {@link #createIfAbsent} accepts the declaration. */
  void validateDeclaration();

  /** Creates the declared table without rows. Any number of callers may do so at once. */
  void createIfAbsent();

  /**
   * Returns the columns, partitioning, constraints and comments, or nothing if the table does not
   * exist.
   */
  Optional<TableDefinition> readSchema();

  /**
   * Returns the keys of the declared options that the storage records when it creates the table.
   */
  Set<String> listStoredOptionKeys();

  /** Throws unless the existing table has the declared values of {@link #listStoredOptionKeys}. */
  void validateStoredOptions();

  /** Returns how long removed rows stay in the storage, or nothing if they stay forever. */
  Optional<Duration> readRetention();
}
