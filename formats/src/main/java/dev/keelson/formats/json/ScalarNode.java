package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.text.JsonScanner;

/** Values of a scalar type. The text of an array or an object is its source. */
abstract sealed class ScalarNode extends ValueNode permits TextNode, ParsedNode {
  ScalarNode(String columnName, DataType type, int depth) {
    super(columnName, type, depth);
  }

  @Override
  final int scanValue(byte[] bytes, int offset, int slot) {
    int start = JsonScanner.skipWhitespace(bytes, offset);
    int end = JsonScanner.skipValue(bytes, start, depth, true);
    if (bytes[start] == '"') {
      tokens[slot] = Tokens.createString(bytes, start, end);
    } else if (bytes[start] == 'n') {
      tokens[slot] = Tokens.NULL;
    } else if (!type.isFloatingPoint() && JsonScanner.skipNonFiniteNumber(bytes, start) == end) {
      throw createColumnError(
          "unquoted %s is valid only for REAL and DOUBLE; write null for a missing value"
              .formatted(new String(bytes, start, end - start, UTF_8)));
    } else {
      tokens[slot] = Tokens.createUnquoted(start, end);
    }
    return end;
  }
}
