package dev.keelson.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.text.FastValueWriter;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.TestTables;
import dev.keelson.formats.text.ValueWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueWriterTest {
  @Test
  void spellsNumbersOfEveryLength() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 100_000; iteration++) {
      long value = random.nextLong() >> random.nextInt(Long.SIZE);
      int scale = random.nextInt(19);
      double quotient = value / Math.pow(10, scale);

      assertThat(writeLong(DataType.BIGINT, value)).isEqualTo(Long.toString(value));
      assertThat(writeInteger(value)).isEqualTo(Long.toString(value));
      assertThat(writeLong(DataType.ofDecimal(18, scale), value / 10))
          .isEqualTo(BigDecimal.valueOf(value / 10, scale).toPlainString());
      assertThat(writeLong(DataType.DOUBLE, LongColumn.encodeDouble(quotient)))
          .isEqualTo(Double.toString(quotient));
    }
    assertThat(writeInteger(Long.MIN_VALUE)).isEqualTo(Long.toString(Long.MIN_VALUE));
  }

  @Test
  void spellsEveryDateOfLeapYearCycle() {
    assertThat(
            Stream.of(LocalDate.of(1, 1, 1), LocalDate.of(9600, 1, 1))
                .flatMap(start -> start.datesUntil(start.plusYears(400)))
                .filter(
                    date -> !writeLong(DataType.DATE, date.toEpochDay()).equals(date.toString()))
                .findFirst())
        .isEmpty();
  }

  @Test
  void spellsWideDecimalsOfEveryLength() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      BigInteger magnitude = new BigInteger(random.nextInt(70), random);
      BigDecimal value =
          new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), random.nextInt(22));
      DataType type = DataType.ofDecimal(38, value.scale());
      ByteWriter text = new ByteWriter(0);
      ValueWriter.writeValue(type, ColumnValues.createConstant(type, value, 1), 0, text);
      assertThat(new String(text.toByteArray(), UTF_8)).isEqualTo(value.toPlainString());
    }
  }

  @Test
  void spellsValuesLikeValueText() {
    List<DataType> types = TestTables.getTypes(RandomRows.SCALAR_COLUMNS);
    RowBatch batch =
        ColumnValues.createBatch(
            types, new RandomRows(0).createRows(RandomRows.SCALAR_COLUMNS, 3000));
    for (int index = 0; index < types.size(); index++) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        ByteWriter text = new ByteWriter(0);

        ValueWriter.writeValue(types.get(index), batch.getColumn(index), row, text);

        assertThat(new String(text.toByteArray(), UTF_8))
            .isEqualTo(ColumnValues.getText(types.get(index), batch.getColumn(index), row));
      }
    }
  }

  private static String writeInteger(long value) {
    ByteWriter text = new ByteWriter(0);
    FastValueWriter.writeInteger(value, text);
    return new String(text.toByteArray(), UTF_8);
  }

  private static String writeLong(DataType type, long value) {
    ByteWriter text = new ByteWriter(0);
    ValueWriter.writeValue(type, new LongColumn(1, new long[] {value}, null), 0, text);
    return new String(text.toByteArray(), UTF_8);
  }
}
