package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;

/** The checks and errors of {@link ObjectStore#readRange} that all stores share. */
final class ObjectRanges {
  private ObjectRanges() {}

  static void checkRange(ObjectMetadata object, long position, int length) {
    if (position < 0 || position > object.length() - length) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Cannot read %d bytes at position %d of %s, whose length is %d"
              .formatted(length, position, object.uri(), object.length()));
    }
  }

  static KeelsonException createChangedError(ObjectMetadata object) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "%s was changed or deleted after it was listed; expected length %d and version %s"
            .formatted(object.uri(), object.length(), object.version()));
  }
}
