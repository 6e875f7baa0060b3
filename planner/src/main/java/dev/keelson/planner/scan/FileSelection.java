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
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The files that one reference to a table selects by their partition values and metadata columns.
 *
 * @param conditions those with which the splits of {@code scan} are listed
 * @param steps the operators of one path above {@code scan}
 */
public record FileSelection(
    TableSource.Bounded source,
    ScanNode scan,
    List<Expression> conditions,
    List<ScanPaths.Step> steps) {
  /** The limit of a value over a scan, whose size each substitution can multiply. */
  static final int MAX_VALUE_BYTES = 1 << 14;

  /**
   * Lists the references in {@code plan}, which must not yet have the rewrites that copy scans. A
   * scan of a shared view has one for each use of that view.
   */
  public static List<FileSelection> listSelections(LogicalPlan plan, TableScans scans) {
    List<LogicalNode> nodes = plan.listNodes();
    LogicalPlan.Consumers consumers = plan.findConsumers();
    List<FileSelection> selections = new ArrayList<>();
    for (LogicalNode node : nodes) {
      if (scans.getSource(node) instanceof TableSource.Bounded source) {
        List<Expression> conditions = SplitListing.listConditions(node, consumers);
        ScanNode scan = node.getOperator().getScan();
        BitSet fileColumns =
            new FileSelection(source, scan, conditions, List.of()).findConstantColumns();
        for (List<ScanPaths.Step> steps :
            ScanPaths.listPaths(node, fileColumns, nodes, consumers)) {
          selections.add(new FileSelection(source, scan, conditions, steps));
        }
      }
    }
    return selections;
  }

  public Optional<Delivery> findDelivery() {
    // A use that constants switch off needs no file.
    boolean isSwitchedOff = !maySelectFile(createValues(_ -> Optional.empty()));
    return searchFiles(values -> isSwitchedOff || maySelectFile(values));
  }

  public boolean hasFile() {
    return searchFiles(this::maySelectFile).filter(Delivery::isMissingFiles).isEmpty();
  }

  /**
   * Returns whether the conditions hold only for a file with a NULL partition value, as in a branch
   * for rejected rows. They then name no upload.
   */
  public boolean selectsOnlyNullPartitions() {
    BitSet partitionColumns =
        new FileSelection(source, scan, List.of(), List.of()).findConstantColumns();
    List<Expression> values = createValues(_ -> Optional.empty());
    int unknownIndex = scan.getTable().getColumnsCount();
    for (ScanPaths.Step step : steps) {
      ProjectNode project = step.project();
      List<Expression> inputs = step.appendUnknownValues(values, unknownIndex);
      unknownIndex += step.unknownTypes().size();
      UnaryOperator<Expression> translator =
          value ->
              excludeNulls(Expressions.substituteColumns(value, inputs::get), partitionColumns);
      if (!Nodes.listConjuncts(project).stream()
          .filter(conjunct -> !conjunct.hasLiteral())
          .map(translator)
          .allMatch(FileSelection::mayBeTrueInSomeCase)) {
        return true;
      }
      values = project.getProjectionsList().stream().map(translator).toList();
      if (values.stream().anyMatch(value -> value.getSerializedSize() > MAX_VALUE_BYTES)) {
        return false;
      }
    }
    return false;
  }

  /** Returns the indexes of the scan's outputs that are constant in the first required file. */
  BitSet findConstantColumns() {
    BitSet columns = new BitSet();
    var _ =
        searchFiles(
            values -> {
              for (int index = 0; index < values.size(); index++) {
                columns.set(index, values.get(index).hasLiteral());
              }
              return true;
            });
    return columns;
  }

  /**
   * Passes the required files to {@code filter} until it accepts one. A file has a literal for each
   * output of the scan that is constant in it.
   */
  Optional<Delivery> searchFiles(Predicate<List<Expression>> filter) {
    return source.findDelivery(conditions, constants -> filter.test(createValues(constants)));
  }

  private List<Expression> createValues(IntFunction<Optional<Column>> constants) {
    return scan.getColumnsList().stream().map(column -> createValue(column, constants)).toList();
  }

  /** Folds the null tests of the scan's {@code outputs} in {@code value}, as if none were NULL. */
  private Expression excludeNulls(Expression value, BitSet outputs) {
    boolean isNullTest = Expressions.isCall(value, BuiltInScalar.IS_NULL);
    if (isNullTest || Expressions.isCall(value, BuiltInScalar.IS_NOT_NULL)) {
      Expression operand = value.getCall().getArguments(0);
      if (operand.hasColumnIndex()
          && scan.getColumnsList().contains(operand.getColumnIndex())
          && outputs.get(scan.getColumnsList().indexOf(operand.getColumnIndex()))) {
        return isNullTest ? Expressions.FALSE : Expressions.TRUE;
      }
    }
    return Expressions.mapArguments(value, argument -> excludeNulls(argument, outputs));
  }

  /** Like {@link #mayBeTrue}, and also compares each reachable result of a CASE on its own. */
  private static boolean mayBeTrueInSomeCase(Expression condition) {
    List<Expression> operands = Expressions.getArguments(condition);
    if (!Expressions.isCall(condition, BuiltInScalar.EQUAL)
        || !Expressions.isCall(operands.getFirst(), BuiltInScalar.CASE)) {
      return mayBeTrue(condition);
    }
    // Pairs of a condition and its result precede the default result.
    List<Expression> terms = Expressions.getArguments(operands.getFirst());
    for (int index = 0; index < terms.size(); index += 2) {
      Expression result = terms.get(Math.min(index + 1, terms.size() - 1));
      if ((index == terms.size() - 1 || mayBeTrue(terms.get(index)))
          && mayBeTrue(
              condition.toBuilder()
                  .setCall(condition.getCall().toBuilder().setArguments(0, result))
                  .build())) {
        return true;
      }
      if (terms.get(index).equals(Expressions.TRUE)) {
        break;
      }
    }
    return false;
  }

  /** Returns false only if no row with the constant values of a file passes the conditions. */
  private boolean maySelectFile(List<Expression> scanValues) {
    List<Expression> previousOutputs = scanValues;
    for (ScanPaths.Step step : steps) {
      ProjectNode project = step.project();
      List<Expression> values = step.appendUnknownValues(previousOutputs, previousOutputs.size());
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
      previousOutputs = outputs;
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
