package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnValuesTest {
  @ParameterizedTest
  @CsvSource({
    "BOOLEAN, TRUE, true",
    "TINYINT, -128, -128",
    "DOUBLE, -0.0, 0.0",
    "DECIMAL, 12345678901234567890.125, 12345678901234567890.13",
    "DECIMAL, 1e-999999999, 0.00",
    "VARBINARY, 00FF, 00ff",
    "DATE, 1969-12-31, 1969-12-31",
    "TIME, 23:59:00, 23:59:00",
    "TIMESTAMP, 1969-12-31 23:59:59.000001, 1969-12-31 23:59:59.000001",
    "TIMESTAMP, 2027-01-06, 2027-01-06 00:00:00"
  })
  void parsesAndFormatsText(TypeKind kind, String input, String expectedText) {
    DataType type = createType(kind);

    assertThat(ColumnValues.getText(type, ColumnValues.createConstant(type, input, 2), 1))
        .isEqualTo(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "TINYINT, 128, NUMERIC_OVERFLOW",
    "DECIMAL, 1e999999999, NUMERIC_OVERFLOW",
    "INTEGER, abc, INVALID_CAST",
    "TIMESTAMP, 2027-02-30 00:00:00, INVALID_CAST"
  })
  void refusesInvalidText(TypeKind kind, String input, ErrorCode expectedCode) {
    assertThatThrownBy(() -> ColumnValues.createConstant(createType(kind), input, 1))
        .hasMessageContaining(input)
        .isInstanceOfSatisfying(
            KeelsonException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }

  @Test
  void encodesEqualMapsAsEqualBytes() {
    DataType arrayType =
        new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", DataType.BIGINT)));
    DataType mapType =
        new DataType(
            TypeKind.MAP,
            0,
            0,
            List.of(new Field("key", DataType.VARCHAR), new Field("value", arrayType)));
    LinkedHashMap<String, List<Long>> map = new LinkedHashMap<>();
    map.put("a", Arrays.asList(1L, null));
    map.put("b", List.of());

    BytesColumn column =
        (BytesColumn) ColumnValues.createColumn(mapType, List.<Map<?, ?>>of(map, map.reversed()));

    assertThat(column.getBytes(0)).isEqualTo(column.getBytes(1));
    assertThat(ColumnValues.getObject(mapType, column, 1)).isEqualTo(map);
  }

  private static DataType createType(TypeKind kind) {
    return kind == TypeKind.DECIMAL ? DataType.ofDecimal(30, 2) : DataType.of(kind);
  }
}
