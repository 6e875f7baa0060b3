package dev.keelson.cli.client;

import dev.keelson.cli.error.CommandException;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.Statement;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The external tables of the catalog that a shell has declared with OR REPLACE, and not yet
 * written. The rows of such a table are replaced only by a script that has both the declaration and
 * an INSERT.
 */
final class PendingReplacements {
  /** {@code hasNewRows} tells that a MERGE or a REPLACE WHERE has followed the declaration. */
  private record Replacement(String declaration, boolean hasNewRows) {}

  private final Map<TableName, Replacement> replacementsByTable = new HashMap<>();

  /** {@code statement} must change the catalog. */
  static boolean defersReplacement(Statement statement) {
    return statement instanceof Statement.CreateTable declaration
        && declaration.conflictPolicy() == Statement.ConflictPolicy.REPLACE
        && Connectors.hasConnector(declaration.table())
        && !Connectors.hasCapability(declaration.table(), TableCapability.IS_APPEND_ONLY);
  }

  /**
   * Returns the text that must precede {@code statement}, which writes or changes {@code table}.
   * Throws if that text would later undo the statement.
   */
  Optional<String> findDeclaration(TableName table, Statement statement) {
    Replacement replacement = replacementsByTable.get(table);
    Statement change = removeExplain(statement);
    if (replacement == null
        || change.findDeclaration().isPresent()
        || change instanceof CatalogStatement.Drop
        || change instanceof Correction) {
      return Optional.empty();
    }
    if (!(change instanceof Statement.Insert insert)) {
      throw CommandException.createUsageError(
          "After CREATE OR REPLACE TABLE, the next INSERT replaces table %s and would undo this statement; run that INSERT first, or start a new shell to keep the rows"
              .formatted(table));
    }
    if (replacement.hasNewRows() && !insert.isOverwrite()) {
      throw CommandException.createUsageError(
          "This INSERT would replace table %s, including the rows that were written after its CREATE OR REPLACE TABLE; repeat CREATE OR REPLACE TABLE to replace all rows, or start a new shell to append"
              .formatted(table));
    }
    return Optional.of(replacement.declaration());
  }

  /**
   * Applies the successful {@code statement}, which has {@code text} and has changed {@code
   * target}.
   */
  void recordStatement(Statement statement, Optional<TableName> target, String text) {
    if (statement instanceof CatalogStatement.Drop drop
        && drop.kind() == CatalogEntry.Kind.SCHEMA) {
      replacementsByTable
          .keySet()
          .removeIf(
              table ->
                  table
                      .schemaName()
                      .equals(
                          TableName.resolveSchemaName(
                              drop.subject().value(),
                              TableName.parseCatalogName(table.schemaName()))));
    }
    if (target.isEmpty()
        || statement
            .findDeclaration()
            .filter(table -> table.conflictPolicy() == Statement.ConflictPolicy.IGNORE)
            .isPresent()) {
      return;
    }
    Statement change = removeExplain(statement);
    if (change instanceof Correction.Merge || change instanceof Correction.Replace) {
      replacementsByTable.computeIfPresent(
          target.get(), (_, pending) -> new Replacement(pending.declaration(), true));
    } else if (defersReplacement(statement)) {
      String declaration =
          change.subject().getTableName().isQualified()
              ? text
              : StatementText.qualifyReplacedTable(text, target.get().schemaName());
      replacementsByTable.put(target.get(), new Replacement(declaration, false));
    } else if (!(change instanceof Correction)) {
      replacementsByTable.remove(target.get());
    }
  }

  private static Statement removeExplain(Statement statement) {
    return statement instanceof Statement.Explain explain ? explain.statement() : statement;
  }
}
