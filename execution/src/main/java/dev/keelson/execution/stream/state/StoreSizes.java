package dev.keelson.execution.stream.state;

/**
 * The sizes at which a store merges and evicts.
 *
 * @param minRunBytes smaller runs count as having this size, which bounds the count of tiny files
 * @param maxMemoryBytes bounds the memory table, whose rehashing delays barriers
 */
public record StoreSizes(long minRunBytes, long maxMemoryBytes) {
  public static final StoreSizes DEFAULT = new StoreSizes(256 << 10, 512L << 20);
}
