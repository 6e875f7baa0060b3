package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.window.SessionFunction;
import dev.keelson.planner.expression.LiteralTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.WindowNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/**
 * Translates TUMBLE, HOP and SESSION, which append {@code window_start} and {@code window_end} to
 * the rows of a table. A row whose time is NULL is in no window.
 */
final class WindowTableFunctions {
  private static final Set<String> NAMES = Set.of("TUMBLE", "HOP", "SESSION");
  private static final int MAX_WINDOWS_PER_ROW = 1024;

  private final String name;
  private final List<List<Integer>> descriptors = new ArrayList<>();
  private final List<Long> intervalsMicros = new ArrayList<>();
  private final LogicalNode input;
  private final Expression time;

  private WindowTableFunctions(TableFunctionScan scan, LogicalNode rows) {
    RexCall call = (RexCall) scan.getCall();
    name = call.getOperator().getName();
    List<String> columnNames = scan.getInput(0).getRowType().getFieldNames();
    for (RexNode operand : call.getOperands()) {
      if (operand instanceof RexCall descriptor && operand.getKind() == SqlKind.DESCRIPTOR) {
        descriptors.add(
            descriptor.getOperands().stream()
                .map(column -> findColumn(columnNames, column))
                .toList());
      } else if (operand.getKind() != SqlKind.DEFAULT) {
        intervalsMicros.add(translateInterval(operand));
      }
    }
    time = rows.getColumn(descriptors.getFirst().getFirst());
    if (!TimeShift.isTimestamp(time)) {
      throw createError("a TIMESTAMP column in its first DESCRIPTOR");
    }
    input =
        rows.addFilter(List.of(Expressions.createCall("is_not_null", Expressions.BOOLEAN, time)));
  }

  /** Rewrites Flink's {@code SESSION(TABLE t PARTITION BY k, ...)} to Calcite's key descriptor. */
  static SqlNode rewriteSessionKeys(SqlNode query) {
    SqlShuttle rewriter =
        new SqlShuttle() {
          @Override
          public @Nullable SqlNode visit(SqlCall original) {
            SqlNode node = super.visit(original);
            if (!(node instanceof SqlCall call)
                || !call.getOperator().getName().equalsIgnoreCase("SESSION")
                || call.operandCount() != 3
                || !(call.getOperandList().getFirst() instanceof SqlCall table)
                || table.getKind() != SqlKind.SET_SEMANTICS_TABLE) {
              return node;
            }
            SqlNodeList keys = table.operand(1);
            SqlNode descriptor =
                SqlStdOperatorTable.DESCRIPTOR.createCall(keys.getParserPosition(), keys.getList());
            List<SqlNode> operands =
                List.of(table.operand(0), call.operand(1), descriptor, call.operand(2));
            return call.getOperator().createCall(call.getParserPosition(), operands);
          }
        };
    return Objects.requireNonNull(query.accept(rewriter));
  }

  static boolean isWindowFunction(TableFunctionScan scan) {
    return scan.getCall() instanceof RexCall call && NAMES.contains(call.getOperator().getName());
  }

  /** Returns the windows of {@code rows}, which are the function's table argument. */
  static LogicalNode translateFunction(TableFunctionScan scan, LogicalNode rows) {
    WindowTableFunctions function = new WindowTableFunctions(scan, rows);
    LogicalNode windows =
        switch (function.name) {
          case "TUMBLE" ->
              function.assignWindows(function.getDuration(0), function.getDuration(0), 1);
          case "HOP" -> function.assignWindows(function.getDuration(0), function.getDuration(1), 2);
          default -> function.assignSessions(function.getDuration(0));
        };
    List<TypeDescriptor> types = TypeMapping.toDescriptors(scan.getRowType());
    return windows.addProject(
        Nodes.listRange(0, types.size()).stream()
            .map(column -> Expressions.createCast(windows.getColumn(column), types.get(column)))
            .toList());
  }

  private LogicalNode assignWindows(long slideMicros, long sizeMicros, int offsetIndex) {
    long windowCount = Math.ceilDiv(sizeMicros, slideMicros);
    if (windowCount > MAX_WINDOWS_PER_ROW) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "HOP puts each row in %d windows; expected at most %d"
              .formatted(windowCount, MAX_WINDOWS_PER_ROW));
    }
    long originMicros = intervalsMicros.size() > offsetIndex ? intervalsMicros.get(offsetIndex) : 0;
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
          rows.addFilter(List.of(Expressions.createCall("less", Expressions.BOOLEAN, time, end)));
    }
    return appendColumn(rows, end);
  }

  private LogicalNode assignSessions(long gapMicros) {
    WindowNode.Builder window =
        WindowNode.newBuilder()
            .addAllPartitionColumns(descriptors.size() > 1 ? descriptors.get(1) : List.of());
    window.addOrderBuilder().setColumnIndex(time.getColumnIndex());
    for (String functionName : List.of(SessionFunction.START_NAME, SessionFunction.END_NAME)) {
      window
          .addCallsBuilder()
          .setFunction(Nodes.createAggregateCall(functionName, time.getType(), List.of(time)))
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

  private static int findColumn(List<String> columnNames, RexNode column) {
    if (column instanceof RexInputRef reference) {
      return reference.getIndex();
    }
    String columnName = ((RexLiteral) column).getValueAs(String.class);
    return Nodes.listRange(0, columnNames.size()).stream()
        .filter(index -> columnNames.get(index).equalsIgnoreCase(columnName))
        .findFirst()
        .orElseThrow();
  }

  private KeelsonException createError(String expectation) {
    return new KeelsonException(ErrorCode.INVALID_SQL, "%s needs %s".formatted(name, expectation));
  }
}
