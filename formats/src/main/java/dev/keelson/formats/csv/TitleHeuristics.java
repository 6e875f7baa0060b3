package dev.keelson.formats.csv;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares the first record that has declared names with a later one that has as many. */
final class TitleHeuristics {
  private static final Pattern NUMBER_OR_DATE = Pattern.compile("[-+]?\\d[-\\d.,:/ ]*");

  private TitleHeuristics() {}

  static long countValues(List<String> texts) {
    return texts.stream().filter(text -> !text.isEmpty()).count();
  }

  static boolean isPadded(List<String> texts) {
    return 2 * countValues(texts) <= texts.size();
  }

  /**
   * Returns whether {@code names} may be a title above the header at {@code recordIndex} of the
   * following {@code records}. Otherwise that record is a row with a value that equals a name.
   */
  static boolean mayBeTitle(
      List<String> names,
      List<List<String>> records,
      int recordIndex,
      Predicate<String> isDeclared) {
    List<String> texts = records.get(recordIndex);
    long addedValueCount = countValues(texts) - countValues(names);
    if (addedValueCount < 0 || texts.equals(names)) {
      return false;
    }
    if (texts.size() != names.size()) {
      return true;
    }
    boolean hasMovedName =
        IntStream.range(0, names.size())
            .anyMatch(
                index ->
                    isDeclared.test(names.get(index))
                        && !names.get(index).equalsIgnoreCase(texts.get(index)));
    if (isPadded(names)
        && addedValueCount > 0
        && (addedValueCount > 1
            || hasMovedName
            || (recordIndex == 0 && !names.getFirst().isEmpty()))) {
      return true;
    }
    if (hasNumber(texts)) {
      return false;
    }
    List<List<String>> rows = records.subList(recordIndex + 1, records.size());
    boolean hasOtherSpelling = !texts.containsAll(names.stream().filter(isDeclared).toList());
    boolean hasDifferentNames =
        recordIndex == 0 || addedValueCount > 0
            ? hasMovedName || hasOtherSpelling
            : hasMovedName && hasOtherSpelling;
    return hasDifferentNames
        || (!rows.isEmpty() && hasNumber(rows.getFirst()))
        || (addedValueCount > 0
            && rows.stream().anyMatch(row -> countValues(row) > countValues(names)));
  }

  /**
   * Returns whether the first of {@code records} names more fields than {@code names}, above
   * numbers.
   */
  static boolean mayLabelGroups(List<String> names, List<List<String>> records) {
    return records.size() > 1
        && countValues(records.getFirst()) > countValues(names)
        && !hasNumber(records.getFirst())
        && hasNumber(records.get(1));
  }

  private static boolean hasNumber(List<String> texts) {
    return texts.stream().anyMatch(NUMBER_OR_DATE.asMatchPredicate());
  }
}
