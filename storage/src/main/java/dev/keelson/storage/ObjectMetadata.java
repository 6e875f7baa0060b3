package dev.keelson.storage;

/**
 * One version of an object.
 *
 * @param version an opaque value that changes when the object is replaced
 */
public record ObjectMetadata(String uri, long length, String version) {
  static final String ANY_VERSION = "*";

  /**
   * Returns metadata with which a local file's first {@code length} bytes can be read while it is
   * appended to. The caller must detect a replacement itself. Other objects cannot grow.
   */
  public ObjectMetadata allowAppends() {
    return ObjectUris.isFileUri(uri) ? new ObjectMetadata(uri, length, ANY_VERSION) : this;
  }
}
