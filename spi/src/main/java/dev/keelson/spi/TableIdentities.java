package dev.keelson.spi;

import java.util.Collection;

/**
 * Compares the identities of tables and storage objects. An identity that continues another one
 * after a slash names a part of it: a path below a directory, or a partition of a table.
 */
public final class TableIdentities {
  private TableIdentities() {}

  /** Returns whether {@code identity} is {@code outerIdentity} or a part of it. */
  public static boolean isPartOf(String identity, String outerIdentity) {
    return identity.startsWith(outerIdentity)
        && (identity.length() == outerIdentity.length()
            || identity.charAt(outerIdentity.length()) == '/');
  }

  /** Returns whether two tables with the given identities can have rows in common. */
  public static boolean haveOverlap(
      Collection<String> identities, Collection<String> otherIdentities) {
    for (String identity : identities) {
      for (String otherIdentity : otherIdentities) {
        if (isPartOf(identity, otherIdentity) || isPartOf(otherIdentity, identity)) {
          return true;
        }
      }
    }
    return false;
  }
}
