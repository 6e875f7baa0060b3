package dev.keelson.planner.job;

import dev.keelson.planner.analysis.StatementRegistry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Resolves the paths of a script's tables without planning it. */
public final class TablePaths {
  private TablePaths() {}

  public static List<TableDefinition> resolveTables(
      String script, Map<String, String> variables, String baseDirectory) {
    return StatementRegistry.parseScript(
            script, name -> Optional.ofNullable(variables.get(name)), false)
        .stream()
        .flatMap(statement -> statement.findDeclaration().stream())
        .map(declaration -> Connectors.resolvePaths(declaration.table(), Path.of(baseDirectory)))
        .toList();
  }
}
