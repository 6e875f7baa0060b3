package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ValueParserTest {
  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP, 2027-01-04T15:19:33.25+01:30",
    "TIMESTAMP_TZ, 2027-01-04 00:19:33-17:00",
    "REAL, -16777217.0000000001",
    "REAL, 3.4e38",
    "TIMESTAMP, 2027-01-04 15:19:59.987",
    "REAL, 1.250"
  })
  void acceptsMutatedTextOnlyWithValueOfGeneralParser(TypeKind kind, String original) {
    DataType type = DataType.of(kind);
    ValueParser parser = new ValueParser("column", type);
    Random random = new Random(1);
    String alphabet = "0123456789+-:.,eZ/ ";
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 10_000; iteration++) {
      StringBuilder text = new StringBuilder(original);
      for (int count = random.nextInt(4); count > 0; count--) {
        int index = random.nextInt(text.length());
        int letterIndex = random.nextInt(alphabet.length());
        text.replace(
            index,
            index + random.nextInt(2),
            alphabet.substring(letterIndex, letterIndex + random.nextInt(2)));
      }
      byte[] bytes =
          Arrays.copyOf(text.toString().getBytes(UTF_8), text.length() + BufferPool.PADDING_BYTES);

      long value = parser.parseCommonText(bytes, 0, text.length());

      if (value != FastValueParser.FAILED) {
        acceptedCount++;
        assertThat(value)
            .as("%s", text)
            .isEqualTo(ColumnValues.encodeLong(type, TextValues.parseValue(type, text.toString())));
      }
    }
    assertThat(acceptedCount).isGreaterThan(3000);
  }
}
