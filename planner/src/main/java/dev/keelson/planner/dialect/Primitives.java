package dev.keelson.planner.dialect;

import static dev.keelson.planner.dialect.TrinoType.getType;

import com.google.common.base.Enums;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.parser.SyntaxNodes;
import dev.keelson.planner.expression.DialectOperator;
import dev.keelson.planner.expression.FunctionAliases;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Binds the calls in a function's definition whose names start with a dollar sign; see {@code
 * trino_functions.txt}.
 */
record Primitives(TrinoBinder binder, Frame frame, Frame.Expansion expansion, TrinoCasts casts) {
  /** A decimal state can gain one digit per round. */
  private static final int MAX_STATE_WIDENING_COUNT = 40;

  private static final Pattern WIDTH_DEPENDENT_CONVERSION = Pattern.compile("(?i)%[^a-z%]*[chotx]");

  /**
   * An argument of an aggregate, which is bound in the query that the aggregate turns out to belong
   * to.
   */
  static final class DeferredValue extends SqlIdentifier {
    private final Function<TrinoBinder, RexNode> binding;

    DeferredValue(Function<TrinoBinder, RexNode> binding, SqlParserPos position) {
      super("value", position);
      this.binding = binding;
    }

    RexNode bindValue(TrinoBinder binder) {
      return binding.apply(binder);
    }

    @Override
    public SqlNode clone(SqlParserPos position) {
      return new DeferredValue(binding, position);
    }
  }

  static boolean isKernelCall(SqlCall call) {
    String name = call.getOperator().getName();
    return name.startsWith("$")
        && Enums.getIfPresent(BuiltInScalar.class, name.substring(1).toUpperCase(Locale.ROOT))
            .isPresent();
  }

  /** {@code kernelType} is the result type if {@code call} names a kernel. */
  RexNode bindCall(SqlCall call, Optional<TypeSyntax> kernelType) {
    String name = call.getOperator().getName().substring(1).toLowerCase(Locale.ROOT);
    if (BuiltInAggregate.getBySqlName(name) != BuiltInAggregate.NONE) {
      return bindAggregate(name, call.getOperandList());
    }
    if (Set.of("transform", "filter", "reduce").contains(name)) {
      return bindArrayLambda(name, binder.bindArguments(call.getOperandList(), frame));
    }
    List<RexNode> values = binder.bindValues(call.getOperandList(), frame);
    if (Ints.tryParse(name) instanceof Integer number) {
      return binder.applyLambda(expansion.arguments().get(number - 1), values);
    }
    Calls calls = casts.calls();
    return switch (name) {
      case "try" -> casts.tryValue(widenEpochConversions(values.getFirst()), List.of());
      case "coalesce" ->
          calls.createCall(SqlStdOperatorTable.COALESCE, getType(values.getFirst()), values);
      case "has_null" ->
          RexNodes.combineTerms(
              SqlStdOperatorTable.OR,
              values.stream()
                  .map(value -> calls.createCondition(SqlStdOperatorTable.IS_NULL, value))
                  .toList());
      case "local" ->
          getType(values.getFirst()).kind().isZoned()
              ? casts.castValue(
                  values.getFirst(),
                  TrinoType.createTime(
                      TrinoKind.TIMESTAMP, getType(values.getFirst()).precision(), ""))
              : values.getFirst();
      case "zone" -> TrinoCasts.getZone(values.getFirst());
      case "with_zone" -> casts.attachZone(values.getFirst(), values.getLast());
      case "with_precision" ->
          casts.castValue(
              values.getFirst(),
              getType(values.getFirst()).withPrecision(RexLiteral.intValue(values.getLast())));
      case "format_values" ->
          calls.createCall(
              DialectOperator.createOperator(BuiltInScalar.FORMAT_STRING),
              TrinoType.VARCHAR,
              widenIntegers(values));
      case "session_zone" -> Calls.createString(casts.sessionZone());
      case "catalog" -> Calls.createString(binder.scope().getCatalogName());
      case "schema" ->
          binder.scope().getSchemaName().isEmpty()
              ? Calls.createNull(TrinoType.VARCHAR)
              : Calls.createString(binder.scope().getSchemaName());
      case "version" -> Calls.createString(TrinoSession.VERSION);
      case "type_name" -> Calls.createString(formatType(values.getFirst()));
      // Unlike the current time, this constant is allowed in a stream job.
      case "submission_time" ->
          calls.createCall(
              SqlStdOperatorTable.LOCALTIMESTAMP,
              TrinoType.createTime(TrinoKind.TIMESTAMP, TrinoType.MAX_TIME_PRECISION, ""),
              List.of());
      case "utc_now" ->
          binder
              .scope()
              .bindRelational(
                  SyntaxNodes.createCall("LOCALTIMESTAMP", calls.position(), List.of()));
      default -> {
        BuiltInScalar function = BuiltInScalar.valueOf(name.toUpperCase(Locale.ROOT));
        RexNode result =
            calls.createCall(
                DialectOperator.createOperator(function),
                kernelType.orElseThrow().resolveType(expansion.types(), casts.sessionZone()),
                values);
        yield function.hasProperty(FunctionProperty.NONDETERMINISTIC)
            ? binder.scope().tagRandomCall(expansion.syntax(), result)
            : result;
      }
    };
  }

  /** The kernel of from_unixtime has a smaller range than Trino, and TRY would hide its error. */
  private RexNode widenEpochConversions(RexNode value) {
    return RexNodes.replaceNodes(
        value,
        node ->
            Optional.of(node)
                .filter(
                    _ ->
                        Calls.isCall(node, BuiltInScalar.TIMESTAMP_MILLIS)
                            && RexNodes.isDeterministic(node))
                .map(
                    _ ->
                        binder.callOperator(
                            "timestamp of millis",
                            ((RexCall) node).getOperands(),
                            expansion.syntax(),
                            frame)));
  }

  /** Trino formats each integer as a bigint. {@code values} starts with the format. */
  private List<RexNode> widenIntegers(List<RexNode> values) {
    if (Calls.findString(values.getFirst())
        .filter(WIDTH_DEPENDENT_CONVERSION.asPredicate().negate())
        .isPresent()) {
      return values;
    }
    return values.stream()
        .map(
            value ->
                getType(value).kind().isInteger()
                    ? casts.castValue(value, TrinoType.BIGINT)
                    : value)
        .toList();
  }

  /** The dialect does not track the lengths that Trino derives for strings. */
  private static String formatType(RexNode value) {
    if (Calls.findString(value).orElse(null) instanceof String text) {
      return "varchar(%d)".formatted(text.codePointCount(0, text.length()));
    }
    if (getType(value).streamParts().anyMatch(TrinoType.VARCHAR::equals)) {
      throw TrinoBinder.createUnsupportedError("typeof of a varchar");
    }
    return getType(value).toString();
  }

  /**
   * The aggregate gets the DISTINCT, FILTER, ORDER BY and OVER of the call that is being expanded.
   */
  private RexNode bindAggregate(String name, List<SqlNode> operands) {
    SqlParserPos position = casts.calls().position();
    SqlCall written = FunctionAliases.removeClauses(expansion.syntax());
    List<SqlNode> writtenArguments = listArguments(written);
    List<SqlNode> arguments = new ArrayList<>();
    for (SqlNode operand : operands) {
      if (operand instanceof SqlIdentifier parameter && parameter.getSimple().equals("$all")) {
        arguments.addAll(writtenArguments);
      } else {
        arguments.add(
            new DeferredValue(
                other ->
                    other.bindNode(
                        operand,
                        other.createFrame(
                            new Frame.Expansion(
                                expansion.definition(),
                                expansion.syntax(),
                                other.bindArguments(writtenArguments, Frame.EMPTY),
                                expansion.types()),
                            casts)),
                position));
      }
    }
    written.getOperandList().stream().filter(SqlNodeList.class::isInstance).forEach(arguments::add);

    SqlCall call =
        name.equals("percentile_disc")
            ? SqlStdOperatorTable.WITHIN_GROUP.createCall(
                position,
                SqlStdOperatorTable.PERCENTILE_DISC.createCall(
                    position, complementFraction(writtenArguments.getLast())),
                new SqlNodeList(arguments, position))
            : SyntaxNodes.createCall(name, position, arguments);
    return binder.scope().bindRelational(FunctionAliases.replaceFunction(expansion.syntax(), call));
  }

  private RexNode bindArrayLambda(String name, List<Argument> arguments) {
    Calls calls = casts.calls();
    RexNode array = ((Argument.Value) arguments.getFirst()).value();
    Argument lambda = arguments.getLast();
    RexNode element = calls.createVariable(getType(array).components().getFirst());
    return switch (name) {
      case "transform" ->
          calls.transformArray(array, value -> binder.applyLambda(lambda, List.of(value)));
      case "filter" ->
          calls.createClosure(
              BuiltInScalar.ARRAY_FILTER,
              getType(array),
              List.of(array),
              List.of(element),
              TrinoBinder.requireBoolean(binder.applyLambda(lambda, List.of(element))));
      default -> reduceArray(array, element, ((Argument.Value) arguments.get(1)).value(), lambda);
    };
  }

  /** Widens the type of the state until it holds the result of a step. */
  private RexNode reduceArray(
      RexNode array, RexNode element, RexNode initialState, Argument lambda) {
    TrinoType type = getType(initialState);
    for (int round = 0; round < MAX_STATE_WIDENING_COUNT; round++) {
      List<RexNode> parameters = List.of(casts.calls().createVariable(type), element);
      RexNode step = binder.applyLambda(lambda, parameters);
      TrinoType widerType = casts.getCommonType(List.of(type, getType(step)));
      if (widerType.equals(type)) {
        return casts
            .calls()
            .createClosure(
                BuiltInScalar.ARRAY_REDUCE,
                type,
                List.of(array, casts.coerceValue(initialState, type)),
                parameters,
                casts.coerceValue(step, type));
      }
      type = widerType;
    }
    throw new KeelsonException(
        ErrorCode.INVALID_SQL, "The state of reduce has no fixed type; cast its initial value");
  }

  /** Returns the operands of {@code aggregate} other than its ORDER BY. */
  static List<SqlNode> listArguments(SqlCall aggregate) {
    return aggregate.getOperandList().stream()
        .filter(operand -> !(operand instanceof SqlNodeList))
        .toList();
  }

  /**
   * A percentile's definition sorts in reverse, so that a fraction between two values selects the
   * larger.
   */
  private static SqlNode complementFraction(SqlNode fraction) {
    if (!(fraction instanceof SqlNumericLiteral literal)) {
      throw TrinoBinder.createUnsupportedError("A percentage that is no literal");
    }
    return SqlLiteral.createExactNumeric(
        BigDecimal.ONE
            .subtract(BigDecimal.valueOf(literal.getValueAs(Double.class)))
            .toPlainString(),
        fraction.getParserPosition());
  }
}
