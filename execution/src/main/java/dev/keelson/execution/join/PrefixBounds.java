package dev.keelson.execution.join;

import static dev.keelson.execution.join.InequalityParser.createCall;
import static dev.keelson.execution.join.InequalityParser.createString;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.join.InequalityParser.Comparison;
import dev.keelson.execution.join.JoinInequality.Operand;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.stream.Stream;

/** Bounds a string by a prefix that a condition requires of it, such as that of a LIKE pattern. */
final class PrefixBounds {
  /** Follows every character, because UTF-8 has no such byte. */
  private static final Expression LAST_BYTE = createString(ByteString.fromHex("ff"));

  private PrefixBounds() {}

  static Stream<Comparison> deriveBounds(Expression condition) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    if (operands.size() != 2
        || !operands.stream()
            .allMatch(
                operand -> TypeCodec.decodeType(operand.getType()).equals(DataType.VARCHAR))) {
      return Stream.empty();
    }
    return switch (BuiltInScalar.getFunction(condition.getCall())) {
      case STARTS_WITH -> createBounds(operands.getFirst(), operands.getLast());
      case LIKE -> createBounds(operands.getFirst(), createLiteralPrefix(operands.getLast()));
      case EQUAL ->
          Stream.of(operands, operands.reversed())
              .filter(pair -> isPrefixCall(pair.getFirst().getCall()))
              .flatMap(
                  pair -> createBounds(pair.getFirst().getCall().getArguments(0), pair.getLast()));
      default -> Stream.empty();
    };
  }

  private static boolean isPrefixCall(Call call) {
    return switch (BuiltInScalar.getFunction(call)) {
      case LEFT -> true;
      case SUBSTR, SUBSTRING, SIGNED_SUBSTR ->
          call.getArguments(1).getLiteral().getLongValue() == 1;
      default -> false;
    };
  }

  /** Returns the part of {@code pattern} before its first wildcard or escape character. */
  private static Expression createLiteralPrefix(Expression pattern) {
    Expression one =
        Expression.newBuilder()
            .setType(TypeCodec.encodeType(DataType.INTEGER))
            .setLiteral(Literal.newBuilder().setLongValue(1))
            .build();
    Expression prefix = pattern;
    for (String special : List.of("%", "_", "\\")) {
      Expression delimiter = createString(ByteString.copyFromUtf8(special));
      prefix = createCall(BuiltInScalar.SPLIT_PART, DataType.VARCHAR, prefix, delimiter, one);
    }
    return prefix;
  }

  private static Stream<Comparison> createBounds(Expression text, Expression prefix) {
    Expression end = createCall(BuiltInScalar.CONCATENATE, DataType.VARCHAR, prefix, LAST_BYTE);
    return Stream.of(
        new Comparison(new Operand(prefix), new Operand(text), false),
        new Comparison(new Operand(text), new Operand(end), false));
  }
}
