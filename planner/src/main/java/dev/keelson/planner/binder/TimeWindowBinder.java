package dev.keelson.planner.binder;

import dev.keelson.columnar.DataType;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.BoundRelation.TimeWindowKind;
import dev.keelson.spi.function.SqlVersions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Binds a call of TUMBLE, HOP, CUMULATE or SESSION, whose arguments are positional or named. */
final class TimeWindowBinder {
  private final SqlCall call;
  private final QueryContext context;
  private final TimeWindowKind kind;
  private final Map<String, SqlNode> arguments = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  TimeWindowBinder(SqlCall call, QueryContext context) {
    this.call = call;
    this.context = context;
    this.kind = TimeWindowKind.valueOf(call.getOperator().getName().toUpperCase(Locale.ROOT));
    List<String> parameters = listParameters();
    for (int index = 0; index < call.operandCount(); index++) {
      SqlNode argument = call.operand(index);
      String name = index < parameters.size() ? parameters.get(index) : "";
      if (argument instanceof SqlCall assignment
          && assignment.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
        name = assignment.<SqlIdentifier>operand(1).getSimple();
        argument = assignment.operand(0);
      }
      if (parameters.stream().noneMatch(name::equalsIgnoreCase)
          || arguments.put(name, argument) != null) {
        throw new BindException(argument, "%s takes the arguments %s".formatted(kind, parameters));
      }
    }
  }

  static boolean isWindowFunction(SqlCall call) {
    return Stream.of(TimeWindowKind.values())
        .anyMatch(kind -> kind.name().equalsIgnoreCase(call.getOperator().getName()));
  }

  private List<String> listParameters() {
    return switch (kind) {
      case TUMBLE -> List.of("DATA", "TIMECOL", "SIZE", "OFFSET");
      case HOP -> List.of("DATA", "TIMECOL", "SLIDE", "SIZE", "OFFSET");
      case CUMULATE -> List.of("DATA", "TIMECOL", "STEP", "SIZE", "OFFSET");
      case SESSION ->
          call.operandCount() > 3
              ? List.of("DATA", "TIMECOL", "KEY", "SIZE")
              : List.of("DATA", "TIMECOL", "SIZE");
    };
  }

  BoundQuery bindFunction() {
    SqlNode table = getArgument("DATA");
    List<SqlNode> keys = arguments.containsKey("KEY") ? getDescriptor("KEY") : List.of();
    if (table instanceof SqlCall partitioned && table.getKind() == SqlKind.SET_SEMANTICS_TABLE) {
      if (kind != TimeWindowKind.SESSION
          || !keys.isEmpty()
          || !partitioned.<SqlNodeList>operand(2).isEmpty()) {
        throw new BindException(
            table,
            "A table argument takes no ORDER BY, and PARTITION BY only as the keys of SESSION");
      }
      table = partitioned.operand(0);
      keys = partitioned.<SqlNodeList>operand(1);
    }
    BoundQuery input = QueryBinder.bindQuery(table, context);
    List<SqlNode> timeColumns = getDescriptor("TIMECOL");
    if (timeColumns.size() != 1) {
      throw new BindException(getArgument("TIMECOL"), kind + " needs exactly one time column");
    }
    ExpressionBinder expressions = new ExpressionBinder(context.createScope(Namespace.EMPTY));
    List<RexNode> intervals =
        Stream.of("SLIDE", "STEP", "SIZE", "OFFSET")
            .filter(
                name ->
                    name.equals("OFFSET")
                        ? arguments.containsKey(name)
                        : listParameters().contains(name))
            .map(name -> expressions.bindExpression(getArgument(name)))
            .toList();
    int timeField = findField(input, timeColumns.getFirst());
    boolean isInstant =
        context.environment().getSqlVersion() > SqlVersions.INITIAL
            && TypeMapping.toDataType(input.getTypes().get(timeField))
                .equals(DataType.TIMESTAMP_TZ);
    RelDataType boundType =
        TypeMapping.toCalciteType(isInstant ? DataType.TIMESTAMP_TZ : DataType.TIMESTAMP);
    return BoundQuery.createQuery(
        new BoundRelation.TimeWindows(
            kind,
            input.relation(),
            input.columns().size(),
            timeField,
            boundType,
            keys.stream().map(key -> findField(input, key)).toList(),
            intervals),
        Nodes.concatenate(
            input.columns(),
            List.of(
                Column.createField("window_start", 0, boundType),
                Column.createField("window_end", 1, boundType))));
  }

  private SqlNode getArgument(String name) {
    return Optional.ofNullable(arguments.get(name))
        .orElseThrow(
            () -> new BindException(call, "%s needs the argument %s".formatted(kind, name)));
  }

  private List<SqlNode> getDescriptor(String name) {
    if (getArgument(name) instanceof SqlCall descriptor
        && descriptor.getOperator().getName().equalsIgnoreCase("DESCRIPTOR")
        && descriptor.getOperandList().stream().allMatch(SqlIdentifier.class::isInstance)) {
      return descriptor.getOperandList();
    }
    throw new BindException(getArgument(name), "Expected DESCRIPTOR(column)");
  }

  private static int findField(BoundQuery input, SqlNode name) {
    return input.columns().indexOf(Column.getColumn(input.columns(), (SqlIdentifier) name));
  }
}
