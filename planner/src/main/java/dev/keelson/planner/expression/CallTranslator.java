package dev.keelson.planner.expression;

import static dev.keelson.planner.expression.Comparisons.createComparison;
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
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Maps a Calcite operator to functions of the registry, and converts its operands. */
final class CallTranslator {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  private final LongSupplier submissionTimeMicros;
  private final int sqlVersion;

  CallTranslator(LongSupplier submissionTimeMicros, int sqlVersion) {
    this.sqlVersion = sqlVersion;
    this.submissionTimeMicros = submissionTimeMicros;
  }

  /** The result of DECIMAL arithmetic may have fewer digits than the type of {@code call}. */
  Expression translateCall(RexCall call, List<Expression> arguments) {
    if (call.getOperator() instanceof UserOperators.Scalar userFunction) {
      return userFunction.createCall(arguments);
    }
    if (call.getOperator() instanceof DialectOperator operator) {
      return operator.translateCall(call, arguments);
    }
    if (call.getKind() == SqlKind.JSON_TYPE) {
      return arguments.getFirst();
    }
    TypeDescriptor type = TypeMapping.toDescriptor(call.getType());
    SqlKind kind = call.getKind();
    if (Comparisons.isComparison(kind)) {
      return createComparison(kind, arguments.getFirst(), arguments.getLast());
    }
    return switch (kind) {
      case AND, OR, NOT ->
          createCall(
              BuiltInScalar.valueOf(kind.name()), type, Coercions.castAll(arguments, BOOLEAN));
      case IS_NULL, IS_NOT_NULL -> createCall(BuiltInScalar.valueOf(kind.name()), type, arguments);
      case IS_NOT_DISTINCT_FROM -> createNotDistinct(arguments.getFirst(), arguments.getLast());
      case IS_TRUE -> createNotDistinct(arguments.getFirst(), Expressions.TRUE);
      case IS_FALSE -> createNotDistinct(arguments.getFirst(), Expressions.FALSE);
      case IS_NOT_TRUE ->
          createComparison(SqlKind.IS_DISTINCT_FROM, arguments.getFirst(), Expressions.TRUE);
      case IS_NOT_FALSE ->
          createComparison(SqlKind.IS_DISTINCT_FROM, arguments.getFirst(), Expressions.FALSE);
      case PLUS -> translateArithmetic(BuiltInScalar.ADD, type, arguments);
      case MINUS -> translateArithmetic(BuiltInScalar.SUBTRACT, type, arguments);
      case TIMES -> translateArithmetic(BuiltInScalar.MULTIPLY, type, arguments);
      case DIVIDE -> translateArithmetic(BuiltInScalar.DIVIDE, type, arguments);
      case MOD -> translateModulo(type, arguments);
      case MINUS_PREFIX ->
          createCall(BuiltInScalar.NEGATE, type, Coercions.castAll(arguments, type));
      case CAST, SAFE_CAST -> CastTranslator.translateCast(call, arguments.getFirst(), sqlVersion);
      case CASE -> translateCase(type, arguments);
      case COALESCE, NVL ->
          createCall(BuiltInScalar.COALESCE, type, Coercions.castAll(arguments, type));
      case LEAST -> translateExtremum(BuiltInScalar.LEAST, type, arguments);
      case GREATEST -> translateExtremum(BuiltInScalar.GREATEST, type, arguments);
      case NULLIF -> Comparisons.createNullIf(arguments.getFirst(), arguments.getLast());
      case TRIM -> translateTrim(type, arguments);
      case POSIX_REGEX_CASE_SENSITIVE, POSIX_REGEX_CASE_INSENSITIVE ->
          translateRegexOperator(call, arguments);
      default -> translateNamedCall(call, type, arguments);
    };
  }

  private static Expression translateExtremum(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    List<Expression> keys =
        Coercions.castAll(arguments, type).stream().map(Coercions::toReversibleKey).toList();
    return Coercions.fromReversibleKey(createCall(function, keys.getFirst().getType(), keys), type);
  }

  private static Expression translateRegexOperator(RexCall call, List<Expression> operands) {
    List<Expression> arguments = new ArrayList<>(operands);
    arguments.replaceAll(Signatures::decodeBytes);
    if (call.getKind() == SqlKind.POSIX_REGEX_CASE_INSENSITIVE) {
      arguments.add(Expressions.createString("i"));
    }
    Expression match = createCall(BuiltInScalar.REGEXP_LIKE, BOOLEAN, arguments);
    return call.getOperator().getName().startsWith("NEGATED")
        ? createCall(BuiltInScalar.NOT, BOOLEAN, match)
        : match;
  }

  /** An operator such as NOT LIKE or IS NOT JSON is the negation of a registered one. */
  private Expression translateNamedCall(
      RexCall call, TypeDescriptor type, List<Expression> arguments) {
    String operatorName = call.getOperator().getName();
    BuiltInScalar function = BuiltInScalar.getBySqlName(operatorName.replace("NOT ", ""));
    if (function == BuiltInScalar.NONE) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, operatorName + " is not supported");
    }
    if (function == BuiltInScalar.NANVL && sqlVersion > SqlVersions.INITIAL) {
      return createCall(BuiltInScalar.REPLACE_NAN, type, roundOperands(arguments, type));
    }
    // A NULL literal has no type that a kernel could accept.
    if (!function.hasProperty(FunctionProperty.ACCEPTS_NULL)
        && call.getOperands().stream().anyMatch(operand -> SqlTypeUtil.isNull(operand.getType()))) {
      return Expressions.createNull(type);
    }
    Expression result = translateFunction(function, type, arguments);
    if (sqlVersion > SqlVersions.INITIAL) {
      result = applyLeadingField(call, result);
    }
    return operatorName.contains("NOT ") ? createCall(BuiltInScalar.NOT, type, result) : result;
  }

  /**
   * An interval type that starts with HOUR or a smaller unit has no days, so its hours may exceed
   * 23.
   */
  private static Expression applyLeadingField(RexCall call, Expression result) {
    if (call.getOperands().isEmpty()
        || !(call.getOperands().getLast().getType().getIntervalQualifier()
            instanceof SqlIntervalQualifier interval)
        || !interval.getStartUnit().name().matches("HOUR|MINUTE|SECOND")) {
      return result;
    }
    List<Expression> arguments = Expressions.getArguments(result);
    String field =
        switch (BuiltInScalar.getFunction(result.getCall())) {
          case EXTRACT, DATE_PART ->
              arguments.getFirst().getLiteral().getBytesValue().toStringUtf8();
          case DAY -> "DAY";
          default -> "";
        };
    if (!field.matches("(?i)(HOUR|DAY)S?")) {
      return result;
    }
    Expression seconds = extractField("EPOCH", arguments.getLast());
    return field.matches("(?i)HOURS?")
        ? createCall(
            BuiltInScalar.DIVIDE,
            Expressions.BIGINT,
            seconds,
            Expressions.createLiteral(TimeUnit.HOURS.toSeconds(1), Expressions.BIGINT))
        : createCall(
            BuiltInScalar.MULTIPLY,
            Expressions.BIGINT,
            seconds,
            Expressions.createLiteral(0, Expressions.BIGINT));
  }

  /** The operands are the side, the characters to remove, and the string. */
  private static Expression translateTrim(TypeDescriptor type, List<Expression> arguments) {
    BuiltInScalar function =
        switch (arguments.getFirst().getLiteral().getBytesValue().toStringUtf8()) {
          case "LEADING" -> BuiltInScalar.LTRIM;
          case "TRAILING" -> BuiltInScalar.RTRIM;
          default -> BuiltInScalar.BTRIM;
        };
    return createCall(function, type, arguments.get(2), arguments.get(1));
  }

  private Expression translateFunction(
      BuiltInScalar function, TypeDescriptor type, List<Expression> operands) {
    List<Expression> arguments = Signatures.convertArguments(function, operands, sqlVersion);
    return switch (function) {
      case YEAR, QUARTER, MONTH, WEEK, HOUR, MINUTE, SECOND ->
          extractField(function.name(), arguments.getFirst());
      case DAYOFMONTH -> extractField("DAY", arguments.getFirst());
      case DAYOFYEAR -> extractField("DOY", arguments.getFirst());
      case DATE -> translateDate(type, operands);
      case TIMEZONE -> translateZoneShift(type, operands.getFirst(), operands.getLast());
      case AT_TIME_ZONE -> translateZoneShift(type, operands.getLast(), operands.getFirst());
      case OVERLAPS -> translateOverlaps(arguments);
      case FORMAT_STRING, TRANSLATE3 -> createTextCall(function, type, arguments);
      case OVERLAY ->
          type.equals(Expressions.VARCHAR)
              ? createTextCall(function, type, arguments)
              : createCall(function, type, arguments);
      case MOD -> translateModulo(type, arguments);
      case PMOD -> translatePositiveModulo(type, arguments);
      case CURRENT_TIMESTAMP, NOW -> Expressions.createLiteral(getCurrentMicros(arguments), type);
      case CURRENT_DATE ->
          Expressions.createLiteral(
              Math.floorDiv(submissionTimeMicros.getAsLong(), MICROS_PER_DAY), type);
      case CURRENT_TIME ->
          Expressions.createLiteral(
              Math.floorMod(getCurrentMicros(arguments), MICROS_PER_DAY), type);
      default -> NestedCalls.translateCall(function, type, arguments);
    };
  }

  private static Expression createTextCall(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    return createCall(function, type, arguments.stream().map(Signatures::decodeBytes).toList());
  }

  /** Calcite's DATE also has overloads with a zone, and with a year, a month and a day. */
  private static Expression translateDate(TypeDescriptor type, List<Expression> operands) {
    if (operands.size() != 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "DATE has %d arguments; expected 1. Use DATE(t AT TIME ZONE zone) or MAKE_DATE(year, month, day)"
              .formatted(operands.size()));
    }
    return createCast(operands.getFirst(), type);
  }

  /** The optional argument is the number of fractional digits to keep. */
  private long getCurrentMicros(List<Expression> arguments) {
    long digitCount =
        arguments.isEmpty()
            ? SqlTypeSystem.MICROSECOND_PRECISION
            : arguments.getFirst().getLiteral().getLongValue();
    long unitMicros =
        Math.powExact(10L, (int) Math.max(0, SqlTypeSystem.MICROSECOND_PRECISION - digitCount));
    long timeMicros = submissionTimeMicros.getAsLong();
    return timeMicros - Math.floorMod(timeMicros, unitMicros);
  }

  /** PostgreSQL takes a DATE as midnight in UTC, and other engines as midnight in the zone. */
  private Expression translateZoneShift(TypeDescriptor type, Expression zone, Expression time) {
    if (Coercions.getType(time).kind() == TypeKind.DATE) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "AT TIME ZONE has a DATE; cast it to TIMESTAMP or TIMESTAMP_LTZ");
    }
    return createCall(
        BuiltInScalar.TIMEZONE,
        type,
        zone,
        time.getType().equals(Expressions.VARCHAR) ? parseLocalTime(time, zone) : time);
  }

  /** Text with an offset is an instant, which has the value of a local time only in UTC. */
  private Expression parseLocalTime(Expression text, Expression zone) {
    TypeDescriptor type = TypeCodec.encodeType(DataType.TIMESTAMP);
    if (sqlVersion == SqlVersions.INITIAL) {
      return Coercions.castImplicitly(text, type);
    }
    return Expressions.createCast(
        Signatures.isUtcLiteral(zone)
            ? text
            : createCall(BuiltInScalar.REJECT_OFFSET, text.getType(), text),
        type);
  }

  private static Expression extractField(String fieldName, Expression value) {
    return createCall(
        BuiltInScalar.EXTRACT, Expressions.BIGINT, Expressions.createString(fieldName), value);
  }

  private static Expression translateOverlaps(List<Expression> arguments) {
    List<Expression> ends = new ArrayList<>();
    for (Expression argument : arguments) {
      TypeKind kind = Coercions.getType(argument).kind();
      ends.add(
          switch (kind) {
            case DATE -> createCast(argument, TypeCodec.encodeType(DataType.TIMESTAMP));
            case INTERVAL_DAY, INTERVAL_MONTH ->
                createCall(BuiltInScalar.ADD, ends.getLast().getType(), ends.getLast(), argument);
            default -> argument;
          });
    }
    return createCall(BuiltInScalar.OVERLAPS, BOOLEAN, Coercions.castToCommonType(ends));
  }

  private static Expression createNotDistinct(Expression left, Expression right) {
    return createCall(
        BuiltInScalar.NOT, BOOLEAN, createComparison(SqlKind.IS_DISTINCT_FROM, left, right));
  }

  private static Expression translateArithmetic(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    DataType resultType = TypeCodec.decodeType(type);
    // The validator gives a NULL beside a time or an interval a type that no kernel accepts.
    if (!Coercions.isNumeric(resultType) && arguments.stream().anyMatch(Expressions::isNull)) {
      return Expressions.createNull(type);
    }
    if (resultType.kind() != TypeKind.DECIMAL) {
      return createCall(
          function,
          type,
          Coercions.isNumeric(resultType)
                  && Coercions.getType(arguments.getFirst()).kind() != TypeKind.DATE
              ? roundOperands(arguments, type)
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
        switch (function) {
          case MULTIPLY -> left.precision() + right.precision();
          case DIVIDE -> resultType.precision();
          default -> Coercions.findCommonDecimalType(left, right, 1).precision();
        };
    DataType narrowType =
        DataType.ofDecimal(
            Math.clamp(precision, resultType.scale(), resultType.precision()), resultType.scale());
    return createCall(function, TypeCodec.encodeType(narrowType), operands);
  }

  /** Floating-point arithmetic is approximate, which includes the conversion of its operands. */
  private static List<Expression> roundOperands(List<Expression> operands, TypeDescriptor type) {
    return operands.stream().map(operand -> createCast(operand, type)).toList();
  }

  /** The result's type may not hold the operands, and beyond 38 digits no type does. */
  private static Expression translateModulo(TypeDescriptor type, List<Expression> arguments) {
    DataType commonType = Coercions.getCommonType(arguments);
    if (commonType.precision() == DataType.MAX_DECIMAL_PRECISION
        && arguments.stream().noneMatch(Expressions::isNull)) {
      return createCall(BuiltInScalar.MOD, type, arguments);
    }
    TypeDescriptor operandType = TypeCodec.encodeType(commonType);
    return createCast(
        createCall(BuiltInScalar.MOD, operandType, roundOperands(arguments, operandType)), type);
  }

  /** A negative remainder is increased by the divisor. */
  private static Expression translatePositiveModulo(
      TypeDescriptor type, List<Expression> arguments) {
    Expression remainder = translateModulo(type, arguments);
    Expression divisor = createCast(arguments.getLast(), type);
    Expression zero = Expressions.createLiteral(0, Expressions.INTEGER);
    return createCall(
        BuiltInScalar.CASE,
        type,
        createComparison(SqlKind.LESS_THAN, remainder, zero),
        createCall(
            BuiltInScalar.MOD,
            type,
            createCall(BuiltInScalar.ADD, type, remainder, divisor),
            divisor),
        remainder);
  }

  private static Expression translateCase(TypeDescriptor type, List<Expression> arguments) {
    List<Expression> castArguments = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      boolean isCondition = index % 2 == 0 && index < arguments.size() - 1;
      castArguments.add(
          Coercions.castImplicitly(arguments.get(index), isCondition ? BOOLEAN : type));
    }
    return createCall(BuiltInScalar.CASE, type, castArguments);
  }
}
