package dev.keelson.planner.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnvironmentVariableTest {
  private static final String VALUE = "TestDirectory4711";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE t %s AS SELECT 1 AS a", "CREATE TABLE t %s; SELECT * FROM t"})
  void refusesUnlistedVariableInLocationWithoutQuotingItsValue(String script) {
    assertThatThrownBy(() -> planScript(script, Map.of(), false))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_OPTION)
        .hasMessageContaining("-D job.location-variables=DIRECTORY")
        .hasMessageNotContaining(VALUE);
  }

  @Test
  void acceptsListedVariableAndResumedScript() {
    String script = "CREATE TABLE t %s AS SELECT 1 AS a;";

    assertThat(
            List.of(
                planScript(script, Map.of("job.location-variables", "OTHER, DIRECTORY"), false),
                planScript(script + "SET 'job.location-variables' = 'DIRECTORY'", Map.of(), false),
                planScript(script, Map.of(), true)))
        .allMatch(plan -> plan.getSinksCount() == 1);
  }

  @Test
  void resumesUnchangedScriptWithUnresolvedVariables() {
    String script = "CREATE TABLE t %s AS SELECT '${day:-x}' AS a, '${env:DIRECTORY}' AS b";

    assertThat(planScript(script, Map.of(), true).getSinksCount()).isEqualTo(1);
  }

  private JobPlan planScript(
      String script, Map<String, String> definitions, boolean resumesUnchangedScript) {
    String options = "WITH ('connector' = 'delta', 'path' = 'tables/${env:DIRECTORY}')";
    try (ObjectStores store = new ObjectStores(Map.of())) {
      return ScriptPlanner.planScript(
          new ScriptRequest("job", script.formatted(options), definitions, directory.toString(), 0)
              .withResume(
                  new ResumeContext(
                      List.of(), List.of(), resumesUnchangedScript, SqlVersions.CURRENT)),
          new ConnectorContext(store, "file://" + directory, Map.of("DIRECTORY", VALUE)));
    }
  }
}
