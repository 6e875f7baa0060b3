package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Converts a job's conditions into an expression by which the library prunes manifests and files.
 * The result holds for every row that satisfies them: a part that cannot be converted is true.
 *
 * @param readSchema has the job's names of the columns
 * @param currentSchema has the names to which the library binds the table's partition
 *     specifications
 */
record FilterConverter(
    IcebergTypes types, Schema readSchema, Schema currentSchema, List<Field> jobColumns) {
  private static final Map<BuiltInScalar, Operation> COMPARISONS =
      Map.of(
          BuiltInScalar.EQUAL,
          Operation.EQ,
          BuiltInScalar.NOT_EQUAL,
          Operation.NOT_EQ,
          BuiltInScalar.LESS,
          Operation.LT,
          BuiltInScalar.LESS_OR_EQUAL,
          Operation.LT_EQ,
          BuiltInScalar.GREATER,
          Operation.GT,
          BuiltInScalar.GREATER_OR_EQUAL,
          Operation.GT_EQ);

  /** About 11,000 years. Later and earlier times can overflow the library's transforms. */
  private static final long MAX_EPOCH_DAY = 4_000_000;

  org.apache.iceberg.expressions.Expression convertConjunction(List<Expression> conditions) {
    return conditions.stream()
        .map(this::convertCondition)
        .reduce(Expressions.alwaysTrue(), Expressions::and);
  }

  private org.apache.iceberg.expressions.Expression convertCondition(Expression condition) {
    if (!condition.hasCall() || !condition.getCall().getClassName().isEmpty()) {
      return Expressions.alwaysTrue();
    }
    BuiltInScalar function = BuiltInScalar.getFunction(condition.getCall());
    List<Expression> arguments = condition.getCall().getArgumentsList();
    return switch (function) {
      case AND -> convertConjunction(arguments);
      case OR ->
          arguments.stream()
              .map(this::convertCondition)
              .reduce(Expressions.alwaysFalse(), Expressions::or);
      case IS_NULL -> convertPredicate(Operation.IS_NULL, arguments.getFirst(), List.of());
      case IS_NOT_NULL -> convertPredicate(Operation.NOT_NULL, arguments.getFirst(), List.of());
      case IN ->
          convertPredicate(
              Operation.IN, arguments.getFirst(), arguments.subList(1, arguments.size()));
      default -> {
        Operation comparison = COMPARISONS.get(function);
        if (comparison == null) {
          yield Expressions.alwaysTrue();
        }
        yield arguments.getFirst().hasLiteral()
            ? convertPredicate(
                comparison.flipLR(), arguments.getLast(), List.of(arguments.getFirst()))
            : convertPredicate(comparison, arguments.getFirst(), List.of(arguments.getLast()));
      }
    };
  }

  private org.apache.iceberg.expressions.Expression convertPredicate(
      Operation operation, Expression operand, List<Expression> literals) {
    Types.NestedField column = findColumn(operand).orElse(null);
    if (column == null) {
      return Expressions.alwaysTrue();
    }
    if (literals.isEmpty()) {
      return Expressions.predicate(operation, column.name());
    }
    List<?> values =
        literals.stream()
            .flatMap(literal -> convertLiteral(column.type(), literal).stream())
            .toList();
    return values.size() == literals.size()
        ? Expressions.predicate(operation, column.name(), values)
        : Expressions.alwaysTrue();
  }

  /** Returns the field of the current schema whose stored values equal those of {@code operand}. */
  private Optional<Types.NestedField> findColumn(Expression operand) {
    if (operand.hasCall()) {
      return operand.getCall().getClassName().isEmpty()
              && BuiltInScalar.getFunction(operand.getCall()) == BuiltInScalar.CAST
              && keepsValues(
                  TypeCodec.decodeType(operand.getCall().getArguments(0).getType()),
                  TypeCodec.decodeType(operand.getType()))
          ? findColumn(operand.getCall().getArguments(0))
          : Optional.empty();
    }
    if (!operand.hasColumnIndex()) {
      return Optional.empty();
    }
    Field jobColumn = jobColumns.get(operand.getColumnIndex());
    return Optional.ofNullable(readSchema.asStruct().caseInsensitiveField(jobColumn.name()))
        .filter(
            field ->
                field.type().isPrimitiveType()
                    && keepsValues(types.convertField(field).type(), jobColumn.type()))
        .map(field -> currentSchema.asStruct().field(field.fieldId()))
        // A name with a dot can also be the path of a nested field.
        .filter(field -> field.equals(currentSchema.findField(field.name())));
  }

  private static boolean keepsValues(DataType source, DataType target) {
    int bitWidth = IntegerTypes.getBitWidth(source);
    return source.equals(target) || (bitWidth > 0 && IntegerTypes.getBitWidth(target) >= bitWidth);
  }

  /**
   * Returns nothing for NULL, for a type that the library orders differently, and for a value so
   * close to the end of its range that a transform could overflow.
   */
  private static Optional<?> convertLiteral(Type type, Expression expression) {
    Literal literal = expression.getLiteral();
    if (literal.getValueCase() == Literal.ValueCase.VALUE_NOT_SET) {
      return Optional.empty();
    }
    long number = literal.getLongValue();
    return switch (type.typeId()) {
      case BOOLEAN -> Optional.of(number != 0);
      case INTEGER -> selectBounded(number, Integer.MAX_VALUE / 2);
      case LONG -> selectBounded(number, Long.MAX_VALUE / 2);
      case DATE -> selectBounded(number, MAX_EPOCH_DAY);
      case TIME, TIMESTAMP -> selectBounded(number, TimeUnit.DAYS.toMicros(MAX_EPOCH_DAY));
      case DECIMAL ->
          Optional.of(
              new BigDecimal(
                  literal.hasBytesValue()
                      ? new BigInteger(literal.getBytesValue().toByteArray())
                      : BigInteger.valueOf(number),
                  ((Types.DecimalType) type).scale()));
      case STRING -> Optional.of(literal.getBytesValue().toStringUtf8());
      case BINARY -> Optional.of(ByteBuffer.wrap(literal.getBytesValue().toByteArray()));
      default -> Optional.empty();
    };
  }

  private static Optional<Long> selectBounded(long value, long maxMagnitude) {
    return value >= -maxMagnitude && value <= maxMagnitude ? Optional.of(value) : Optional.empty();
  }
}
