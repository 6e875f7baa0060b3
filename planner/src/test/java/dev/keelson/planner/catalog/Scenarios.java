package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.testservices.ProjectFiles;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs the paragraphs of a text file. A line is a script, and after an arrow its rows or an error.
 */
final class Scenarios {
  private Scenarios() {}

  static Stream<String> listScenarios(String directoryName) {
    return ProjectFiles.readFiles("planner/src/test/resources/" + directoryName, ".txt")
        .values()
        .stream()
        .flatMap(text -> Splitter.on("\n\n").splitToStream(text));
  }

  static void runScenario(String scenario, Function<String, List<String>> runner) {
    for (String line : scenario.lines().filter(text -> !text.startsWith("#")).toList()) {
      List<String> parts = Splitter.on(" ==> ").splitToList(line);
      String script = parts.getFirst();
      String expected = parts.size() == 1 ? "" : parts.getLast();
      if (expected.startsWith("ERROR ")) {
        assertThatThrownBy(() -> runner.apply(script), "%s", line)
            .as("%s", line)
            .isInstanceOf(KeelsonException.class)
            .hasMessageContaining(expected.substring("ERROR ".length()));
      } else {
        assertThatCode(() -> assertThat(String.join(" ", runner.apply(script))).isEqualTo(expected))
            .as("%s", line)
            .doesNotThrowAnyException();
      }
    }
  }
}
