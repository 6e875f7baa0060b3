package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.Throwables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.function.Supplier;

/** The errors for what Keelson does not support in an Iceberg table, and for invalid metadata. */
final class IcebergErrors {
  private IcebergErrors() {}

  static KeelsonException createFeatureError(String tableUri, String feature) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot read Iceberg table %s: it uses the unsupported feature %s"
            .formatted(tableUri, feature));
  }

  static KeelsonException createWriteError(String uri) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED, "Cannot write %s: Keelson only reads Iceberg tables".formatted(uri));
  }

  /** Runs {@code parser}, which calls the library to decode the metadata file {@code uri}. */
  static <T> T parseFile(String uri, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (RuntimeException e) {
      // The library has no common class for its errors, and wraps some of those of the store.
      throw Throwables.getCausalChain(e).stream()
          .filter(KeelsonException.class::isInstance)
          .map(KeelsonException.class::cast)
          .findFirst()
          .orElseGet(
              () ->
                  new KeelsonException(
                      ErrorCode.MALFORMED_INPUT,
                      "The Iceberg metadata file %s is invalid: %s".formatted(uri, e.getMessage()),
                      e));
    }
  }
}
