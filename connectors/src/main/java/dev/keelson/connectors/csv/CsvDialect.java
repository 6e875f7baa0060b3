package dev.keelson.connectors.csv;

import com.google.protobuf.ByteString;
import dev.keelson.connectors.TableOptions;
import java.util.Optional;

/**
 * The {@code csv.*} options.
 *
 * @param header whether the first record names the columns; absent if the table does not say
 * @param skippedLineCount the lines before the header or the first record, such as a title
 */
record CsvDialect(
    byte delimiter,
    byte quote,
    ByteString nullLiteral,
    Optional<Boolean> header,
    long skippedLineCount) {
  /** Stands for a disabled quote character. UTF-8 never has this byte. */
  static final byte NO_QUOTE = -1;

  static final int MAX_RECORD_BYTES = 4 << 20;

  static CsvDialect parseOptions(TableOptions options) {
    byte delimiter = parseCharacter(options, "csv.field-delimiter", ",");
    byte quote = parseCharacter(options, "csv.quote-character", "\"");
    if (delimiter == quote) {
      throw options.createValueError("csv.field-delimiter", "a character other than the quote");
    }
    String nullLiteral = options.findString("csv.null-literal").orElse("");
    if (nullLiteral
        .chars()
        .anyMatch(value -> value == delimiter || value == quote || isLineBreak(value))) {
      throw options.createValueError(
          "csv.null-literal", "text without a delimiter, a quote or a line break");
    }
    return new CsvDialect(
        delimiter,
        options.getBoolean("csv.disable-quote-character", false) ? NO_QUOTE : quote,
        ByteString.copyFromUtf8(nullLiteral),
        options.findString("csv.header").map(_ -> options.getBoolean("csv.header", false)),
        options.findLong("csv.skip-lines").orElse(0L));
  }

  static boolean isLineBreak(int value) {
    return value == '\n' || value == '\r';
  }

  boolean hasHeader() {
    return header.orElse(false);
  }

  private static byte parseCharacter(TableOptions options, String key, String defaultValue) {
    String value = options.findString(key).orElse(defaultValue).replace("\\t", "\t");
    if (value.length() != 1 || value.charAt(0) >= 0x80 || isLineBreak(value.charAt(0))) {
      throw options.createValueError(key, "one ASCII character other than a line break, or '\\t'");
    }
    return (byte) value.charAt(0);
  }
}
