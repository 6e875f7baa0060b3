package dev.keelson.execution.expression;

import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueText;
import dev.keelson.protocol.plan.Expression;
import org.junit.jupiter.api.Test;

/** A name in a stored plan keeps its meaning after the SQL function of that name has changed. */
class StoredFunctionNamesTest {
  private static String evaluateCall(String name, DataType type, Expression... arguments) {
    return ValueText.formatValue(
        TestExpressions.evaluateRows(createCall(name, type, arguments), new RowBatch(1))
            .getFirst());
  }

  private static Expression createText(String text) {
    return createConstant(DataType.VARCHAR, text);
  }

  @Test
  void executesEarlierDefinitions() {
    Expression time = createConstant(DataType.TIMESTAMP, "2027-10-31 02:30:00");

    assertThat(evaluateCall("dayname", DataType.VARCHAR, time)).isEqualTo("Sunday");
    assertThat(
            evaluateCall("to_utc_timestamp", DataType.TIMESTAMP, time, createText("Europe/Warsaw")))
        .isEqualTo("2027-10-31 01:30:00");
    assertThat(evaluateCall("cast", DataType.TIMESTAMP, createText("2020-01-01 12:00:00+05")))
        .isEqualTo("2020-01-01 07:00:00");
    assertThat(
            evaluateCall(
                "sequence",
                DataType.ofArray(DataType.BIGINT),
                createConstant(DataType.BIGINT, 3),
                createConstant(DataType.BIGINT, 1)))
        .isEqualTo("[]");
  }

  @Test
  void executesAliases() {
    assertThat(evaluateCall("char_length", DataType.INTEGER, createText("abc"))).isEqualTo("3");
    assertThat(evaluateCall("||", DataType.VARCHAR, createText("a"), createText("b")))
        .isEqualTo("ab");
  }
}
