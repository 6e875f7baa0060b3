package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.nio.file.Path;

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

  /** Returns the declared table with absolute paths. */
  static TableDefinition resolvePaths(Statement.CreateTable declaration, ScriptRequest request) {
    Token name = declaration.subject();
    TableDefinition table = declaration.table();
    if (table.getPartitionColumnsCount() > 0 && !Connectors.hasPath(table)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED, "PARTITIONED BY applies only to a table that has a 'path'");
    }
    return name.reportErrors(
        () -> Connectors.resolvePaths(table, Path.of(request.session().baseDirectory())));
  }
}
