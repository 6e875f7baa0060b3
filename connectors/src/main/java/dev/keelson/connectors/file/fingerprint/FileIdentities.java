package dev.keelson.connectors.file.fingerprint;

import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.Map;
import java.util.Objects;

/** What a rename or an append keeps of a file, and a copy does not. */
public final class FileIdentities {
  private FileIdentities() {}

  public static String getVersion(ObjectMetadata file) {
    return file.length() + ":" + file.version();
  }

  /**
   * Returns the inode number and creation time of the file that is now at the URI of {@code file},
   * or an empty string if there is none. An S3 object is immutable, so its identity is its version.
   */
  public static String readIdentity(ObjectMetadata file) {
    if (!ObjectUris.isFileUri(file.uri())) {
      return getVersion(file);
    }
    // A file system reuses the inode number of a deleted file at once.
    Map<String, Object> attributes = LocalFiles.readUnixAttributes(file.uri(), "ino,creationTime");
    return attributes.isEmpty() ? "" : attributes.get("ino") + ":" + attributes.get("creationTime");
  }

  /**
   * Returns whether {@code file} has the inode number of {@code identity} on a file system without
   * creation times, such as NFS. The JDK reports the modification time there, so every append
   * changes the identity.
   */
  public static boolean matchesWithoutCreationTime(ListedFile file, String identity) {
    String uri = file.metadata().uri();
    return identity.startsWith(file.identity().substring(0, file.identity().indexOf(':') + 1))
        && lacksCreationTime(uri)
        && lacksCreationTime(uri.substring(0, uri.lastIndexOf('/')));
  }

  private static boolean lacksCreationTime(String uri) {
    Map<String, Object> times = LocalFiles.readUnixAttributes(uri, "creationTime,lastModifiedTime");
    return !times.isEmpty()
        && Objects.equals(times.get("creationTime"), times.get("lastModifiedTime"));
  }
}
