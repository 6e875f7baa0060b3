package dev.keelson.planner.dialect;

import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression sees besides the query's columns.
 *
 * @param variables the parameters of the enclosing lambdas, in lower case
 * @param expansion is present in the body of a function's definition, and null in a query's own
 *     text
 */
record Frame(Map<String, RexNode> variables, @Nullable Expansion expansion) {
  static final Frame EMPTY = new Frame(Map.of(), null);

  /**
   * A call that is being replaced by its definition.
   *
   * @param syntax the call as it is written, with its FILTER, OVER and other clauses
   * @param arguments they have the types of the parameters
   */
  record Expansion(
      FunctionDefinition definition,
      SqlCall syntax,
      List<Argument> arguments,
      Map<String, TrinoType> types) {}

  Map<String, TrinoType> getTypes() {
    return expansion == null ? Map.of() : expansion.types();
  }
}
