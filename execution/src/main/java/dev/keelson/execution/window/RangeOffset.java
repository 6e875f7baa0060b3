package dev.keelson.execution.window;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;

/**
 * Adds the offset of a RANGE frame's bound to keys. Keys are widened first, so that the sum cannot
 * overflow.
 */
public final class RangeOffset {
  private final Projection keyProjection;
  private final Projection boundProjection;
  private final SortOrder order;

  public RangeOffset(FrameBound bound, SortKey key, DataType keyType) {
    DataType offsetType = TypeCodec.decodeType(bound.getOffset().getType());
    // The stored value of a time is compared as a number, because time arithmetic wraps at
    // midnight.
    boolean isTime = keyType.kind() == TypeKind.TIME;
    DataType sourceType = isTime ? DataType.BIGINT : keyType;
    Expression offset =
        isTime
            ? bound.getOffset().toBuilder().setType(TypeCodec.encodeType(DataType.BIGINT)).build()
            : bound.getOffset();
    DataType wideType = getWideType(sourceType, offsetType);
    Expression column =
        Expression.newBuilder().setType(TypeCodec.encodeType(sourceType)).setColumnIndex(0).build();
    Expression wideKey = createCall(BuiltInScalar.CAST, wideType, column);
    boolean isAdded = (bound.getKind() == FrameBound.Kind.FOLLOWING) != key.getIsDescending();
    ExpressionCompiler compiler = new ExpressionCompiler(RangeBound.class.getClassLoader());
    this.keyProjection = compiler.compileProjection(List.of(wideKey));
    this.boundProjection =
        compiler.compileProjection(
            List.of(
                createCall(
                    isAdded ? BuiltInScalar.ADD : BuiltInScalar.SUBTRACT,
                    wideType,
                    wideKey,
                    offset)));
    this.order =
        new SortOrder(List.of(key.toBuilder().setColumnIndex(0).build()), List.of(wideType));
  }

  private static DataType getWideType(DataType keyType, DataType offsetType) {
    return switch (keyType.kind()) {
      case DATE -> DataType.TIMESTAMP;
      case REAL, DOUBLE -> DataType.DOUBLE;
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
          offsetType.isFloatingPoint()
              ? DataType.DOUBLE
              : DataType.ofDecimal(
                  DataType.MAX_DECIMAL_PRECISION, Math.max(keyType.scale(), offsetType.scale()));
      default -> keyType;
    };
  }

  private static Expression createCall(
      BuiltInScalar function, DataType type, Expression... arguments) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(type))
        .setCall(
            Call.newBuilder()
                .setFunctionName(function.getPlanName())
                .addAllArguments(List.of(arguments)))
        .build();
  }

  /** {@code keys} has only the order's column. */
  public RowBatch widenKeys(RowBatch keys) {
    return keyProjection.projectRows(keys);
  }

  /** Returns the bound of the frame of each of {@code keys}, which has only the order's column. */
  public RowBatch computeBounds(RowBatch keys) {
    return boundProjection.projectRows(keys);
  }

  /** Returns the order of widened keys and bounds. */
  public SortOrder getOrder() {
    return order;
  }
}
