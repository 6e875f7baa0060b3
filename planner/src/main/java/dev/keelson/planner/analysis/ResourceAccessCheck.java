package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.TableStatement;
import dev.keelson.planner.script.ViewStatement;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableOptions;
import java.util.Collection;
import java.util.List;

/**
 * Refuses the statements with which a user could reach data without a name in the catalog, and so
 * without a grant.
 */
record ResourceAccessCheck(UserIdentity user) {
  /** Must precede the handling of the script's first statement, which may access the storage. */
  void checkStatements(List<Statement> statements) {
    if (!Users.canDeclareResources(user)) {
      statements.forEach(
          statement -> statement.subject().runAction(() -> checkStatement(statement)));
    }
  }

  private void checkStatement(Statement statement) {
    switch (statement) {
      case Statement.Explain explain -> checkStatement(explain.statement());
      case Statement.AddJar _, Statement.CreateFunction _ ->
          throw createError("declare Java functions");
      case ViewStatement.Create view -> checkOptionValues(view.options().values());
      case TableStatement.Change change ->
          checkOptionValues(
              Lists.transform(change.commands(), command -> command.getSetProperty().getValue()));
      default ->
          statement.findDeclaration().map(Statement.CreateTable::table).ifPresent(this::checkTable);
    }
  }

  private void checkTable(TableDefinition table) {
    if (Connectors.hasConnector(table) || Connectors.hasPath(table)) {
      throw createError("declare a connector or a path");
    }
    checkOptionValues(table.getOptionsMap().values());
  }

  private void checkOptionValues(Collection<String> values) {
    if (values.stream().anyMatch(value -> value.contains(TableOptions.VARIABLE_PREFIX))) {
      throw createError("read environment variables");
    }
  }

  private KeelsonException createError(String action) {
    return Users.createRoleError(user, Users.DEVELOPER_ROLE, action);
  }
}
