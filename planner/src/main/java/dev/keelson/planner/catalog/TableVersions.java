package dev.keelson.planner.catalog;

import com.google.common.primitives.Longs;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ValueText;
import dev.keelson.protocol.plan.TableVersion;

/** Parses the literals that select a version of a table. */
public final class TableVersions {
  private TableVersions() {}

  public static TableVersion parseNumber(String text) {
    if (!text.matches("\\d+") || Longs.tryParse(text) == null) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The version is '%s'; expected an integer from 0 to 2^63 - 1".formatted(text));
    }
    return TableVersion.newBuilder().setNumber(Long.parseLong(text)).build();
  }

  /** A time without a zone is in UTC. */
  public static TableVersion parseTime(String text) {
    try {
      return TableVersion.newBuilder()
          .setTimeMicros(
              ColumnValues.encodeLong(
                  DataType.TIMESTAMP_TZ, ValueText.parseValue(DataType.TIMESTAMP_TZ, text)))
          .build();
    } catch (KeelsonException | ArithmeticException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The time is '%s'; expected one like '2027-01-31 18:00:00'".formatted(text),
          e);
    }
  }
}
