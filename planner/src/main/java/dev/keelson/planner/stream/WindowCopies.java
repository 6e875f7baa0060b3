package dev.keelson.planner.stream;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The input of an aggregation in which an expansion has copied each row into several windows, as
 * HOP and CUMULATE do. The copies differ only in times, which increase by the slide.
 *
 * @param firstCopies has each row's copy for its first window; with a time limit, that follows as a
 *     further column
 * @param expansionInput the rows before they are copied
 * @param windowShifts by column that has a time of the window, its distance from a common time
 * @param limitShifts by column that is the time limit plus a constant, that constant
 * @param hasTimeLimit whether a filter keeps only the copies whose common time is at most a limit
 */
record WindowCopies(
    LogicalNode firstCopies,
    LogicalNode expansionInput,
    long slideMicros,
    int windowCount,
    Map<Integer, Long> windowShifts,
    Map<Integer, Long> limitShifts,
    boolean hasTimeLimit) {

  /** A value that is a column of the expansion plus a constant. */
  private record ShiftedColumn(int columnIndex, long micros) {}

  /** Matches projections and filters of an expansion that use its times only in those ways. */
  static Optional<WindowCopies> matchNode(LogicalNode node) {
    List<LogicalNode> projections = new ArrayList<>();
    LogicalNode expansion = node;
    for (; expansion.getOperator().hasProject(); expansion = expansion.getInput(0)) {
      projections.addFirst(expansion);
    }
    List<ProjectNode> copies = expansion.getOperator().getExpand().getProjectionsList();
    List<Integer> varyingColumns =
        Nodes.listRange(0, expansion.getColumnCount()).stream()
            .filter(
                column ->
                    copies.stream().map(copy -> copy.getProjections(column)).distinct().count() > 1)
            .toList();
    if (varyingColumns.size() != 1
        || !projections.stream().map(LogicalNode::getOperator).allMatch(Nodes::isDeterministic)) {
      return Optional.empty();
    }
    int timeColumn = varyingColumns.getFirst();
    List<TimeShift> times =
        copies.stream()
            .map(copy -> TimeShift.parseShift(copy.getProjections(timeColumn)))
            .sorted(Comparator.comparingLong(TimeShift::micros))
            .toList();
    TimeShift first = times.getFirst();
    long slideMicros = times.get(1).micros() - first.micros();
    for (int index = 0; index < times.size(); index++) {
      if (slideMicros == 0
          || !times
              .get(index)
              .equals(new TimeShift(first.operand(), first.micros() + index * slideMicros))) {
        return Optional.empty();
      }
    }
    List<Expression> firstCopy = new ArrayList<>(copies.getFirst().getProjectionsList());
    firstCopy.set(timeColumn, first.toExpression());
    Tracer tracer = new Tracer(expansion.getInput(0).addProject(firstCopy), timeColumn);
    for (LogicalNode projection : projections) {
      if (!tracer.tryAddProjection(projection)) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new WindowCopies(
            tracer.rows,
            expansion.getInput(0),
            slideMicros,
            times.size(),
            tracer.findShifts(new ShiftedColumn(timeColumn, 0)),
            tracer.limit.map(tracer::findShifts).orElse(Map.of()),
            tracer.limit.isPresent()));
  }

  /** Repeats the projections on the first copies, and traces their columns to the expansion's. */
  private static final class Tracer {
    private final int timeColumn;
    private List<Optional<ShiftedColumn>> origins;
    LogicalNode rows;
    Optional<ShiftedColumn> limit = Optional.empty();

    Tracer(LogicalNode rows, int timeColumn) {
      this.rows = rows;
      this.timeColumn = timeColumn;
      origins =
          Nodes.listRange(0, rows.getColumnCount()).stream()
              .map(column -> Optional.of(new ShiftedColumn(column, 0)))
              .toList();
    }

    boolean tryAddProjection(LogicalNode node) {
      ProjectNode project = node.getOperator().getProject();
      List<Expression> outputs = new ArrayList<>(project.getProjectionsList());
      if (outputs.stream().anyMatch(output -> readsTime(output) && findOrigin(output).isEmpty())) {
        return false;
      }
      limit.ifPresent(_ -> outputs.add(rows.getColumns().getLast()));
      for (Expression conjunct : Nodes.listConjuncts(project)) {
        if (readsTime(conjunct) && !tryAddLimit(conjunct, outputs)) {
          return false;
        }
      }
      origins = project.getProjectionsList().stream().map(this::findOrigin).toList();
      rows = rows.addProject(Nodes.listConjuncts(project), outputs).setName(node.getName());
      return true;
    }

    private boolean tryAddLimit(Expression conjunct, List<Expression> outputs) {
      if (limit.isPresent() || !Expressions.isCall(conjunct, BuiltInScalar.LESS_OR_EQUAL)) {
        return false;
      }
      Expression bound = Expressions.getArguments(conjunct).getLast();
      Optional<ShiftedColumn> time = findOrigin(Expressions.getArguments(conjunct).getFirst());
      Optional<ShiftedColumn> boundOrigin = findOrigin(bound);
      if (time.isEmpty() || boundOrigin.isEmpty() || readsTime(bound)) {
        return false;
      }
      long timeMicros = time.get().micros();
      limit =
          Optional.of(
              new ShiftedColumn(
                  boundOrigin.get().columnIndex(), boundOrigin.get().micros() - timeMicros));
      outputs.add(new TimeShift(bound, -timeMicros).toExpression());
      return true;
    }

    private Optional<ShiftedColumn> findOrigin(Expression value) {
      TimeShift shift = TimeShift.parseShift(value);
      return shift.operand().hasColumnIndex() && shift.operand().getType().equals(value.getType())
          ? origins
              .get(shift.operand().getColumnIndex())
              .map(
                  origin ->
                      new ShiftedColumn(origin.columnIndex(), origin.micros() + shift.micros()))
          : Optional.empty();
    }

    private boolean readsTime(Expression value) {
      return Expressions.findColumns(value).stream()
          .anyMatch(
              column ->
                  origins
                      .get(column)
                      .filter(origin -> origin.columnIndex() == timeColumn)
                      .isPresent());
    }

    /** Returns, by output column that is {@code base} plus a constant, that constant. */
    Map<Integer, Long> findShifts(ShiftedColumn base) {
      Map<Integer, Long> shifts = new HashMap<>();
      for (int column : Nodes.listRange(0, origins.size())) {
        origins
            .get(column)
            .filter(origin -> origin.columnIndex() == base.columnIndex())
            .ifPresent(origin -> shifts.put(column, origin.micros() - base.micros()));
      }
      return shifts;
    }
  }
}
