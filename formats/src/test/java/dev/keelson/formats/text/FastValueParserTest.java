package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.formats.io.BufferPool;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FastValueParserTest {
  interface Parser {
    long parseText(byte[] bytes, int start, int end);
  }

  static Stream<Arguments> listParsers() {
    return Stream.of(
        createCase(DataType.BIGINT, "-12345678901234567", FastValueParser::parseInteger),
        createCase(DataType.BIGINT, "105", FastValueParser::parseInteger),
        createCase(DataType.DOUBLE, "-12345678.9012345", FastValueParser::parseDouble),
        createCase(DataType.DOUBLE, "1.2345678901234567890e-30", ValueParser::parseLongDouble),
        createCase(DataType.DOUBLE, "-0.0", FastValueParser::parseDouble),
        createCase(
            DataType.ofDecimal(6, 3),
            "-12.34",
            (bytes, start, end) -> FastValueParser.parseDecimal(bytes, start, end, 6, 3)),
        createCase(DataType.DATE, "2028-02-29", FastValueParser::parseDate),
        createCase(DataType.TIMESTAMP, "1969-12-31 23:59:59.120", FastValueParser::parseTimestamp),
        createCase(DataType.TIMESTAMP_TZ, "2027-01-04T15:19:33Z", FastValueParser::parseTimestamp));
  }

  @ParameterizedTest
  @MethodSource("listParsers")
  void agreesWithGeneralParserWheneverItSucceeds(DataType type, String sample, Parser parser) {
    String alphabet = "01234567890123456789-+.,:;/ TZeé";
    Random random = new Random(1);
    int successCount = 0;
    for (int iteration = 0; iteration < 30_000; iteration++) {
      StringBuilder text = new StringBuilder(sample);
      for (int count = random.nextInt(4); count > 0 && !text.isEmpty(); count--) {
        int index = random.nextInt(text.length());
        text.replace(
            index,
            index + Math.min(1, random.nextInt(4)),
            random.nextInt(4) == 0
                ? ""
                : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))));
      }
      byte[] padded = (text + "7".repeat(BufferPool.PADDING_BYTES)).getBytes(UTF_8);

      long value = parser.parseText(padded, 0, padded.length - BufferPool.PADDING_BYTES);

      if (value != FastValueParser.FAILED) {
        assertThat(value)
            .as("%s", text)
            .isEqualTo(ColumnValues.encodeLong(type, TextValues.parseValue(type, text.toString())));
        successCount++;
      }
    }
    assertThat(successCount).isGreaterThan(5000);
  }

  private static Arguments createCase(DataType type, String sample, Parser parser) {
    return Arguments.of(type, sample, parser);
  }
}
