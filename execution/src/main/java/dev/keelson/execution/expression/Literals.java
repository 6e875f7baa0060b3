package dev.keelson.execution.expression;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.protocol.plan.Literal;
import java.math.BigInteger;

/** Converts between the literals of a plan and columns. */
public final class Literals {
  private Literals() {}

  /** Returns {@code rowCount} copies of {@code literal}. */
  public static Column createColumn(Literal literal, DataType type, int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type.getLayout(), 1);
    appendLiteral(builder, type, literal);
    Column column = builder.build();
    return rowCount == 1 ? column : RowBatches.repeatRow(column, 0, rowCount);
  }

  /** Returns the value of one row. */
  public static Literal createLiteral(Column column, int rowIndex) {
    if (column.isNull(rowIndex)) {
      return Literal.getDefaultInstance();
    }
    Literal.Builder literal = Literal.newBuilder();
    switch (column) {
      case LongColumn longs -> literal.setLongValue(longs.getLong(rowIndex));
      case Int128Column wide ->
          literal.setBytesValue(ByteString.copyFrom(wide.getBigInteger(rowIndex).toByteArray()));
      case BytesColumn bytes ->
          literal.setBytesValue(ByteString.copyFrom(bytes.getBytes(rowIndex)));
    }
    return literal.build();
  }

  static void appendLiteral(ColumnBuilder builder, DataType type, Literal literal) {
    if (literal.getValueCase() == Literal.ValueCase.VALUE_NOT_SET) {
      builder.appendNull();
      return;
    }
    switch (builder) {
      case LongColumnBuilder longs when type.isFloatingPoint() ->
          longs.appendDouble(Double.longBitsToDouble(literal.getLongValue()));
      case LongColumnBuilder longs -> longs.appendLong(literal.getLongValue());
      case Int128ColumnBuilder wide ->
          wide.appendBigInteger(
              literal.hasLongValue()
                  ? BigInteger.valueOf(literal.getLongValue())
                  : new BigInteger(literal.getBytesValue().toByteArray()));
      case BytesColumnBuilder bytes -> bytes.appendBytes(literal.getBytesValue().toByteArray());
    }
  }
}
