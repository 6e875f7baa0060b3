package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Casts the operands of the functions of ARRAY, MAP, ROW and JSON values as their kernels expect.
 */
final class NestedCalls {
  private static final Set<BuiltInScalar> JSON_RESULTS =
      Set.of(BuiltInScalar.JSON_QUERY, BuiltInScalar.TO_JSON);

  private NestedCalls() {}

  /** Returns the call, with its operands unchanged if {@code function} is no such function. */
  static Expression translateCall(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    return switch (function) {
      case ARRAY, MAP, ROW ->
          Expressions.createCall(function, type, castComponents(type, arguments));
      case NAMED_STRUCT ->
          translateCall(
              BuiltInScalar.ROW,
              type,
              IntStream.range(0, arguments.size() / 2)
                  .mapToObj(index -> arguments.get(2 * index + 1))
                  .toList());
      case ARRAY_CONCAT, ARRAY_INTERSECT, ARRAY_EXCEPT ->
          Expressions.createCall(function, type, Coercions.castAll(arguments, type));
      case ARRAYS_OVERLAP ->
          arguments.stream().allMatch(Expressions::isNull)
              ? Expressions.createNull(type)
              : translateOverlap(Coercions.castToCommonType(arguments));
      case ARRAY_REMOVE ->
          Expressions.createCall(
              function,
              type,
              Coercions.castImplicitly(arguments.getFirst(), type),
              Coercions.castImplicitly(arguments.getLast(), type.getFields(0).getType()));
      case CONCAT ->
          Expressions.getTypeKind(type) == TypeKind.ARRAY
              ? translateCall(BuiltInScalar.ARRAY_CONCAT, type, arguments)
              : Expressions.createCall(function, type, arguments);
      case CONCAT_WS ->
          Expressions.createCall(
              function,
              type,
              arguments.stream().map(value -> joinElements(value, arguments.getFirst())).toList());
      case ITEM -> translateItem(type, arguments);
      case ELEMENT_AT ->
          Coercions.getType(arguments.getFirst()).kind() == TypeKind.ARRAY
              ? Expressions.createCall(BuiltInScalar.ITEM, type, arguments)
              : translateItem(type, arguments);
      case ARRAY_CONTAINS, ARRAY_POSITION, MAP_CONTAINS_KEY ->
          translateSearch(function, type, arguments);
      case ARRAY_APPEND, ARRAY_PREPEND -> {
        boolean isAppend = function == BuiltInScalar.ARRAY_APPEND;
        Expression element =
            translateCall(BuiltInScalar.ARRAY, type, List.of(arguments.get(isAppend ? 1 : 0)));
        yield translateCall(
            BuiltInScalar.ARRAY_CONCAT,
            type,
            isAppend ? List.of(arguments.get(0), element) : List.of(element, arguments.get(1)));
      }
      case JSON_QUERY -> Expressions.createCall(function, type, dropDefaultBehaviors(arguments));
      case JSON_ARRAY, JSON_OBJECT ->
          translateJsonConstructor(function == BuiltInScalar.JSON_OBJECT, arguments);
      default -> Expressions.createCall(function, type, arguments);
    };
  }

  private static Expression translateOverlap(List<Expression> arrays) {
    return hasValues(
        Expressions.createCall(BuiltInScalar.ARRAY_INTERSECT, arrays.getFirst().getType(), arrays));
  }

  private static Expression hasValues(Expression array) {
    Expression values = Expressions.createCall(BuiltInScalar.ARRAY_COMPACT, array.getType(), array);
    return Expressions.compareWithInteger(
        BuiltInScalar.GREATER,
        Expressions.createCall(BuiltInScalar.CARDINALITY, Expressions.INTEGER, values),
        0);
  }

  /** CONCAT_WS takes the elements of an array as arguments. */
  private static Expression joinElements(Expression value, Expression separator) {
    return Coercions.getType(value).kind() == TypeKind.ARRAY
        ? createText(
            BuiltInScalar.CASE,
            hasValues(value),
            createText(BuiltInScalar.ARRAY_JOIN, value, separator),
            Expressions.createNull(Expressions.VARCHAR))
        : value;
  }

  /** Returns the fields of a row constructor or of a cast of one, and otherwise none. */
  static List<Expression> listConstructorFields(Expression value) {
    if (Expressions.isCall(value, BuiltInScalar.CAST)
        && Coercions.getType(value).kind() == TypeKind.ROW) {
      return castComponents(
          value.getType(), listConstructorFields(value.getCall().getArguments(0)));
    }
    return Expressions.isCall(value, BuiltInScalar.ROW)
        ? Expressions.getArguments(value)
        : List.of();
  }

  private static List<Expression> castComponents(TypeDescriptor type, List<Expression> arguments) {
    List<Expression> components = new ArrayList<>();
    for (Expression argument : arguments) {
      components.add(
          Coercions.castImplicitly(
              argument, type.getFields(components.size() % type.getFieldsCount()).getType()));
    }
    return components;
  }

  private static Expression translateItem(TypeDescriptor type, List<Expression> arguments) {
    DataType containerType = Coercions.getType(arguments.getFirst());
    Literal key = arguments.getLast().getLiteral();
    if (containerType.kind() != TypeKind.ROW) {
      return containerType.kind() == TypeKind.MAP
          ? translateSearch(BuiltInScalar.ITEM, type, arguments)
          : Expressions.createCall(
              BuiltInScalar.ITEM, type, arguments.getFirst(), clampSubscript(arguments.getLast()));
    }
    List<String> names = containerType.fields().stream().map(Field::name).toList();
    String keyText = key.getBytesValue().toStringUtf8();
    String name =
        names.contains(keyText)
            ? keyText
            : names.stream().filter(keyText::equalsIgnoreCase).findFirst().orElse(keyText);
    long fieldIndex = key.hasLongValue() ? key.getLongValue() - 1 : names.indexOf(name);
    // Calcite derives the type from the first field whose name matches in any letter case.
    TypeDescriptor fieldType =
        fieldIndex >= 0 && fieldIndex < names.size()
            ? arguments.getFirst().getType().getFields((int) fieldIndex).getType()
            : type;
    return Coercions.castImplicitly(
        Expressions.createCall(
            BuiltInScalar.FIELD,
            fieldType,
            arguments.getFirst(),
            Expressions.createLiteral(fieldIndex, Expressions.INTEGER)),
        type);
  }

  /** The kernel counts a negative index from the end, but a negative subscript gives NULL. */
  private static Expression clampSubscript(Expression index) {
    return index.getLiteral().getLongValue() > 0 || !Coercions.isInteger(Coercions.getType(index))
        ? index
        : Expressions.createCall(
            BuiltInScalar.GREATEST,
            index.getType(),
            index,
            Expressions.createLiteral(0, index.getType()));
  }

  /** Casts the elements or keys, and the value that is searched for, to one type. */
  private static Expression translateSearch(
      BuiltInScalar function, TypeDescriptor type, List<Expression> arguments) {
    Expression container = arguments.getFirst();
    if (arguments.size() != 2 || container.getType().getFieldsCount() == 0) {
      return Expressions.createCall(function, type, arguments);
    }
    Expression anyKey = Expressions.createColumn(0, container.getType().getFields(0).getType());
    Expression value =
        Coercions.castToCommonType(
                List.of(anyKey, Comparisons.parseText(arguments.getLast(), anyKey)))
            .getLast();
    TypeDescriptor.Builder containerType = container.getType().toBuilder();
    containerType.getFieldsBuilder(0).setType(value.getType());
    return Expressions.createCall(
        function, type, Coercions.castImplicitly(container, containerType.build()), value);
  }

  /** Keeps any other wrapper, ON EMPTY or ON ERROR clause, which the kernel then refuses. */
  private static List<Expression> dropDefaultBehaviors(List<Expression> arguments) {
    List<Expression> defaults =
        Stream.of("WITHOUT_ARRAY", "NULL", "NULL").map(Expressions::createString).toList();
    return arguments.subList(2, arguments.size()).equals(defaults)
        ? arguments.subList(0, 2)
        : arguments;
  }

  /** The first operand is the NULL clause. CONCAT_WS omits NULL members. */
  private static Expression translateJsonConstructor(boolean isObject, List<Expression> arguments) {
    boolean keepsNulls = arguments.getFirst().equals(Expressions.createString("NULL_ON_NULL"));
    List<Expression> members = new ArrayList<>(List.of(Expressions.createString(",")));
    for (int index = isObject ? 2 : 1; index < arguments.size(); index += isObject ? 2 : 1) {
      Expression value = toJson(arguments.get(index));
      if (keepsNulls) {
        value = createText(BuiltInScalar.COALESCE, value, Expressions.createString("null"));
      }
      members.add(
          isObject
              ? createText(
                  BuiltInScalar.CONCATENATE,
                  createText(
                      BuiltInScalar.TO_JSON,
                      Expressions.createCast(arguments.get(index - 1), Expressions.VARCHAR)),
                  Expressions.createString(":"),
                  value)
              : value);
    }
    Expression text =
        createText(
            BuiltInScalar.CONCATENATE,
            Expressions.createString(isObject ? "{" : "["),
            Expressions.createCall(BuiltInScalar.CONCAT_WS, Expressions.VARCHAR, members),
            Expressions.createString(isObject ? "}" : "]"));
    // Marks the text as JSON for an enclosing constructor.
    return createText(BuiltInScalar.JSON_QUERY, text, Expressions.createString("$"));
  }

  private static Expression toJson(Expression value) {
    return JSON_RESULTS.contains(BuiltInScalar.getFunction(value.getCall()))
        ? value
        : createText(BuiltInScalar.TO_JSON, value);
  }

  private static Expression createText(BuiltInScalar function, Expression... arguments) {
    return Expressions.createCall(function, Expressions.VARCHAR, arguments);
  }
}
