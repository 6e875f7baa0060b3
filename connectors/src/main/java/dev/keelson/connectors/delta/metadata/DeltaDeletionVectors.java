package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.protocol.connector.DeletionVector;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets and creates the {@code deletionVector} of a file action. */
public final class DeltaDeletionVectors {
  /** Captures the directory, relative to the table, and the UUID. */
  private static final Pattern FILE_PATH = Pattern.compile("(.*)/deletion_vector_([^/]+)\\.bin");

  private static final String Z85_DIGITS =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
  private static final int Z85_GROUP_LENGTH = 5;
  private static final int ENCODED_UUID_LENGTH = 20;

  private DeltaDeletionVectors() {}

  /** Returns what, together with its path, identifies the rows of {@code action}. */
  static String getUniqueId(JsonNode action) {
    JsonNode descriptor = action.path("deletionVector");
    return descriptor.isObject()
        ? descriptor.path("storageType").asText()
            + descriptor.path("pathOrInlineDv").asText()
            + "@"
            + descriptor.path("offset").asLong()
        : "";
  }

  public static String formatFileName(UUID id) {
    return "deletion_vector_" + id + ".bin";
  }

  /** Describes {@code vector}, whose file has {@code relativePath} in a directory of the table. */
  static ObjectNode createDescriptor(String relativePath, DeletionVector vector) {
    Matcher path = FILE_PATH.matcher(relativePath);
    Preconditions.checkArgument(path.matches(), "%s is not a deletion vector file", relativePath);
    UUID id = UUID.fromString(path.group(2));
    return DeltaJson.createObject()
        .put("storageType", "u")
        .put(
            "pathOrInlineDv",
            path.group(1)
                + encodeZ85(id.getMostSignificantBits())
                + encodeZ85(id.getLeastSignificantBits()))
        .put("offset", Math.toIntExact(vector.getOffset()))
        .put("sizeInBytes", vector.getLength())
        .put("cardinality", vector.getCardinality());
  }

  private static String encodeZ85(long value) {
    StringBuilder digits = new StringBuilder();
    for (long word : new long[] {value & 0xFFFF_FFFFL, value >>> Integer.SIZE}) {
      long remainder = word;
      for (int index = 0; index < Z85_GROUP_LENGTH; index++) {
        digits.append(Z85_DIGITS.charAt((int) (remainder % Z85_DIGITS.length())));
        remainder /= Z85_DIGITS.length();
      }
    }
    return digits.reverse().toString();
  }

  public static Optional<DeletionVector> findVector(String tableUri, JsonNode action) {
    JsonNode descriptor = action.path("deletionVector");
    if (!descriptor.isObject()) {
      return Optional.empty();
    }
    String text = descriptor.path("pathOrInlineDv").asText();
    // The first byte of a file is its format version.
    DeletionVector.Builder vector =
        DeletionVector.newBuilder()
            .setOffset(descriptor.path("offset").asLong(1))
            .setLength(descriptor.path("sizeInBytes").asInt());
    switch (descriptor.path("storageType").asText()) {
      case "i" -> vector.setContent(ByteString.copyFrom(decodeZ85(tableUri, text)));
      case "p" -> vector.setUri(DeltaSnapshot.resolvePath(tableUri, text));
      case "u" -> vector.setUri(resolveUuid(tableUri, text));
      default ->
          throw DeltaProtocol.createFeatureError(
              tableUri,
              "read",
              List.of("deletion vector storage type " + descriptor.path("storageType")));
    }
    return Optional.of(vector.build());
  }

  /** {@code text} is an optional directory, followed by the UUID. */
  private static String resolveUuid(String tableUri, String text) {
    if (text.length() < ENCODED_UUID_LENGTH) {
      throw createError(tableUri, text);
    }
    String directory = text.substring(0, text.length() - ENCODED_UUID_LENGTH);
    ByteBuffer uuid = decodeZ85(tableUri, text.substring(directory.length()));
    return "%s/%s%s"
        .formatted(
            tableUri,
            directory.isEmpty() ? "" : directory + "/",
            formatFileName(new UUID(uuid.getLong(), uuid.getLong())));
  }

  private static ByteBuffer decodeZ85(String tableUri, String text) {
    if (text.length() % Z85_GROUP_LENGTH != 0
        || text.chars().anyMatch(digit -> Z85_DIGITS.indexOf(digit) < 0)) {
      throw createError(tableUri, text);
    }
    ByteBuffer bytes = ByteBuffer.allocate(text.length() / Z85_GROUP_LENGTH * Integer.BYTES);
    for (String group : Splitter.fixedLength(Z85_GROUP_LENGTH).omitEmptyStrings().split(text)) {
      bytes.putInt(
          group
              .chars()
              .reduce(
                  0, (value, digit) -> value * Z85_DIGITS.length() + Z85_DIGITS.indexOf(digit)));
    }
    return bytes.flip();
  }

  private static KeelsonException createError(String tableUri, String text) {
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Delta table %s has the invalid deletion vector '%s'"
            .formatted(tableUri, Excerpts.getExcerpt(text)));
  }
}
