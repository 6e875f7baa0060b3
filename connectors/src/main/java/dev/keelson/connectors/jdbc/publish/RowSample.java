package dev.keelson.connectors.jdbc.publish;

/**
 * Identifies the state that a stream's last upsert left in a table, so that a reload of the current
 * rows can be distinguished from one of older rows.
 *
 * @param keyHashes the hashes of some keys that the upsert wrote or deleted, as an array literal
 * @param checksum the sum of the hashes of the rows with those keys
 * @param typeDigest identifies the column types, on which the hashes depend
 */
record RowSample(String keyHashes, long checksum, long typeDigest) {
  static final int MAX_KEY_COUNT = 32;
}
