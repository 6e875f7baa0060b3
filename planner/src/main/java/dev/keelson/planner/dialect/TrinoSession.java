package dev.keelson.planner.dialect;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.trino.TimeZones;
import dev.keelson.planner.dialect.ZeroSignRewriter.Consumers;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.script.QueryText;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Trino's dialect within one script; see journal/trino-dialect.md. Not thread-safe. */
public final class TrinoSession {
  /** The release of Trino whose values the dialect gives. */
  public static final String VERSION = "476";

  /** Consecutive columns of a scan. {@code dialectView} is their query, if it has this dialect. */
  public record ScanInput(int columnCount, Optional<LogicalNode> dialectView) {}

  private final String zone;
  private final TrinoCasts casts;
  private final Set<String> outputZones = new HashSet<>();

  /** The signs of the zeros in each column of the queries that have been translated. */
  private final Map<LogicalNode, Map<Consumers, List<RexNode>>> outputSigns = new HashMap<>();

  public TrinoSession(String zoneName) {
    zone = TimeZones.parseZone(zoneName).getId();
    casts = new TrinoCasts(new Calls(SqlParserPos.ZERO), zone);
  }

  public String getZone() {
    return zone;
  }

  /** Returns the UTC form of the time of TIMESTAMP AS OF. */
  public String convertVersionTime(String text) {
    return TrinoSyntax.convertToUtc(text, zone);
  }

  /** Returns {@code query} in the form that the query parser accepts. */
  public QueryText rewriteQuery(QueryText query) {
    return TrinoSyntax.rewriteQuery(query, zone);
  }

  public RexNode bindExpression(SqlNode expression, QueryScope scope) {
    return new TrinoBinder(zone, scope).bindNode(expression, Frame.EMPTY);
  }

  /** Applies {@code translator} to {@code query}, once its calls have the signs of their zeros. */
  public LogicalNode translateQuery(
      BoundRelation query,
      Function<BoundRelation.Scan, List<ScanInput>> inputs,
      Function<BoundRelation, LogicalNode> translator) {
    BoundRelation relation = query;
    Map<Consumers, List<RexNode>> signs = new EnumMap<>(Consumers.class);
    for (Consumers consumers : Consumers.values()) {
      ZeroSignRewriter.SignedRelation result =
          new ZeroSignRewriter(
                  consumers,
                  scan ->
                      inputs.apply(scan).stream()
                          .flatMap(input -> listZeroSigns(input, consumers).stream())
                          .toList())
              .rewriteRelation(relation, List.of());
      relation = result.relation();
      signs.put(consumers, result.signs());
    }
    LogicalNode node = translator.apply(relation);
    outputSigns.put(node, signs);
    return node;
  }

  /**
   * The text of a table's zero has no sign, but arithmetic does not assume that it was positive.
   */
  private List<RexNode> listZeroSigns(ScanInput input, Consumers consumers) {
    RexNode storedSign = consumers == Consumers.TEXT ? ZeroSigns.POSITIVE : ZeroSigns.UNKNOWN;
    return input
        .dialectView()
        .map(node -> listOutputSigns(node, consumers))
        .orElse(Collections.nCopies(input.columnCount(), storedSign));
  }

  private List<RexNode> listOutputSigns(LogicalNode node, Consumers consumers) {
    if (outputSigns.getOrDefault(node, Map.of()).get(consumers) instanceof List<RexNode> signs) {
      return signs;
    }
    if (!Nodes.isColumnSelection(node)) {
      return Collections.nCopies(node.getColumnCount(), ZeroSigns.UNKNOWN);
    }
    return node.getOperator().getProject().getProjectionsList().stream()
        .map(Expression::getColumnIndex)
        .map(listOutputSigns(node.getInput(0), consumers)::get)
        .toList();
  }

  public RelDataType getCommonType(List<RelDataType> types) {
    return casts
        .getCommonType(types.stream().distinct().map(TrinoType::convertType).toList())
        .toCalciteType();
  }

  /**
   * Returns the type of a recursion's column that has had {@code type} so far, and gets values of
   * {@code stepType}. The stored type stays.
   */
  public RelDataType widenRecursionType(RelDataType type, RelDataType stepType) {
    TrinoType column = TrinoType.convertType(type);
    if (column.streamParts().anyMatch(TrinoType.UNKNOWN::equals)) {
      column = TrinoType.convertType(TypeMapping.toCalciteType(TypeMapping.toDataType(type)));
    }
    // A local time converts to an instant in the session's zone.
    TrinoType step = TrinoType.convertType(stepType);
    return column.widenTimes(column.findCommonType(step, zone).orElse(step)).toCalciteType();
  }

  /** Refuses a frame that the engine, which adds months in UTC, would give other rows. */
  public static void validateRangeOffset(RelDataType offsetType, RelDataType keyType) {
    TrinoType key = TrinoType.convertType(keyType);
    if (TrinoType.convertType(offsetType).kind() == TrinoKind.INTERVAL_YEAR_TO_MONTH
        && key.kind().isZoned()
        && !key.zone().equals(TrinoType.UTC)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A RANGE offset in months or years is not supported for an ORDER BY key in a time zone other than UTC; order by CAST(key AS timestamp(6)), which is its local time");
    }
  }

  public RexNode coerceValue(RexNode value, RelDataType type) {
    return casts.coerceValue(value, TrinoType.convertType(type));
  }

  /** Returns the columns of a row of VALUES. One that is a single ROW stands for its fields. */
  public static List<RexNode> expandRow(List<RexNode> values) {
    RexNode first = values.getFirst();
    return values.size() == 1 && first.getType().isStruct()
        ? IntStream.range(0, first.getType().getFieldCount())
            .mapToObj(
                index ->
                    Calls.selectField(
                        Calls.isRowConstructor(first) ? first : Calls.requireDeterministic(first),
                        index))
            .toList()
        : values;
  }

  /** Converts the two sides of IN, ANY or ALL with a subquery, which compare stored values. */
  public List<RexNode> coerceSubqueryOperands(
      SqlKind comparison, RexNode value, RexNode candidate) {
    List<RexNode> operands =
        new TrinoOperators(casts.calls(), casts).coerceOperands(value, candidate);
    TrinoType type = TrinoType.getType(operands.getFirst());
    if (type.kind().isNested() || (type.kind().isFloatingPoint() && comparison != SqlKind.EQUALS)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "This comparison of %s values with a subquery is not supported; use EXISTS"
              .formatted(type));
    }
    return operands;
  }

  /** Records the zones in the output of a query, which {@link #convertForColumn} needs. */
  public void recordOutput(List<RelDataType> types) {
    types.stream()
        .flatMap(type -> TrinoType.convertType(type).streamParts())
        .filter(part -> part.kind().isZoned())
        .forEach(part -> outputZones.add(part.zone()));
  }

  /**
   * Applies the zone to a {@code value} that a write converts between a local time and an instant,
   * and Trino's rounding to a decimal that it converts to a floating-point number.
   */
  public Expression convertForColumn(Expression value, DataType target) {
    DataType source = Coercions.getType(value);
    if (TrinoCasts.isInexactDecimalCast(source, target)) {
      return Expressions.createCall(
          BuiltInScalar.IEEE_MATH,
          TypeCodec.encodeType(target),
          Expressions.createString("decimal"),
          value);
    }
    boolean isUtc = zone.equals(TrinoType.UTC) && Set.of(TrinoType.UTC).containsAll(outputZones);
    if (isUtc || !dependsOnZone(source, target)) {
      return value;
    }
    TypeDescriptor localType = TypeCodec.encodeType(DataType.TIMESTAMP);
    if (target.kind() == TypeKind.TIMESTAMP_TZ) {
      return Expressions.createCall(
          BuiltInScalar.STRICT_PARSE,
          TypeCodec.encodeType(target),
          Expressions.createCast(value, Expressions.VARCHAR),
          Expressions.createLiteral(TrinoType.MAX_TIME_PRECISION, Expressions.BIGINT),
          Expressions.createString(zone));
    }
    if (source.kind() != TypeKind.TIMESTAMP_TZ
        || outputZones.size() != 1
        || outputZones.contains(TrinoType.VARYING_ZONE)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Writing a %s to a column of type %s depends on a time zone; add a CAST"
              .formatted(source, target));
    }
    return Expressions.createCall(
        BuiltInScalar.ZONED_LOCAL,
        localType,
        value,
        Expressions.createString(Iterables.getOnlyElement(outputZones)));
  }

  private static boolean dependsOnZone(DataType source, DataType target) {
    return (source.kind() == TypeKind.TIMESTAMP_TZ) != (target.kind() == TypeKind.TIMESTAMP_TZ)
        || IntStream.range(0, Math.min(source.fields().size(), target.fields().size()))
            .anyMatch(
                index ->
                    dependsOnZone(
                        source.fields().get(index).type(), target.fields().get(index).type()));
  }
}
