package dev.keelson.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ShellScriptTest {
  @Test
  void ignoresSemicolonsInQuotesAndComments() {
    assertThat(ShellScript.isComplete("SELECT 'a;")).isFalse();
    assertThat(ShellScript.isComplete("SELECT 1 -- done;")).isFalse();
    assertThat(ShellScript.isComplete("SELECT 1; /* done */")).isTrue();
    assertThat(ShellScript.splitStatements("SELECT 'it''s;';; SELECT \"a;b\";"))
        .containsExactly("SELECT 'it''s;';", " SELECT \"a;b\";");
  }

  @Test
  void repeatsDefinitionsButNeverWrites() {
    ShellScript script = new ShellScript();
    script.recordStatement("CREATE VIEW v AS SELECT 1;");
    script.recordStatement("CREATE TABLE t WITH ('path' = ') AS ') AS SELECT ABS(x) AS y FROM v;");
    script.recordStatement("INSERT INTO t SELECT 2;");

    assertThat(script.buildScript("SELECT 3;").lines())
        .containsExactly(
            "CREATE VIEW v AS SELECT 1;", "CREATE TABLE t WITH ('path' = ') AS ');", "SELECT 3;");
  }

  @Test
  void countsErrorLinesFromLastStatement() {
    ShellScript script = new ShellScript();
    script.recordStatement("CREATE VIEW v AS\nSELECT 1;");

    assertThat(script.adjustPositions("line 3, column 8: no such column"))
        .isEqualTo("line 1, column 8: no such column");
  }

  @Test
  void splitsRandomTextIntoCompleteStatementsInOrder() {
    List<String> parts =
        List.of(
            "'",
            "\"",
            "`",
            ";",
            "--",
            "/*",
            "*/",
            "\n",
            " ",
            "a",
            "$1",
            "\\",
            "\uD83D\uDE00",
            "CREATE TABLE t (",
            ")",
            " AS ");
    Random random = new Random(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String text =
          random
              .ints(random.nextInt(16), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());

      List<String> statements = ShellScript.splitStatements(text);

      assertThat(statements).as(text).allMatch(ShellScript::isComplete);
      int offset = 0;
      for (String statement : statements) {
        assertThat(text.indexOf(statement, offset)).as(text).isNotNegative();
        offset = text.indexOf(statement, offset) + statement.length();
        new ShellScript().recordStatement(statement);
      }
    }
  }
}
