package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.util.Optional;

/** The rules that all CREATE statements share. */
final class Declarations {
  private Declarations() {}

  /** Returns whether a statement that creates a table or view takes effect. */
  static boolean acceptRelationName(ScriptScope scope, Token name, ConflictPolicy policy) {
    return acceptName(name, policy, scope.findLocalRelation(name.value()).isPresent());
  }

  /**
   * Returns whether a CREATE statement takes effect, and throws if {@code policy} refuses a taken
   * name.
   */
  static boolean acceptName(Token name, ConflictPolicy policy, boolean isTaken) {
    if (isTaken && policy == ConflictPolicy.FAIL) {
      throw name.createError(ErrorCode.INVALID_SQL, name.value() + " is already defined");
    }
    return !isTaken || policy == ConflictPolicy.REPLACE;
  }

  /**
   * Returns the catalog's name for what a CREATE statement defines, or nothing if that is local.
   */
  static Optional<TableName> findCatalogName(ScriptScope scope, Token name, boolean isTemporary) {
    return isTemporary ? Optional.empty() : scope.qualifyName(name.getTableName());
  }

  /** Like {@link #acceptName}, for an entry of the catalog. */
  static boolean acceptCatalogName(
      CatalogEditor editor, TableName name, CatalogEntry.Kind kind, ConflictPolicy policy) {
    CatalogEntry existing = editor.findEntryToChange(name).orElse(null);
    if (!CatalogEntries.isContainer(kind)) {
      editor.requireSchema(name.schemaName());
    }
    if (existing == null || policy == ConflictPolicy.IGNORE) {
      return existing == null;
    }
    if (policy == ConflictPolicy.FAIL || existing.getKind() != kind) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The %s already exists".formatted(CatalogEntries.describeEntry(existing)));
    }
    return true;
  }

  /**
   * Throws unless {@code declaration}, which is of no external catalog, is partitioned only by
   * columns.
   */
  static void rejectTransforms(Statement.CreateTable declaration) {
    if (declaration.table().getPartitionTransformsCount() > 0) {
      throw declaration
          .subject()
          .createError(
              ErrorCode.UNSUPPORTED,
              "Only a table of an Iceberg catalog can be partitioned by a transform; expected column names in PARTITIONED BY");
    }
  }

  /** Returns a table that exists only in the script, with absolute paths. */
  static TableDefinition resolveLocalTable(
      Statement.CreateTable declaration, ScriptRequest request) {
    if (declaration.table().getOptionsCount() == 0) {
      throw declaration
          .subject()
          .createError(
              ErrorCode.INVALID_SQL,
              "Table %s exists only in this script, so it needs WITH (options). A managed table needs a schema, by its name or by USE"
                  .formatted(declaration.subject().value()));
    }
    return resolvePaths(declaration, request);
  }

  /** Returns the declared table with absolute paths. */
  static TableDefinition resolvePaths(Statement.CreateTable declaration, ScriptRequest request) {
    Token name = declaration.subject();
    TableDefinition table = declaration.table();
    if (table.getPartitionColumnsCount() > 0 && !Connectors.hasPath(table)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED, "PARTITIONED BY applies only to a table that has a 'path'");
    }
    return name.reportErrors(
        () ->
            Connectors.resolvePaths(
                table, request.session().getBaseDirectory(Connectors.getPath(table))));
  }
}
