package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values that a subquery, or the right input of a lateral join, reads from outside.
 */
final class Parameters {
  private final @Nullable Parameters enclosing;
  private final List<RexNode> arguments = new ArrayList<>();

  Parameters(@Nullable Parameters enclosing) {
    this.enclosing = enclosing;
  }

  /** Returns the value of each parameter, as an expression over the outer row. */
  List<RexNode> getArguments() {
    return List.copyOf(arguments);
  }

  /** Returns the parameter that has the value of {@code argument}. */
  RexNode addParameter(RexNode argument) {
    return RexNodes.createCall(
        SqlParserPos.ZERO,
        ScalarConverter.toNullable(argument.getType()),
        new Operation.Parameter(Nodes.findOrAdd(arguments, argument)),
        List.of());
  }

  /** Passes {@code value}, an expression over the parameters {@code origin}, down to this level. */
  RexNode importValue(RexNode value, Parameters origin) {
    return equals(origin)
        ? value
        : addParameter(Objects.requireNonNull(enclosing).importValue(value, origin));
  }

  /** Returns an action that removes the parameters that this and the enclosing levels add later. */
  Runnable createRollback() {
    int argumentCount = arguments.size();
    Runnable enclosingRollback = enclosing == null ? () -> {} : enclosing.createRollback();
    return () -> {
      arguments.subList(argumentCount, arguments.size()).clear();
      enclosingRollback.run();
    };
  }
}
