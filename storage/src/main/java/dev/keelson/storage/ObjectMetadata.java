package dev.keelson.storage;

/**
 * One version of an object.
 *
 * @param version an opaque value that changes when the object is replaced
 */
public record ObjectMetadata(String uri, long length, String version) {
  static final String ANY_VERSION = "*";
  private static final String UNCHECKED_PREFIX = "unchecked:";

  /**
   * Returns metadata with which a local file's first {@code length} bytes can be read while it is
   * appended to. The caller must detect a replacement itself. Other objects cannot grow.
   */
  public ObjectMetadata allowAppends() {
    return ObjectUris.isFileUri(uri) ? new ObjectMetadata(uri, length, ANY_VERSION) : this;
  }

  /**
   * Returns metadata with which any version of this length can be read. It suits an object that is
   * never rewritten, whose version still changes when it is restored from a backup.
   */
  public ObjectMetadata ignoreVersion() {
    return isVersionIgnored() ? this : new ObjectMetadata(uri, length, UNCHECKED_PREFIX + version);
  }

  boolean isVersionIgnored() {
    return version.startsWith(UNCHECKED_PREFIX);
  }
}
