package dev.keelson.testservices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnginesTest {
  @Test
  void sparkReturnsRowsAfterAnError() {
    assertThatThrownBy(() -> SparkSql.runStatement("SELECT 1 / 0"))
        .isInstanceOf(EngineException.class)
        .hasMessageContaining("DIVIDE_BY_ZERO");
    assertThat(SparkSql.runStatement("SELECT 1, 1,\n NULL, 'Łódź'"))
        .containsExactly(Arrays.asList("1", "1", null, "Łódź"));
  }

  @Test
  void deltaRsReturnsRowsAfterAnError(@TempDir Path table) {
    assertThatThrownBy(() -> DeltaRs.deleteRows(table, "id = 1"))
        .isInstanceOf(EngineException.class);
    DeltaRs.appendRows(table, "SELECT 1 AS id, 'Łódź' AS city");
    assertThat(DeltaRs.runQuery(table, "SELECT id, NULL, city FROM target"))
        .containsExactly(Arrays.asList("1", null, "Łódź"));
  }
}
