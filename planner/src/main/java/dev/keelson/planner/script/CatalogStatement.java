package dev.keelson.planner.script;

import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.Grant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A statement that changes the catalog, other than the creation of a table or a view. */
public sealed interface CatalogStatement extends Statement {
  /**
   * {@code CREATE [OR REPLACE] CATALOG [IF NOT EXISTS] subject WITH (options)}. The subject is in
   * lower case.
   */
  record CreateCatalog(Token subject, ConflictPolicy conflictPolicy, Map<String, String> options)
      implements CatalogStatement {
    /** Omits the options, which have secrets. */
    @Override
    public String toString() {
      return "CreateCatalog[" + subject.value() + "]";
    }
  }

  /** {@code DROP CATALOG [IF EXISTS] subject}. */
  record DropCatalog(Token subject, boolean ignoresMissing) implements CatalogStatement {}

  /** {@code CREATE SCHEMA [IF NOT EXISTS] subject [COMMENT 'comment']}. */
  record CreateSchema(Token subject, boolean ignoresExisting, Optional<String> comment)
      implements CatalogStatement {}

  /** {@code DROP kind [IF EXISTS] subject}, for a schema with an optional CASCADE. */
  record Drop(Token subject, Kind kind, boolean ignoresMissing, boolean cascades)
      implements CatalogStatement {}

  /** {@code ALTER kind [IF EXISTS] subject RENAME TO newName}. */
  record Rename(Token subject, Kind kind, boolean ignoresMissing, Token newName)
      implements CatalogStatement {}

  /** {@code COMMENT ON kind subject IS 'text'}. The text of {@code IS NULL} is empty. */
  record Comment(Token subject, Kind kind, String text) implements CatalogStatement {}

  /** {@code COMMENT ON COLUMN subject.columnName IS 'text'}. */
  record ColumnComment(Token subject, String columnName, String text) implements CatalogStatement {}

  /** {@code GRANT ... ON SCHEMA subject TO ...}, or {@code REVOKE ... FROM ...}. */
  record ChangeGrants(Token subject, boolean isRevocation, List<Grant> grants)
      implements CatalogStatement {}

  /** {@code IMPORT CATALOG FROM 'subject'}. */
  record ImportCatalog(Token subject) implements CatalogStatement {}
}
