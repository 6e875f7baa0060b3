package dev.keelson.benchmarks.operator;

import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateLongs;
import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateStrings;
import static dev.keelson.columnar.DataType.BIGINT;
import static dev.keelson.columnar.DataType.BOOLEAN;
import static dev.keelson.columnar.DataType.DOUBLE;
import static dev.keelson.columnar.DataType.VARCHAR;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Times projections. See {@link OperatorBenchmarks} for the arguments. */
public final class ExpressionBenchmark {
  private static final int ROW_COUNT = 4_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Supplier<OperatorWorkload>> cases = new LinkedHashMap<>();

  private ExpressionBenchmark() {
    Expression first = createColumn(0, BIGINT);
    Expression second = createColumn(1, BIGINT);
    Expression third = createColumn(2, BIGINT);
    Expression product =
        createCall(
            "multiply", BIGINT, createCall("multiply", BIGINT, createLong(2), first), second);
    Expression isGreater =
        createCall(
            "greater", BOOLEAN, product, createCall("multiply", BIGINT, createLong(3), third));
    Expression quotient =
        createCall(
            "divide",
            DOUBLE,
            createCall("cast", DOUBLE, first),
            createCall("cast", DOUBLE, second));
    DataType price = DataType.ofDecimal(15, 2);
    Expression text = createColumn(0, VARCHAR);
    addNumberCase("add", createCall("add", BIGINT, first, second));
    addNumberCase(
        "case-of-products", createCall("case", BIGINT, isGreater, createLong(1), createLong(0)));
    addNumberCase(
        "floor-of-quotient", createCall("cast", BIGINT, createCall("floor", DOUBLE, quotient)));
    addNumberCase(
        "wide-decimal-product",
        createCall(
            "multiply", DataType.ofDecimal(30, 4), createColumn(0, price), createColumn(1, price)));
    addNumberCase("year", createCall("year", BIGINT, createColumn(0, DataType.DATE)));
    addStringCase("like", createCall("like", BOOLEAN, text, createString("%a1%f%")));
    addStringCase(
        "substring", createCall("substring", VARCHAR, text, createLong(3), createLong(8)));
    addStringCase(
        "upper-concat",
        createCall("||", VARCHAR, createCall("upper", VARCHAR, text), createString("-x")));
    addStringCase("regexp", createCall("regexp_like", BOOLEAN, text, createString("a[0-9]+f")));
  }

  public static void main(String[] arguments) {
    OperatorBenchmarks.measureCases(new ExpressionBenchmark().cases, arguments);
  }

  private void addNumberCase(String name, Expression expression) {
    cases.put(
        name,
        () ->
            projectRows(
                expression,
                Stream.generate(() -> generateLongs(ROW_COUNT, _ -> 1 + random.nextInt(30_000)))
                    .limit(3)
                    .toArray(Column[]::new)));
  }

  private void addStringCase(String name, Expression expression) {
    cases.put(name, () -> projectRows(expression, generateStrings(ROW_COUNT / 4, row -> row)));
  }

  private static OperatorWorkload projectRows(Expression expression, Column... columns) {
    return new OperatorWorkload()
        .addInput(columns)
        .setOperator(
            PlanNode.newBuilder().setProject(ProjectNode.newBuilder().addProjections(expression)));
  }

  private static Expression.Builder createExpression(DataType type) {
    return Expression.newBuilder().setType(TypeCodec.encodeType(type));
  }

  private static Expression createColumn(int columnIndex, DataType type) {
    return createExpression(type).setColumnIndex(columnIndex).build();
  }

  private static Expression createLong(long value) {
    return createExpression(BIGINT).setLiteral(Literal.newBuilder().setLongValue(value)).build();
  }

  private static Expression createString(String value) {
    return createExpression(VARCHAR)
        .setLiteral(Literal.newBuilder().setBytesValue(ByteString.copyFromUtf8(value)))
        .build();
  }

  private static Expression createCall(String name, DataType type, Expression... arguments) {
    return createExpression(type)
        .setCall(Call.newBuilder().setFunctionName(name).addAllArguments(List.of(arguments)))
        .build();
  }
}
