package dev.keelson.planner.binder;

import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;

/** A reference to a field, which remembers its spelling and position for an error message. */
final class ColumnReference extends RexInputRef {
  private final SqlIdentifier identifier;

  /**
   * The position of the column's name, also if {@code identifier} is the alias of an expression
   * that contains it.
   */
  private final SqlParserPos origin;

  private ColumnReference(RexInputRef field, SqlIdentifier identifier, boolean isOperand) {
    super(field.getIndex(), field.getType());
    this.identifier = identifier;
    this.origin =
        isOperand && field instanceof ColumnReference reference
            ? reference.origin
            : identifier.getParserPosition();
  }

  /** Returns {@code value} with each of its fields attributed to {@code identifier}. */
  static RexNode attachIdentifier(RexNode value, SqlIdentifier identifier) {
    return RexNodes.replaceNodes(
        value,
        node ->
            node instanceof RexInputRef field
                ? Optional.of(
                    new ColumnReference(field, identifier, !(value instanceof RexInputRef)))
                : Optional.empty());
  }

  SqlIdentifier getIdentifier() {
    return identifier;
  }

  /**
   * Returns the fields and literals of {@code value} in order. A field that Calcite has repeated
   * occurs once.
   */
  static List<RexNode> listWrittenOperands(RexNode value) {
    List<RexNode> operands = new ArrayList<>();
    Set<SqlParserPos> origins = new HashSet<>();
    RexNodes.replaceNodes(
        value,
        node -> {
          if (node instanceof RexLiteral
              || (node instanceof ColumnReference reference && origins.add(reference.origin))) {
            operands.add(node);
          }
          return Optional.empty();
        });
    return operands;
  }
}
