package dev.keelson.planner.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.spi.option.BatchOptions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadKeyOptionTest {
  @ParameterizedTest
  @ValueSource(strings = {" ", " /* x */ ", " -- x\n"})
  void findsAKeyWithAVariableAfterAnySeparator(String separator) {
    String script = "SET" + separator + "'batch.${name}' = 'day-1'; SELECT 1";

    assertThat(ScriptOptions.findValue(BatchOptions.LOAD_KEY, script, Map.of("name", "load-key")))
        .contains("day-1");
  }

  @Test
  void findsAKeyWhoseStatementIsAVariable() {
    Map<String, String> variables = Map.of("setting", "SET 'batch.load-key' = 'day-1'");

    assertThat(
            ScriptOptions.findValue(
                BatchOptions.LOAD_KEY, "EXECUTE IMMEDIATE '${setting}'; SELECT 1", variables))
        .contains("day-1");
  }
}
