package dev.keelson.execution.window;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;

/**
 * A bound of a RANGE frame with an offset. It advances a cursor to the first row that reaches or,
 * for an end, passes the current key plus the offset. Keys are widened first, so that the sum
 * cannot overflow.
 */
final class RangeBound implements FrameLocator.Bound {
  private final Projection boundProjection;
  private final SortOrder order;
  private final RowCursor keys;
  private final int[] keyColumn;

  /** The cursor skips a row whose comparison with the bound is below this. */
  private final int stopOrder;

  private final boolean isMonotonic;

  private int position;

  RangeBound(
      FrameBound bound,
      boolean isEnd,
      SortKey key,
      DataType keyType,
      SortedRows rows,
      boolean isMonotonic) {
    this.isMonotonic = isMonotonic;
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
    Projection keyProjection = compiler.compileProjection(List.of(wideKey));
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
    this.keyColumn = new int[] {key.getColumnIndex()};
    this.keys = new RowCursor(rows, keyColumn, keyProjection::projectRows);
    this.stopOrder = isEnd ? 1 : 0;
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

  @Override
  public int[] locateBounds(Chunk chunk) {
    RowBatch targets = boundProjection.projectRows(chunk.getBatch().selectColumns(keyColumn));
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    int[] bounds = new int[starts.length];
    for (int index = 0; index < bounds.length; index++) {
      position = Math.max(position, starts[index]);
      while (!isMonotonic
          && position > starts[index]
          && reachesBound(position - 1, targets, index)) {
        position--;
      }
      while (position < ends[index] && !reachesBound(position, targets, index)) {
        position++;
      }
      bounds[index] = position;
    }
    return bounds;
  }

  private boolean reachesBound(int rowIndex, RowBatch targets, int targetIndex) {
    int batchRow = keys.seekRow(rowIndex);
    return order.compareRows(keys.getBatch(), batchRow, targets, targetIndex) >= stopOrder;
  }
}
