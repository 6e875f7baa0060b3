package dev.keelson.spi.read;

/**
 * A bounded source whose splits do not identify its rows, as those of a copy, or that has a cheaper
 * identifier.
 */
public interface VersionedSource {
  /**
   * Returns a text that is equal for two instances of one table definition only if the table had
   * the same rows at both calls. A later read of this instance sees that version or a later one.
   */
  String readVersion();
}
