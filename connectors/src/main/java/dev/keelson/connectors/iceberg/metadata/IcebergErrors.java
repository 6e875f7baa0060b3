package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.Throwables;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** The errors for what Keelson does not support in an Iceberg table, and for invalid metadata. */
public final class IcebergErrors {
  private IcebergErrors() {}

  public static KeelsonException createFeatureError(String tableName, String feature) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot read Iceberg table %s: it uses the unsupported feature %s"
            .formatted(tableName, feature));
  }

  static KeelsonException createWriteError(String tableName, String feature) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot write Iceberg table %s: Keelson does not support %s".formatted(tableName, feature));
  }

  static void checkReadable(String tableName, TableMetadata table) {
    // The snapshots of version 1 have no sequence numbers.
    if (table.formatVersion() != 2 && table.formatVersion() != 3) {
      throw createFeatureError(tableName, "format version " + table.formatVersion());
    }
    if (!table.encryptionKeys().isEmpty()
        || table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw createFeatureError(tableName, "encryption");
    }
  }

  /**
   * Returns whether a catalog has answered a write with {@code failure}, and so will not apply it.
   */
  public static boolean isRefusal(KeelsonException failure) {
    return failure.getErrorCode() == ErrorCode.ACCESS_DENIED
        || failure.getErrorCode() == ErrorCode.SINK_CONFLICT;
  }

  /** Runs {@code parser}, which calls the library to decode the metadata file {@code uri}. */
  public static <T> T parseFile(String uri, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (RuntimeException e) {
      throw translateFailure(
          ErrorCode.MALFORMED_INPUT, "The Iceberg metadata file %s is invalid".formatted(uri), e);
    }
  }

  /**
   * Runs {@code call}, and reports an error of the library with {@code code} and after {@code
   * messagePrefix}.
   */
  static <T> T callLibrary(ErrorCode code, String messagePrefix, Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      throw translateFailure(code, messagePrefix, e);
    }
  }

  /** The library has no common class for its errors, and wraps some of those of the store. */
  private static KeelsonException translateFailure(
      ErrorCode code, String messagePrefix, RuntimeException failure) {
    Cancellation.checkInterrupt();
    return Throwables.getCausalChain(failure).stream()
        .filter(KeelsonException.class::isInstance)
        .map(KeelsonException.class::cast)
        .findFirst()
        .orElseGet(
            () -> new KeelsonException(code, messagePrefix + ": " + failure.getMessage(), failure));
  }
}
