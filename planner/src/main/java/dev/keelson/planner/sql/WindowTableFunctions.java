package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.expression.LiteralTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.planner.relational.BoundRelation.TimeWindows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;

/**
 * Translates TUMBLE, HOP, CUMULATE and SESSION, which append {@code window_start} and {@code
 * window_end} to the rows of a table. A row whose time is NULL is in no window.
 */
final class WindowTableFunctions {
  private static final int MAX_WINDOWS_PER_ROW = 1024;

  private final String name;
  private final List<Long> intervalsMicros;
  private final LogicalNode input;
  private final Expression time;

  private WindowTableFunctions(TimeWindows call, LogicalNode rows) {
    name = call.kind().name();
    intervalsMicros = call.intervals().stream().map(this::translateInterval).toList();
    time = rows.getColumn(call.timeField());
    if (!TimeShift.isTimestamp(time)) {
      throw createError("a TIMESTAMP column in its first DESCRIPTOR");
    }
    input =
        rows.addFilter(
            List.of(Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, time)));
  }

  /** Returns the windows of {@code rows}, which are the function's table argument. */
  static LogicalNode translateFunction(TimeWindows call, LogicalNode rows) {
    WindowTableFunctions function = new WindowTableFunctions(call, rows);
    LogicalNode windows =
        switch (call.kind()) {
          case TUMBLE ->
              function.assignWindows(function.getDuration(0), function.getDuration(0), 1);
          case HOP -> function.assignWindows(function.getDuration(0), function.getDuration(1), 2);
          case CUMULATE ->
              function.assignCumulativeWindows(function.getDuration(0), function.getDuration(1));
          case SESSION -> function.assignSessions(call.keyFields(), function.getDuration(0));
        };
    List<TypeDescriptor> types =
        Nodes.concatenate(
            rows.getTypes(), Collections.nCopies(2, TypeMapping.toDescriptor(call.boundType())));
    return windows.addProject(
        Nodes.listRange(0, types.size()).stream()
            .map(column -> Expressions.createCast(windows.getColumn(column), types.get(column)))
            .toList());
  }

  private long countWindows(long slideMicros, long sizeMicros) {
    long windowCount = Math.ceilDiv(sizeMicros, slideMicros);
    if (windowCount > MAX_WINDOWS_PER_ROW) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s puts each row in %d windows; expected at most %d"
              .formatted(name, windowCount, MAX_WINDOWS_PER_ROW));
    }
    return windowCount;
  }

  private long getOriginMicros(int offsetIndex) {
    return intervalsMicros.size() > offsetIndex ? intervalsMicros.get(offsetIndex) : 0;
  }

  /** The windows of one period have its start, and end after each of its steps. */
  private LogicalNode assignCumulativeWindows(long stepMicros, long sizeMicros) {
    if (sizeMicros % stepMicros != 0) {
      throw createError("a size that is a multiple of its step");
    }
    long windowCount = countWindows(stepMicros, sizeMicros);
    LogicalNode rows =
        appendColumn(
            appendColumn(input, TimeShift.roundDown(time, sizeMicros, getOriginMicros(2))),
            TimeShift.roundDown(time, stepMicros, getOriginMicros(2)));
    List<Expression> columns = rows.getColumns();
    // The last column is the start of the row's step, and after the expansion the window's end.
    Expression lastColumn = columns.removeLast();
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    for (long stepCount = 1; stepCount <= windowCount; stepCount++) {
      expand
          .addProjectionsBuilder()
          .addAllProjections(columns)
          .addProjections(new TimeShift(lastColumn, stepCount * stepMicros).toExpression());
    }
    Expression periodEnd = new TimeShift(columns.getLast(), sizeMicros).toExpression();
    return LogicalNode.create(PlanNode.newBuilder().setExpand(expand), rows.getTypes(), rows)
        .addFilter(
            List.of(
                Expressions.createCall(
                    BuiltInScalar.LESS_OR_EQUAL, Expressions.BOOLEAN, lastColumn, periodEnd)));
  }

  private LogicalNode assignWindows(long slideMicros, long sizeMicros, int offsetIndex) {
    long windowCount = countWindows(slideMicros, sizeMicros);
    long originMicros = getOriginMicros(offsetIndex);
    LogicalNode rows = appendColumn(input, TimeShift.roundDown(time, slideMicros, originMicros));
    Expression start = rows.getColumn(input.getColumnCount());
    if (windowCount > 1) {
      ExpandNode.Builder expand = ExpandNode.newBuilder();
      for (long index = 0; index < windowCount; index++) {
        expand
            .addProjectionsBuilder()
            .addAllProjections(input.getColumns())
            .addProjections(new TimeShift(start, -index * slideMicros).toExpression());
      }
      rows = LogicalNode.create(PlanNode.newBuilder().setExpand(expand), rows.getTypes(), rows);
    }
    Expression end = new TimeShift(start, sizeMicros).toExpression();
    if (sizeMicros % slideMicros != 0) {
      rows =
          rows.addFilter(
              List.of(Expressions.createCall(BuiltInScalar.LESS, Expressions.BOOLEAN, time, end)));
    }
    return appendColumn(rows, end);
  }

  private LogicalNode assignSessions(List<Integer> keyColumns, long gapMicros) {
    WindowNode.Builder window = WindowNode.newBuilder().addAllPartitionColumns(keyColumns);
    window.addOrderBuilder().setColumnIndex(time.getColumnIndex());
    for (BuiltInAggregate function :
        List.of(BuiltInAggregate.SESSION_START, BuiltInAggregate.SESSION_END)) {
      window
          .addCallsBuilder()
          .setFunction(Nodes.createAggregateCall(function, time.getType(), List.of(time)))
          .getFrameEndBuilder()
          .setKind(FrameBound.Kind.FOLLOWING)
          .setOffset(
              Expressions.createLiteral(gapMicros, TypeCodec.encodeType(DataType.INTERVAL_DAY)));
    }
    return Nodes.createWindow(input, window);
  }

  private static LogicalNode appendColumn(LogicalNode rows, Expression column) {
    return rows.addProject(Nodes.concatenate(rows.getColumns(), List.of(column)));
  }

  private long getDuration(int index) {
    if (index >= intervalsMicros.size() || intervalsMicros.get(index) <= 0) {
      throw createError("durations above 0");
    }
    return intervalsMicros.get(index);
  }

  private long translateInterval(RexNode operand) {
    TypeDescriptor type = TypeMapping.toDescriptor(operand.getType());
    if (!(operand instanceof RexLiteral literal)
        || Expressions.getTypeKind(type) != TypeKind.INTERVAL_DAY) {
      throw createError("interval literals of days, hours, minutes or seconds");
    }
    return LiteralTranslator.encodeLiteral(literal, type).getLongValue();
  }

  private KeelsonException createError(String expectation) {
    return new KeelsonException(ErrorCode.INVALID_SQL, "%s needs %s".formatted(name, expectation));
  }
}
