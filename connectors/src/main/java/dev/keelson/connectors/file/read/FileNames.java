package dev.keelson.connectors.file.read;

import dev.keelson.storage.ObjectUris;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the relative paths of two monitored files show about their relation. */
final class FileNames {
  private static final Pattern EXTENSIONS = Pattern.compile("(\\.([a-zA-Z]+|bz2|lz4|bzip2))+$");

  /** The counter of a rotated file, such as that of {@code scans.json.2.gz}. */
  private static final Pattern ROTATION_COUNTER = Pattern.compile("(?<=[a-zA-Z])\\.\\d+$");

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
   * Returns whether {@code name} is that of a producer's later file: it has other numbers than
   * {@code originalName}, or it is the name from which the original has been rotated.
   */
  static boolean isSuccessor(String name, String originalName) {
    boolean comparesPaths = hasSameFileName(name, originalName);
    String text = comparesPaths ? name : ObjectUris.getFileName(name);
    String originalText = comparesPaths ? originalName : ObjectUris.getFileName(originalName);
    List<String> numbers = listNumbers(text);
    return Collections.indexOfSubList(numbers, listNumbers(originalText)) < 0
        && (!numbers.isEmpty() || isRotatedFrom(originalName, name));
  }

  /**
   * Returns whether {@code name} adds a number, as {@code scans-3.json} does to {@code scans.json}.
   */
  static boolean isRotatedFrom(String name, String originalName) {
    String fileName = ObjectUris.getFileName(name);
    String stem = EXTENSIONS.matcher(ObjectUris.getFileName(originalName)).replaceFirst("");
    return name.startsWith(originalName.substring(0, originalName.lastIndexOf('/') + 1) + stem)
        && name.lastIndexOf('/') == originalName.lastIndexOf('/')
        && fileName.substring(stem.length()).matches("(\\.[a-zA-Z]+)?[-_.]?\\d.*")
        && listNumbers(stem).isEmpty()
        && !listNumbers(fileName).isEmpty();
  }

  /** Returns whether a file name has the original's numbers, as {@code done-2.json} does. */
  static boolean keepsNumbers(String name, String originalName) {
    List<String> numbers = listNumbers(ObjectUris.getFileName(originalName));
    return hasSameFileName(name, originalName)
        || (!numbers.isEmpty()
            && Collections.indexOfSubList(listNumbers(ObjectUris.getFileName(name)), numbers) >= 0);
  }

  /** Returns whether two files of one directory differ only in the numbers of a producer. */
  static boolean isRenumbered(String name, String originalName) {
    return isSameSeries(name, originalName)
        && name.startsWith(originalName.substring(0, originalName.lastIndexOf('/') + 1))
        && !hasRotationCounter(name);
  }

  static boolean hasRotationCounter(String name) {
    return ROTATION_COUNTER.matcher(EXTENSIONS.matcher(name).replaceFirst("")).find();
  }

  private static List<String> listNumbers(String name) {
    return NUMBER
        .matcher(EXTENSIONS.matcher(name).replaceFirst(""))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /**
   * Returns whether {@code name} is what archiving, compressing, rotating or restoring makes of
   * {@code originalName}.
   */
  static boolean isDerivedFrom(String name, String originalName) {
    String fileName = ObjectUris.getFileName(name);
    String originalFileName = ObjectUris.getFileName(originalName);
    // Delayed compression changes the counter and the extensions between two scans.
    boolean isCompressed = EXTENSIONS.matcher(fileName).find();
    String stem = EXTENSIONS.matcher(fileName).replaceFirst("");
    if (isCompressed
        && ROTATION_COUNTER.matcher(originalFileName).find()
        && isSameSeries(stem, originalFileName)) {
      return true;
    }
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
