package dev.keelson.planner.analysis;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.script.Statement;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.option.CommonOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses a script that would disclose the value of an environment variable that it does not list.
 */
final class LocationVariableCheck {
  private LocationVariableCheck() {}

  /** Must precede every access to a table, because the errors of an access quote the location. */
  static void checkStatements(
      List<Statement> statements, Map<String, String> overrides, Map<String, String> environment) {
    Map<String, String> options = new HashMap<>(overrides);
    for (Statement statement : statements) {
      if (statement instanceof Statement.SetOption option) {
        options.putIfAbsent(option.subject().value(), option.value());
      }
    }
    List<String> listedNames = CommonOptions.LOCATION_VARIABLES.getValue(options);
    for (Statement statement : statements) {
      statement
          .findDeclaration()
          .ifPresent(declaration -> checkDeclaration(declaration, listedNames, environment));
    }
  }

  private static void checkDeclaration(
      Statement.CreateTable declaration,
      List<String> listedNames,
      Map<String, String> environment) {
    TableDefinition table = declaration.table();
    for (Map.Entry<String, String> option : Connectors.getLocation(table).entrySet()) {
      for (String name :
          Connectors.getConnector(table)
              .listDisclosedVariables(option.getKey(), option.getValue(), environment)) {
        if (!listedNames.contains(name)) {
          throw declaration
              .subject()
              .createError(
                  ErrorCode.INVALID_OPTION,
                  "Option '%s' reads environment variable %s, but a table's location, without the parameters of a JDBC URL, is stored and shown in plain text; if it is no secret, pass -D %s=%s"
                      .formatted(
                          option.getKey(),
                          name,
                          CommonOptions.LOCATION_VARIABLES,
                          String.join(",", Iterables.concat(listedNames, List.of(name)))));
        }
      }
    }
  }
}
