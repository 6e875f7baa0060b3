package dev.keelson.planner.expression;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.DateString;
import org.apache.calcite.util.TimeString;
import org.apache.calcite.util.TimestampString;
import org.apache.calcite.util.TimestampWithTimeZoneString;

/** Converts Calcite's literals to the representation of their column layout. */
public final class LiteralTranslator {
  private LiteralTranslator() {}

  static Expression translateLiteral(RexLiteral literal) {
    TypeDescriptor type = TypeMapping.toDescriptor(literal.getType());
    return Expressions.createLiteral(encodeLiteral(literal, type), type);
  }

  /** Returns {@code literal} as a value of {@code type}, which is in the same type family. */
  public static Literal encodeLiteral(RexLiteral literal, TypeDescriptor type) {
    return literal.isNull()
        ? Literal.getDefaultInstance()
        : encodeValue(literal, TypeCodec.decodeType(type));
  }

  private static Literal encodeValue(RexLiteral literal, DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> encodeLong(getValue(literal, Boolean.class) ? 1 : 0);
      case TINYINT, SMALLINT, INTEGER, BIGINT ->
          encodeLong(getUnscaledValue(literal, 0).longValueExact());
      case INTERVAL_MONTH -> encodeMonths(getUnscaledValue(literal, 0));
      // Calcite counts milliseconds.
      case INTERVAL_DAY -> encodeLong(getUnscaledValue(literal, 3).longValueExact());
      case REAL -> encodeDouble(getValue(literal, Double.class).floatValue());
      case DOUBLE -> encodeDouble(getValue(literal, Double.class));
      case DECIMAL -> {
        BigInteger value = getUnscaledValue(literal, type.scale());
        yield type.getLayout() == ColumnLayout.LONG
            ? encodeLong(value.longValueExact())
            : encodeBytes(ByteString.copyFrom(value.toByteArray()));
      }
      case VARCHAR ->
          encodeBytes(
              ByteString.copyFromUtf8(
                  literal.getValue() instanceof Enum<?> symbol
                      ? symbol.name()
                      : getValue(literal, String.class)));
      case VARBINARY -> encodeBytes(ByteString.copyFrom(getValue(literal, byte[].class)));
      case DATE ->
          encodeLong(LocalDate.parse(getValue(literal, DateString.class).toString()).toEpochDay());
      case TIME ->
          encodeLong(
              LocalTime.parse(getValue(literal, TimeString.class).toString()).toNanoOfDay() / 1000);
      case TIMESTAMP, TIMESTAMP_TZ -> encodeTimestamp(literal);
      case ARRAY, MAP, ROW ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED, "Literals of type %s are not supported".formatted(type));
    };
  }

  private static Literal encodeTimestamp(RexLiteral literal) {
    if (literal.getTypeName() == SqlTypeName.TIMESTAMP_TZ) {
      TimestampWithTimeZoneString value = getValue(literal, TimestampWithTimeZoneString.class);
      return encodeTimestamp(value.getLocalTimestampString(), value.getTimeZone().toZoneId());
    }
    return encodeTimestamp(getValue(literal, TimestampString.class), ZoneOffset.UTC);
  }

  private static Literal encodeTimestamp(TimestampString value, ZoneId zone) {
    Instant instant =
        LocalDateTime.parse(value.toString().replace(' ', 'T')).atZone(zone).toInstant();
    return encodeLong(ChronoUnit.MICROS.between(Instant.EPOCH, instant));
  }

  private static BigInteger getUnscaledValue(RexLiteral literal, int scale) {
    return getValue(literal, BigDecimal.class)
        .setScale(scale, RoundingMode.HALF_UP)
        .unscaledValue();
  }

  private static <T> T getValue(RexLiteral literal, Class<T> valueClass) {
    return Objects.requireNonNull(literal.getValueAs(valueClass));
  }

  private static Literal encodeMonths(BigInteger monthCount) {
    if (monthCount.bitLength() >= Integer.SIZE) {
      throw new KeelsonException(
          ErrorCode.NUMERIC_OVERFLOW,
          "An INTERVAL literal has %d months; expected at most %d"
              .formatted(monthCount.abs(), Integer.MAX_VALUE));
    }
    return encodeLong(monthCount.longValue());
  }

  private static Literal encodeDouble(double value) {
    return encodeLong(Double.doubleToLongBits(value));
  }

  private static Literal encodeLong(long value) {
    return Literal.newBuilder().setLongValue(value).build();
  }

  private static Literal encodeBytes(ByteString value) {
    return Literal.newBuilder().setBytesValue(value).build();
  }
}
