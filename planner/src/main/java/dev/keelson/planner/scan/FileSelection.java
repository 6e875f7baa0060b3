package dev.keelson.planner.scan;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.Literals;
import dev.keelson.planner.expression.Simplifier;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * The files that one reference to a table selects by their partition values and metadata columns.
 *
 * @param conditions those with which the splits of {@code scan} are listed
 * @param projects the operators between {@code scan} and its next consumer of another kind
 */
public record FileSelection(
    TableSource.Bounded source,
    ScanNode scan,
    List<Expression> conditions,
    List<ProjectNode> projects) {
  /**
   * Lists the references in {@code plan}, which must not yet have the rewrites that copy scans. A
   * scan of a shared view has one for each use of that view.
   */
  public static List<FileSelection> listSelections(LogicalPlan plan, TableScans scans) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    List<FileSelection> selections = new ArrayList<>();
    for (LogicalNode node : plan.listNodes()) {
      if (scans.getSource(node) instanceof TableSource.Bounded source) {
        List<Expression> conditions = SplitListing.listConditions(node, consumers);
        for (List<ProjectNode> projects : listProjectChains(node, consumers)) {
          selections.add(
              new FileSelection(source, node.getOperator().getScan(), conditions, projects));
        }
      }
    }
    return selections;
  }

  private static List<List<ProjectNode>> listProjectChains(
      LogicalNode node, LogicalPlan.Consumers consumers) {
    List<List<ProjectNode>> chains = new ArrayList<>();
    for (LogicalPlan.Edge edge : consumers.getEdges(node)) {
      if (!edge.consumer().getOperator().hasProject()) {
        chains.add(List.of());
        continue;
      }
      List<ProjectNode> first = List.of(edge.consumer().getOperator().getProject());
      listProjectChains(edge.consumer(), consumers)
          .forEach(rest -> chains.add(Nodes.concatenate(first, rest)));
    }
    return chains.stream().distinct().toList();
  }

  public Optional<Delivery> findDelivery() {
    // A use that constants switch off needs no file.
    boolean isSwitchedOff = !maySelectFile(_ -> Optional.empty());
    return source.findDelivery(conditions, constants -> isSwitchedOff || maySelectFile(constants));
  }

  /** Returns false only if no row with the constant values of a file passes the conditions. */
  private boolean maySelectFile(IntFunction<Optional<Column>> constants) {
    List<Expression> values = new ArrayList<>();
    for (int column : scan.getColumnsList()) {
      values.add(createValue(column, constants));
    }
    for (ProjectNode project : projects) {
      // A constant condition switches a query off whichever files exist.
      if (!Nodes.listConjuncts(project).stream()
          .allMatch(
              conjunct ->
                  conjunct.hasLiteral()
                      || mayBeTrue(Expressions.substituteColumns(conjunct, values::get)))) {
        return false;
      }
      List<Expression> outputs = new ArrayList<>();
      for (Expression output :
          Expressions.substituteAll(project.getProjectionsList(), values::get)) {
        Expression value = Simplifier.simplifyExpression(output);
        outputs.add(
            value.hasLiteral() ? value : Expressions.createColumn(outputs.size(), value.getType()));
      }
      values.clear();
      values.addAll(outputs);
    }
    return true;
  }

  private Expression createValue(int column, IntFunction<Optional<Column>> constants) {
    TypeDescriptor type = scan.getTable().getColumns(column).getType();
    try {
      return constants
          .apply(column)
          .map(value -> Expressions.createLiteral(Literals.createLiteral(value, 0), type))
          .orElseGet(() -> Expressions.createColumn(column, type));
    } catch (KeelsonException _) {
      // The job reports the malformed partition value if it reads the file.
      return Expressions.createColumn(column, type);
    }
  }

  private static boolean mayBeTrue(Expression condition) {
    List<Expression> arguments = Expressions.getArguments(condition);
    if (Expressions.isCall(condition, BuiltInScalar.AND)) {
      return arguments.stream().allMatch(FileSelection::mayBeTrue);
    }
    if (Expressions.isCall(condition, BuiltInScalar.OR)) {
      return arguments.stream().anyMatch(FileSelection::mayBeTrue);
    }
    Expression value = Simplifier.simplifyExpression(condition);
    return !value.hasLiteral() || value.getLiteral().getLongValue() != 0;
  }
}
