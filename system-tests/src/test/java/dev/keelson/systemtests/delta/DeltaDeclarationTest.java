package dev.keelson.systemtests.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.testservices.DeltaRs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a Delta table keeps of its declaration, for later scripts that do not repeat it. */
class DeltaDeclarationTest extends DeltaClusterFixture {
  private static final String TABLE = "CREATE TABLE t" + OPTIONS + ";";
  private static final String REPLACE = "CREATE OR REPLACE TABLE t" + OPTIONS + "AS ";
  private static final String CREATE_CUSTOMERS =
      "CREATE TABLE t (id INT NOT NULL COMMENT 'Number', country VARCHAR(2), tag VARBINARY(1)) COMMENT 'Customers'"
          + OPTIONS
          + "; INSERT INTO t VALUES (1, 'PL', X'01'), (2, 'DE', NULL)";
  private static final String CREATE_LINES =
      declareLines(", PRIMARY KEY (invoice, line)") + "INSERT INTO t VALUES (1, 1, 10), (1, 2, 20)";

  @Test
  void enforcesStoredConstraints() {
    runScript(CREATE_CUSTOMERS);

    assertRefusal(TABLE + "INSERT INTO t VALUES (NULL, 'PL', NULL)", "NOT NULL");
    assertRefusal(TABLE + "INSERT INTO t VALUES (3, 'POL', NULL)", "t.country");
    assertRefusal(TABLE + "INSERT INTO t VALUES (3, 'PL', X'0102')", "t.tag");
    assertRefusal(TABLE + "UPDATE t SET id = NULL WHERE id = 1", "NOT NULL");
    assertRefusal(TABLE + "UPDATE t SET country = 'POL'", "t.country");
    assertRefusal(TABLE + REPLACE + "SELECT NULLIF(id, 1) AS id FROM t", "NOT NULL");
    assertRefusal(TABLE + REPLACE + "SELECT country || 'x' AS country FROM t", "t.country");
    assertThat(runQuery("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id <> 1", "FALSE"})
  void replacementKeepsColumnProperties(String condition) throws IOException {
    runScript(CREATE_CUSTOMERS);

    runScript(TABLE + REPLACE + "SELECT * FROM t WHERE " + condition);

    assertThat(readActions(1, "metaData")).isEqualTo(readActions(0, "metaData"));
  }

  @Test
  void replacementWithColumnListDropsColumnProperties() {
    runScript(CREATE_CUSTOMERS);

    runScript(
        "CREATE OR REPLACE TABLE t (id INT, country VARCHAR(3))"
            + OPTIONS
            + "; INSERT INTO t VALUES (NULL, 'POL'); INSERT INTO t VALUES (4, 'DEU')");

    assertThat(runQuery("SELECT * FROM t")).containsExactlyInAnyOrder("NULL,POL", "4,DEU");
  }

  @Test
  void refusesWriteWithAnotherPrimaryKeyUntilReplacement() {
    runScript(CREATE_LINES);
    runScript(TABLE + REPLACE + "SELECT * FROM t");
    String insert = "INSERT INTO t VALUES (1, 1, 11)";

    assertRefusal(
        declareLines(", PRIMARY KEY (invoice)") + insert, "has the primary key [invoice, line]");
    assertRefusal(TABLE + insert, "but the job declares none");
    runScript(declareLines(", PRIMARY KEY (LINE, invoice)") + insert);
    assertThat(runQuery("SELECT * FROM t")).containsExactlyInAnyOrder("1,1,11", "1,2,20");

    runScript(
        TABLE
            + "CREATE OR REPLACE TABLE t (invoice INT, line INT, cents INT)"
            + OPTIONS
            + "AS SELECT * FROM t");
    runScript(TABLE + insert);
    assertThat(runQuery("SELECT * FROM t")).hasSize(3);
  }

  @Test
  void refusesUpsertOfKeyThatSeveralRowsHave() {
    runScript(CREATE_LINES);
    DeltaRs.appendRows(table, "SELECT * FROM target WHERE line = 2");
    String declaration = declareLines(", PRIMARY KEY (invoice, line)");

    assertRefusal(
        declaration + "INSERT INTO t VALUES (1, 2, 21)",
        "several rows with the primary key (invoice=1, line=2)");
    runScript(declaration + "INSERT INTO t VALUES (1, 1, 11)");

    assertThat(runQuery("SELECT cents FROM t")).containsExactlyInAnyOrder("11", "20", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"net amount\" INT",
        "\"a=b\" INT",
        "\"sum(a)\" INT",
        "\"a\tb\" INT",
        "c ROW(\"a;b\" INT)",
        "c ARRAY<ROW(a INT, \"A\" INT)>",
        "c MAP<INT, ROW(\"{\" INT)>"
      })
  void refusesNameThatSparkRejects(String column) {
    assertRefusal(
        "CREATE TABLE t (" + column + ")" + OPTIONS + "; INSERT INTO t VALUES (NULL)",
        "Spark would reject its schema");
    assertThat(table).isEmptyDirectory();
  }

  @Test
  void jobThatInfersSinkColumnsDeletesExpiredFiles() throws IOException {
    runScript(REPLACE + "SELECT 1 AS id");
    JsonNode file = readActions(0, "add").getFirst();
    Path erasedFile = table.resolve(file.path("path").asText());
    runScript(TABLE + REPLACE + "SELECT * FROM t WHERE id <> 1");
    assertThat(erasedFile).exists();

    runScript(TABLE.replace("(", "('vacuum.retention' = '0 s', ") + "INSERT INTO t VALUES (2)");

    assertThat(erasedFile).doesNotExist();
  }

  private static String declareLines(String key) {
    return "CREATE TABLE t (invoice INT, line INT, cents INT" + key + ")" + OPTIONS + ";";
  }

  private void assertRefusal(String script, String expectedFragment) {
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining(expectedFragment);
  }
}
