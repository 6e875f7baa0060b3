package dev.keelson.connectors.file.read;

import dev.keelson.storage.ObjectUris;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the relative paths of two monitored files show about their relation. */
final class FileNames {
  private static final Pattern EXTENSIONS = Pattern.compile("(\\.[a-zA-Z]+)+$");

  /** A UUID, a hexadecimal id or a decimal number. */
  private static final Pattern NUMBER =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\p{XDigit}{8,}|\\d+");

  /** The value in a directory name such as {@code depot=HH}. */
  private static final Pattern PARTITION_VALUE = Pattern.compile("=[^/]*/");

  /** A name part that only looks like an extension, such as that of {@code scans.mon.json}. */
  private static final Pattern LABEL = Pattern.compile("\\.([a-zA-Z]+)\\.(nd)?json");

  private FileNames() {}

  /** Returns whether {@code name} is {@code originalName} with other or further extensions. */
  static boolean hasSameStem(String name, String originalName) {
    return (name + ".").startsWith(EXTENSIONS.matcher(originalName).replaceFirst("") + ".");
  }

  /**
   * Returns whether two paths differ only in their numbers and partition values, as the successive
   * files of a producer do.
   */
  static boolean isSameSeries(String name, String otherName) {
    return !name.equals(otherName) && getSeriesName(name).equals(getSeriesName(otherName));
  }

  private static String getSeriesName(String name) {
    return NUMBER.matcher(PARTITION_VALUE.matcher(name).replaceAll("=/")).replaceAll("0");
  }

  static boolean hasSameFileName(String name, String otherName) {
    return ObjectUris.getFileName(name).equals(ObjectUris.getFileName(otherName));
  }

  /**
   * Returns whether two paths have one file name, in directories that differ in more than numbers.
   */
  static boolean isInOtherNamedDirectory(String name, String otherName) {
    return hasSameFileName(name, otherName)
        && !NUMBER.matcher(name).replaceAll("0").equals(NUMBER.matcher(otherName).replaceAll("0"));
  }

  /**
   * Returns whether {@code name} is what archiving, compressing, rotating or restoring makes of
   * {@code originalName}.
   */
  static boolean isDerivedFrom(String name, String originalName) {
    String fileName = ObjectUris.getFileName(name);
    String originalFileName = ObjectUris.getFileName(originalName);
    return hasSameStem(fileName, originalFileName)
        && !hasDifferentLabel(fileName, originalFileName)
        && !isSameSeries(name, originalName);
  }

  private static boolean hasDifferentLabel(String fileName, String otherFileName) {
    Matcher label = LABEL.matcher(fileName);
    Matcher otherLabel = LABEL.matcher(otherFileName);
    return label.find() && otherLabel.find() && !label.group(1).equals(otherLabel.group(1));
  }
}
