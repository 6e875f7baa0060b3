package dev.keelson.planner.expression;

import static dev.keelson.planner.logical.Expressions.BOOLEAN;
import static dev.keelson.planner.logical.Expressions.createCall;
import static dev.keelson.planner.logical.Expressions.createCast;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Maps a Calcite operator to the function names and operand types of {@code expression.proto}. */
public final class CallTranslator {
  private static final Map<SqlKind, String> COMPARISON_NAMES =
      Map.of(
          SqlKind.EQUALS, "equal",
          SqlKind.NOT_EQUALS, "not_equal",
          SqlKind.LESS_THAN, "less",
          SqlKind.LESS_THAN_OR_EQUAL, "less_or_equal",
          SqlKind.GREATER_THAN, "greater",
          SqlKind.GREATER_THAN_OR_EQUAL, "greater_or_equal",
          SqlKind.IS_DISTINCT_FROM, "is_distinct_from");
  private static final Set<String> NULL_ACCEPTING_NAMES =
      Set.of(
          "concat",
          "concat_ws",
          "format_string",
          "named_struct",
          "hash64",
          "array",
          "map",
          "row",
          "array_append",
          "array_prepend",
          "json_object",
          "json_array",
          "json_value",
          "json_query");

  /** The arguments that, as in Spark, may be a timestamp's text. */
  private static final Map<String, List<Integer>> TIMESTAMP_ARGUMENTS =
      Map.ofEntries(
          Map.entry("add_months", List.of(0)),
          Map.entry("at_time_zone", List.of(0)),
          Map.entry("convert_timezone", List.of(2)),
          Map.entry("date_add", List.of(0)),
          Map.entry("date_field", List.of(1)),
          Map.entry("date_format", List.of(0)),
          Map.entry("date_part", List.of(1)),
          Map.entry("date_sub", List.of(0)),
          Map.entry("day", List.of(0)),
          Map.entry("from_utc_timestamp", List.of(0)),
          Map.entry("months_between", List.of(0, 1)),
          Map.entry("next_day", List.of(0)),
          Map.entry("to_utc_timestamp", List.of(0)),
          Map.entry("unix_timestamp", List.of(0)));

  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  private final long submissionTimeMicros;

  CallTranslator(long submissionTimeMicros) {
    this.submissionTimeMicros = submissionTimeMicros;
  }

  /** Returns a comparison whose operands are cast to one type. */
  public static Expression createComparison(SqlKind kind, Expression left, Expression right) {
    boolean isOrdering = SqlKind.ORDER_COMPARISON.contains(kind);
    List<Expression> leftFields = NestedCalls.listConstructorFields(left);
    List<Expression> rightFields = NestedCalls.listConstructorFields(right);
    if (kind != SqlKind.IS_DISTINCT_FROM
        && !leftFields.isEmpty()
        && leftFields.size() == rightFields.size()) {
      return compareFields(kind, leftFields, rightFields);
    }
    List<Expression> operands = Coercions.castToCommonType(List.of(left, right));
    return createCall(
        COMPARISON_NAMES.getOrDefault(kind, kind.lowerName),
        BOOLEAN,
        isOrdering ? operands.stream().map(Coercions::toOrderKey).toList() : operands);
  }

  /** Compares two row constructors. A NULL field makes the result NULL unless others decide it. */
  public static Expression compareFields(
      SqlKind kind, List<Expression> left, List<Expression> right) {
    Expression result = createComparison(kind, left.getLast(), right.getLast());
    for (int index = left.size() - 2; index >= 0; index--) {
      Expression isEqual = createComparison(SqlKind.EQUALS, left.get(index), right.get(index));
      Expression ifEqual = createCall("and", BOOLEAN, isEqual, result);
      Expression first = createComparison(kind, left.get(index), right.get(index));
      result =
          switch (kind) {
            case EQUALS -> ifEqual;
            case NOT_EQUALS -> createCall("or", BOOLEAN, first, result);
            default ->
                createCall(
                    "or",
                    BOOLEAN,
                    createCall("and", BOOLEAN, first, createCall("not", BOOLEAN, isEqual)),
                    ifEqual);
          };
    }
    return result;
  }

  /** The result of DECIMAL arithmetic may have fewer digits than the type of {@code call}. */
  Expression translateCall(RexCall call, List<Expression> arguments) {
    if (call.getOperator() instanceof UserOperators.Scalar userFunction) {
      return userFunction.createCall(arguments);
    }
    if (call.getKind() == SqlKind.JSON_TYPE) {
      return arguments.getFirst();
    }
    TypeDescriptor type = TypeMapping.toDescriptor(call.getType());
    SqlKind kind = call.getKind();
    if (COMPARISON_NAMES.containsKey(kind)) {
      return createComparison(kind, arguments.getFirst(), arguments.getLast());
    }
    return switch (kind) {
      case AND, OR, NOT -> createCall(kind.lowerName, type, Coercions.castAll(arguments, BOOLEAN));
      case IS_NULL, IS_NOT_NULL -> createCall(kind.lowerName, type, arguments);
      case IS_NOT_DISTINCT_FROM -> createNotDistinct(arguments.getFirst(), arguments.getLast());
      case IS_TRUE -> createNotDistinct(arguments.getFirst(), Expressions.TRUE);
      case IS_FALSE -> createNotDistinct(arguments.getFirst(), Expressions.FALSE);
      case IS_NOT_TRUE ->
          createComparison(SqlKind.IS_DISTINCT_FROM, arguments.getFirst(), Expressions.TRUE);
      case IS_NOT_FALSE ->
          createComparison(SqlKind.IS_DISTINCT_FROM, arguments.getFirst(), Expressions.FALSE);
      case PLUS -> translateArithmetic("add", type, arguments);
      case MINUS -> translateArithmetic("subtract", type, arguments);
      case TIMES -> translateArithmetic("multiply", type, arguments);
      case DIVIDE -> translateArithmetic("divide", type, arguments);
      case MOD -> createCast(translateModulo(arguments), type);
      case MINUS_PREFIX -> createCall("negate", type, Coercions.castAll(arguments, type));
      case CAST -> applyPrecision(call, createCast(arguments.getFirst(), type));
      case SAFE_CAST -> applyPrecision(call, createCall("try_cast", type, arguments.getFirst()));
      case CASE -> translateCase(type, arguments);
      case COALESCE, NVL -> createCall("coalesce", type, Coercions.castAll(arguments, type));
      case LEAST, LEAST_PG -> translateExtremum("least", type, arguments);
      case GREATEST, GREATEST_PG -> translateExtremum("greatest", type, arguments);
      case NULLIF ->
          translateCase(
              type,
              List.of(
                  createComparison(SqlKind.EQUALS, arguments.getFirst(), arguments.getLast()),
                  Expressions.createNull(type),
                  arguments.getFirst()));
      case TRIM -> translateTrim(type, arguments);
      default ->
          hasUntypedNull(call)
              ? Expressions.createNull(type)
              : translateFunction(
                  call.getOperator().getName().toLowerCase(Locale.ROOT), type, arguments);
    };
  }

  private static Expression translateExtremum(
      String name, TypeDescriptor type, List<Expression> arguments) {
    List<Expression> keys =
        Coercions.castAll(arguments, type).stream().map(Coercions::toReversibleKey).toList();
    return Coercions.fromReversibleKey(createCall(name, keys.getFirst().getType(), keys), type);
  }

  private static List<Expression> parseTimestamps(String name, List<Expression> arguments) {
    List<Expression> result = new ArrayList<>(arguments);
    for (int index : TIMESTAMP_ARGUMENTS.getOrDefault(name, List.of())) {
      if (index < result.size() && result.get(index).getType().equals(Expressions.VARCHAR)) {
        result.set(index, createCast(result.get(index), TypeCodec.encodeType(DataType.TIMESTAMP)));
      }
    }
    return result;
  }

  /** A NULL literal has no type that a kernel could accept, and makes most functions NULL. */
  private static boolean hasUntypedNull(RexCall call) {
    return call.getOperands().stream().anyMatch(operand -> SqlTypeUtil.isNull(operand.getType()))
        && !NULL_ACCEPTING_NAMES.contains(call.getOperator().getName().toLowerCase(Locale.ROOT));
  }

  /** The operands are the side, the characters to remove, and the string. */
  private static Expression translateTrim(TypeDescriptor type, List<Expression> arguments) {
    String name =
        switch (arguments.getFirst().getLiteral().getBytesValue().toStringUtf8()) {
          case "LEADING" -> "ltrim";
          case "TRAILING" -> "rtrim";
          default -> "btrim";
        };
    return createCall(name, type, arguments.get(2), arguments.get(1));
  }

  private Expression translateFunction(
      String name, TypeDescriptor type, List<Expression> operands) {
    List<Expression> arguments = parseTimestamps(name, operands);
    return switch (name) {
      case "date_field" -> createCall("extract", type, arguments);
      case "at_time_zone" -> createCall("timezone", type, arguments.reversed());
      case "pmod" -> translatePositiveModulo(type, arguments);
      case "not like", "not ilike", "not similar to", "not rlike" ->
          createCall("not", type, createCall(name.substring("not ".length()), type, arguments));
      case "current_timestamp", "localtimestamp", "now" ->
          Expressions.createLiteral(submissionTimeMicros, type);
      case "current_date" ->
          Expressions.createLiteral(Math.floorDiv(submissionTimeMicros, MICROS_PER_DAY), type);
      case "current_time", "localtime" ->
          Expressions.createLiteral(Math.floorMod(submissionTimeMicros, MICROS_PER_DAY), type);
      case "posix regex case sensitive" -> createCall("regexp_like", type, arguments);
      case "posix regex case insensitive" ->
          createCall(
              "regexp_like",
              type,
              arguments.get(0),
              arguments.get(1),
              Expressions.createString("i"));
      case "negated posix regex case sensitive", "negated posix regex case insensitive" ->
          createCall(
              "not", type, translateFunction(name.substring("negated ".length()), type, arguments));
      // The product of INTERVAL n DAY.
      case "*" -> createCall("multiply", type, arguments);
      case "abs" -> createCall(name, type, Coercions.castAll(arguments, type));
      case "is not json value", "is not json object", "is not json array", "is not json scalar" ->
          createCall("not", type, createCall(name.replace("not ", ""), type, arguments));
      default -> NestedCalls.translateCall(name, type, arguments);
    };
  }

  private static Expression createNotDistinct(Expression left, Expression right) {
    return createCall("not", BOOLEAN, createComparison(SqlKind.IS_DISTINCT_FROM, left, right));
  }

  private static Expression translateArithmetic(
      String name, TypeDescriptor type, List<Expression> arguments) {
    DataType resultType = TypeCodec.decodeType(type);
    if (resultType.kind() != TypeKind.DECIMAL) {
      return createCall(
          name,
          type,
          Coercions.isNumeric(resultType)
                  && Coercions.getType(arguments.getFirst()).kind() != TypeKind.DATE
              ? Coercions.castAll(arguments, type)
              : arguments);
    }
    List<Expression> operands =
        arguments.stream()
            .map(Coercions::castIntegerToDecimal)
            .map(
                operand ->
                    Coercions.getType(operand).kind() == TypeKind.DECIMAL
                        ? operand
                        : createCast(operand, type))
            .toList();
    // Calcite gives every INTEGER literal ten digits, which would often need 128-bit arithmetic.
    DataType left = Coercions.getType(operands.getFirst());
    DataType right = Coercions.getType(operands.getLast());
    int precision =
        switch (name) {
          case "multiply" -> left.precision() + right.precision();
          case "divide" -> resultType.precision();
          default -> Coercions.findCommonDecimalType(left, right, 1).precision();
        };
    DataType narrowType =
        DataType.ofDecimal(
            Math.clamp(precision, resultType.scale(), resultType.precision()), resultType.scale());
    return createCall(name, TypeCodec.encodeType(narrowType), operands);
  }

  /** Calcite gives a remainder the type of its divisor, which may not hold the dividend. */
  private static Expression translateModulo(List<Expression> arguments) {
    List<Expression> operands = Coercions.castToCommonType(arguments);
    return createCall("modulo", operands.getFirst().getType(), operands);
  }

  /** A negative remainder is increased by the divisor. */
  private static Expression translatePositiveModulo(
      TypeDescriptor type, List<Expression> arguments) {
    Expression remainder = createCast(translateModulo(arguments), type);
    Expression divisor = createCast(arguments.getLast(), type);
    Expression zero = Expressions.createLiteral(0, Expressions.INTEGER);
    return createCall(
        "case",
        type,
        createComparison(SqlKind.LESS_THAN, remainder, zero),
        createCall("modulo", type, createCall("add", type, remainder, divisor), divisor),
        remainder);
  }

  private static Expression translateCase(TypeDescriptor type, List<Expression> arguments) {
    List<Expression> castArguments = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      boolean isCondition = index % 2 == 0 && index < arguments.size() - 1;
      castArguments.add(createCast(arguments.get(index), isCondition ? BOOLEAN : type));
    }
    return createCall("case", type, castArguments);
  }

  private static Expression applyPrecision(RexCall cast, Expression value) {
    return SqlTypeSystem.hasFractionalSeconds(cast.getType().getSqlTypeName())
        ? roundFractionalSeconds(cast, value)
        : truncateString(cast, value);
  }

  /** A cast to TIME(p) or TIMESTAMP(p) rounds to p fractional digits, as in PostgreSQL. */
  private static Expression roundFractionalSeconds(RexCall cast, Expression value) {
    int precision = cast.getType().getPrecision();
    RelDataType source = cast.getOperands().getFirst().getType();
    if (precision >= SqlTypeSystem.MICROSECOND_PRECISION
        || (SqlTypeUtil.isDatetime(source) && source.getPrecision() <= precision)) {
      return value;
    }
    if (precision != 0 && precision != 3) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A cast to %s is not supported; expected precision 0, 3 or 6".formatted(cast.getType()));
    }
    Expression halfUnit =
        Expressions.createLiteral(
            precision == 0 ? 500_000 : 500, TypeCodec.encodeType(DataType.INTERVAL_DAY));
    return createCall(
        "date_trunc",
        value.getType(),
        Expressions.createString(precision == 0 ? "SECOND" : "MILLISECOND"),
        createCall("add", value.getType(), value, halfUnit));
  }

  /** A cast to VARCHAR(n) keeps n characters, as in PostgreSQL. */
  private static Expression truncateString(RexCall cast, Expression value) {
    RelDataType target = cast.getType();
    RelDataType source = cast.getOperands().getFirst().getType();
    boolean alwaysFits =
        target.getPrecision() < 0
            || (SqlTypeUtil.isCharacter(source)
                && source.getPrecision() >= 0
                && source.getPrecision() <= target.getPrecision());
    if (!SqlTypeUtil.isCharacter(target) || alwaysFits) {
      return value;
    }
    return createCall(
        "substring",
        value.getType(),
        value,
        Expressions.createLiteral(1, Expressions.INTEGER),
        Expressions.createLiteral(target.getPrecision(), Expressions.INTEGER));
  }
}
