package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.write.WritePlanner;

/** Defines a user function. */
record CreateFunctionHandler(ScriptScope scope)
    implements StatementHandler<Statement.CreateFunction> {
  @Override
  public void handleStatement(Statement.CreateFunction statement, WritePlanner writes) {
    Token name = statement.subject();
    if (Declarations.acceptName(
        name, statement.conflictPolicy(), scope.hasFunction(name.value()))) {
      name.reportErrors(
          () ->
              scope.putFunction(name.value(), statement.className(), statement.isDeterministic()));
    }
  }
}
