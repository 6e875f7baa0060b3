package dev.keelson.connectors.file.read;

import dev.keelson.storage.ObjectUris;
import java.util.regex.Pattern;

/** What the relative paths of two monitored files show about their relation. */
final class FileNames {
  private static final Pattern EXTENSIONS = Pattern.compile("(\\.[a-zA-Z]+)+$");

  /** A UUID, a hexadecimal id or a decimal number. */
  private static final Pattern NUMBER =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\p{XDigit}{8,}|\\d+");

  private FileNames() {}

  /** Returns whether {@code name} is {@code originalName} with other or further extensions. */
  static boolean hasSameStem(String name, String originalName) {
    return (name + ".").startsWith(EXTENSIONS.matcher(originalName).replaceFirst("") + ".");
  }

  /**
   * Returns whether two paths differ only in their numbers, as the successive files of a producer
   * do.
   */
  static boolean isSameSeries(String name, String otherName) {
    return !name.equals(otherName)
        && NUMBER.matcher(name).replaceAll("0").equals(NUMBER.matcher(otherName).replaceAll("0"));
  }

  /**
   * Returns whether {@code name} is what archiving, compressing, rotating or restoring makes of
   * {@code originalName}.
   */
  static boolean isDerivedFrom(String name, String originalName) {
    return hasSameStem(ObjectUris.getFileName(name), ObjectUris.getFileName(originalName))
        && !isSameSeries(name, originalName);
  }
}
