package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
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

/** Interprets the {@code deletionVector} of a file action. */
final class DeltaDeletionVectors {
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

  static Optional<DeletionVector> findVector(String tableUri, JsonNode action) {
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
    return "%s/%sdeletion_vector_%s.bin"
        .formatted(
            tableUri,
            directory.isEmpty() ? "" : directory + "/",
            new UUID(uuid.getLong(), uuid.getLong()));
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
