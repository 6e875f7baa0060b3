package dev.keelson.planner.binder;

import dev.keelson.planner.relational.RexNodes;
import java.util.Optional;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIdentifier;

/** A reference to a field, which remembers its spelling and position for an error message. */
final class ColumnReference extends RexInputRef {
  private final SqlIdentifier identifier;

  private ColumnReference(RexInputRef field, SqlIdentifier identifier) {
    super(field.getIndex(), field.getType());
    this.identifier = identifier;
  }

  /** Returns {@code value} with each of its fields attributed to {@code identifier}. */
  static RexNode attachIdentifier(RexNode value, SqlIdentifier identifier) {
    return RexNodes.replaceNodes(
        value,
        node ->
            node instanceof RexInputRef field
                ? Optional.of(new ColumnReference(field, identifier))
                : Optional.empty());
  }

  SqlIdentifier getIdentifier() {
    return identifier;
  }
}
