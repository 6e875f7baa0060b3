package dev.keelson.storage;

import java.util.Objects;

/**
 * One version of an object.
 *
 * @param version an opaque value that changes when the object is replaced
 * @param modificationTimeMillis since the Unix epoch, or {@link #UNKNOWN_TIME}. A listing always
 *     has it. Equality ignores it, because splits do not store it.
 */
public record ObjectMetadata(String uri, long length, String version, long modificationTimeMillis) {
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;
  static final String ANY_VERSION = "*";
  private static final String UNCHECKED_PREFIX = "unchecked:";

  public ObjectMetadata(String uri, long length, String version) {
    this(uri, length, version, UNKNOWN_TIME);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ObjectMetadata object
        && uri.equals(object.uri)
        && length == object.length
        && version.equals(object.version);
  }

  @Override
  public int hashCode() {
    return Objects.hash(uri, length, version);
  }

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
