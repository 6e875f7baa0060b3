package dev.keelson.connectors.table.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.StagedFile;

/**
 * Identifies the rows that a job has read from a file: by the file's URI and its deletion vector.
 */
final class RowSetKeys {
  private RowSetKeys() {}

  static HashCode computeKey(StagedFile removal) {
    return computeKey(removal.getRemovedUri(), removal.getRemovedVector());
  }

  static HashCode computeKey(TableFile file) {
    return computeKey(
        file.getUri(), file.findDeletionVector().orElse(DeletionVector.getDefaultInstance()));
  }

  private static HashCode computeKey(String uri, DeletionVector vector) {
    return Hashing.murmur3_128()
        .newHasher()
        .putString(uri, UTF_8)
        .putBytes(vector.toByteArray())
        .hash();
  }
}
