package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionDeclaration;
import dev.keelson.spi.function.ParameterType;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Checks the arguments of a call against a function's declaration. */
final class Signatures {
  private static final Pattern UTC_NAME = Pattern.compile("(?i)(Etc/)?(UTC|GMT)|Z|\\+00:00");

  private Signatures() {}

  static SqlOperandTypeChecker createCountChecker(FunctionDeclaration declaration) {
    return OperandTypes.variadic(
        SqlOperandCountRanges.between(
            declaration.getMinArgumentCount(), declaration.getMaxArgumentCount()));
  }

  /** The inference throws {@code INVALID_SQL} for an argument of the wrong type. */
  static SqlReturnTypeInference createInference(FunctionDeclaration declaration) {
    return binding -> {
      for (int index = 0; index < binding.getOperandCount(); index++) {
        RelDataType type = binding.getOperandType(index);
        ParameterType parameter = declaration.getParameterType(index);
        if (!SqlTypeUtil.isNull(type) && !isAccepted(parameter, TypeMapping.toDataType(type))) {
          throw createError(
              binding,
              "Argument %d of %s is %s; expected %s"
                  .formatted(
                      index + 1,
                      binding.getOperator(),
                      TypeMapping.toDataType(type),
                      parameter.name().replace("ANY_", "")));
        }
      }
      return TypeMapping.TYPE_FACTORY.createTypeWithNullability(
          ResultTypes.inferType(declaration.getResultType(), binding), true);
    };
  }

  /** Returns an error at the position of the call. */
  static RuntimeException createError(SqlOperatorBinding binding, String message) {
    return binding instanceof SqlCallBinding call
        ? createError(call.getCall().getParserPosition(), message)
        : new KeelsonException(ErrorCode.INVALID_SQL, message);
  }

  static RuntimeException createError(SqlParserPos position, String message) {
    return new CalciteContextException(
        message,
        new IllegalArgumentException(message),
        position.getLineNum(),
        position.getColumnNum(),
        position.getEndLineNum(),
        position.getEndColumnNum());
  }

  private static boolean isAccepted(ParameterType parameter, DataType type) {
    TypeKind kind = type.kind();
    return switch (parameter) {
      case ANY -> true;
      case BOOLEAN -> kind == TypeKind.BOOLEAN;
      case INTEGER -> Coercions.isInteger(type);
      case NUMBER -> Coercions.isNumeric(type);
      case STRING, BYTES -> kind == TypeKind.VARCHAR || kind == TypeKind.VARBINARY;
      case TEXT -> type.fields().isEmpty();
      case DATETIME -> Coercions.hasDate(type) || kind == TypeKind.VARCHAR;
      case TEMPORAL ->
          isAccepted(ParameterType.DATETIME, type)
              || kind == TypeKind.TIME
              || kind == TypeKind.INTERVAL_DAY
              || kind == TypeKind.INTERVAL_MONTH;
      case ANY_ARRAY -> kind == TypeKind.ARRAY;
      case ANY_MAP -> kind == TypeKind.MAP;
      case COLLECTION -> kind == TypeKind.ARRAY || kind == TypeKind.MAP;
    };
  }

  /** Casts a value that is or contains a VARBINARY to text, which fails for invalid UTF-8. */
  static Expression decodeBytes(Expression value) {
    return hasBytes(Coercions.getType(value))
        ? Expressions.createCast(value, Expressions.VARCHAR)
        : value;
  }

  private static boolean hasBytes(DataType type) {
    return type.kind() == TypeKind.VARBINARY
        || type.fields().stream().anyMatch(field -> hasBytes(field.type()));
  }

  static boolean isUtcLiteral(Expression zone) {
    return UTC_NAME.matcher(zone.getLiteral().getBytesValue().toStringUtf8()).matches();
  }

  /** Applies the conversions that the parameter types of {@code function} declare. */
  static List<Expression> convertArguments(
      BuiltInScalar function, List<Expression> arguments, int sqlVersion) {
    FunctionDeclaration declaration = function.getDeclaration();
    if (declaration.getSyntax() != FunctionDeclaration.Syntax.CALL) {
      return arguments;
    }
    List<Expression> converted = new ArrayList<>();
    for (Expression argument : arguments) {
      converted.add(
          switch (declaration.getParameterType(converted.size())) {
            case STRING -> decodeBytes(argument);
            case TEXT -> Expressions.createCast(argument, Expressions.VARCHAR);
            case DATETIME, TEMPORAL ->
                argument.getType().equals(Expressions.VARCHAR)
                    ? parseTimestamp(
                        sqlVersion == SqlVersions.INITIAL ? BuiltInScalar.NONE : function,
                        argument,
                        arguments)
                    : argument;
            default -> argument;
          });
    }
    return converted;
  }

  /**
   * Converts {@code text}, one of the {@code arguments} of {@code function}, which may have an
   * offset.
   */
  private static Expression parseTimestamp(
      BuiltInScalar function, Expression text, List<Expression> arguments) {
    TypeDescriptor type = TypeCodec.encodeType(DataType.TIMESTAMP);
    return switch (function) {
      // A function of a date reads the written date, as a cast to DATE does.
      case YEAR,
          QUARTER,
          MONTH,
          WEEK,
          DAY,
          DAYOFMONTH,
          DAYOFYEAR,
          DAYOFWEEK,
          DAYNAME,
          MONTHNAME,
          DATE_ADD,
          DATE_SUB,
          ADD_MONTHS,
          LAST_DAY,
          NEXT_DAY ->
          Expressions.createCast(text, TypeCodec.encodeType(DataType.DATE));
      // An offset and a source zone would both shift the value.
      case TO_UTC_TIMESTAMP, CONVERT_TIMEZONE -> {
        Expression sourceZone = arguments.get(function == BuiltInScalar.TO_UTC_TIMESTAMP ? 1 : 0);
        yield isUtcLiteral(sourceZone)
            ? Expressions.createCast(text, type)
            : Expressions.createCall(BuiltInScalar.LOCAL_TIME_CAST, type, text);
      }
      default -> Expressions.createCast(text, type);
    };
  }
}
