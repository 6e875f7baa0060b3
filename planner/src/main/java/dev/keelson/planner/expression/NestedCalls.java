package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Casts the operands of the functions of ARRAY, MAP, ROW and JSON values as their kernels expect.
 */
final class NestedCalls {
  private static final Set<String> JSON_RESULT_NAMES = Set.of("json_query", "to_json");

  private NestedCalls() {}

  /** Returns the call, with its operands unchanged if {@code name} is no such function. */
  static Expression translateCall(String name, TypeDescriptor type, List<Expression> arguments) {
    return switch (name) {
      case "array", "map", "row" ->
          Expressions.createCall(name, type, castComponents(type, arguments));
      case "named_struct" ->
          translateCall(
              "row",
              type,
              IntStream.range(0, arguments.size() / 2)
                  .mapToObj(index -> arguments.get(2 * index + 1))
                  .toList());
      case "array_intersect", "array_except" ->
          Expressions.createCall(name, type, Coercions.castAll(arguments, type));
      case "arrays_overlap" -> translateOverlap(Coercions.castToCommonType(arguments));
      case "array_remove" ->
          Expressions.createCall(
              name,
              type,
              arguments.getFirst(),
              Expressions.createCast(arguments.getLast(), type.getFields(0).getType()));
      case "concat_ws" ->
          Expressions.createCall(
              name,
              type,
              arguments.stream().map(value -> joinElements(value, arguments.getFirst())).toList());
      case "item", "element_at" -> translateItem(type, arguments);
      case "array_contains", "array_position", "map_contains_key" ->
          translateSearch(name, type, arguments);
      case "array_append", "array_prepend" -> {
        boolean isAppend = name.equals("array_append");
        Expression element = translateCall("array", type, List.of(arguments.get(isAppend ? 1 : 0)));
        yield Expressions.createCall(
            "array_concat",
            type,
            isAppend ? List.of(arguments.get(0), element) : List.of(element, arguments.get(1)));
      }
      case "json_value" ->
          Expressions.createCast(
              Expressions.createCall(name, Expressions.VARCHAR, arguments), type);
      case "json_query" -> Expressions.createCall(name, type, dropDefaultBehaviors(arguments));
      case "json_array", "json_object" ->
          translateJsonConstructor(name.equals("json_object"), arguments);
      default -> Expressions.createCall(name, type, arguments);
    };
  }

  private static Expression translateOverlap(List<Expression> arrays) {
    return hasValues(
        Expressions.createCall("array_intersect", arrays.getFirst().getType(), arrays));
  }

  private static Expression hasValues(Expression array) {
    Expression values = Expressions.createCall("array_compact", array.getType(), array);
    return Expressions.compareWithInteger(
        "greater", Expressions.createCall("cardinality", Expressions.INTEGER, values), 0);
  }

  /** CONCAT_WS takes the elements of an array as arguments. */
  private static Expression joinElements(Expression value, Expression separator) {
    return Coercions.getType(value).kind() == TypeKind.ARRAY
        ? createText(
            "case",
            hasValues(value),
            createText("array_join", value, separator),
            Expressions.createNull(Expressions.VARCHAR))
        : value;
  }

  /** Returns the fields of a row constructor or of a cast of one, and otherwise none. */
  static List<Expression> listConstructorFields(Expression value) {
    if (Expressions.isCall(value, "cast") && Coercions.getType(value).kind() == TypeKind.ROW) {
      return castComponents(
          value.getType(), listConstructorFields(value.getCall().getArguments(0)));
    }
    return Expressions.isCall(value, "row") ? Expressions.getArguments(value) : List.of();
  }

  private static List<Expression> castComponents(TypeDescriptor type, List<Expression> arguments) {
    List<Expression> components = new ArrayList<>();
    for (Expression argument : arguments) {
      components.add(
          Expressions.createCast(
              argument, type.getFields(components.size() % type.getFieldsCount()).getType()));
    }
    return components;
  }

  private static Expression translateItem(TypeDescriptor type, List<Expression> arguments) {
    DataType containerType = Coercions.getType(arguments.getFirst());
    Literal key = arguments.getLast().getLiteral();
    if (containerType.kind() != TypeKind.ROW) {
      return containerType.kind() == TypeKind.MAP
          ? translateSearch("item", type, arguments)
          : Expressions.createCall("item", type, arguments);
    }
    List<String> names =
        containerType.fields().stream()
            .map(field -> field.name().toLowerCase(Locale.ROOT))
            .toList();
    long fieldIndex =
        key.hasLongValue()
            ? key.getLongValue() - 1
            : names.indexOf(key.getBytesValue().toStringUtf8().toLowerCase(Locale.ROOT));
    return Expressions.createCall(
        "field",
        type,
        arguments.getFirst(),
        Expressions.createLiteral(fieldIndex, Expressions.INTEGER));
  }

  /** Casts the elements or keys, and the value that is searched for, to one type. */
  private static Expression translateSearch(
      String name, TypeDescriptor type, List<Expression> arguments) {
    Expression container = arguments.getFirst();
    if (arguments.size() != 2 || container.getType().getFieldsCount() == 0) {
      return Expressions.createCall(name, type, arguments);
    }
    Expression anyKey = Expressions.createColumn(0, container.getType().getFields(0).getType());
    Expression value = Coercions.castToCommonType(List.of(anyKey, arguments.getLast())).getLast();
    TypeDescriptor.Builder containerType = container.getType().toBuilder();
    containerType.getFieldsBuilder(0).setType(value.getType());
    return Expressions.createCall(
        name, type, Expressions.createCast(container, containerType.build()), value);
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
        value = createText("coalesce", value, Expressions.createString("null"));
      }
      members.add(
          isObject
              ? createText(
                  "||",
                  createText(
                      "to_json",
                      Expressions.createCast(arguments.get(index - 1), Expressions.VARCHAR)),
                  Expressions.createString(":"),
                  value)
              : value);
    }
    Expression text =
        createText(
            "||",
            Expressions.createString(isObject ? "{" : "["),
            Expressions.createCall("concat_ws", Expressions.VARCHAR, members),
            Expressions.createString(isObject ? "}" : "]"));
    // Marks the text as JSON for an enclosing constructor.
    return createText("json_query", text, Expressions.createString("$"));
  }

  private static Expression toJson(Expression value) {
    return JSON_RESULT_NAMES.contains(value.getCall().getFunctionName())
        ? value
        : createText("to_json", value);
  }

  private static Expression createText(String name, Expression... arguments) {
    return Expressions.createCall(name, Expressions.VARCHAR, arguments);
  }
}
