package dev.keelson.formats.csv;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares the first record that has declared names with a later one that has as many. */
final class TitleHeuristics {
  private static final Pattern NUMBER_OR_DATE = Pattern.compile("[-+]?\\d[-\\d.,:/ ]*");

  /** A number with an exponent, an ISO timestamp, an email address or a URL. */
  private static final Pattern OTHER_VALUE =
      Pattern.compile(
          "[-+]?[\\d.]+[eE][-+]?\\d+|\\d{4}-\\d\\d-\\d\\dT\\d.*|[^@\\s]+@[^.\\s]+\\.\\S+|\\w+://\\S+");

  private static final Pattern MISSING_NUMBER =
      Pattern.compile("(?i)#?n/?a|nan|null|none|-?inf|[-.?]?");

  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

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
    if (texts.stream().anyMatch(TitleHeuristics::isValue)) {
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
   * Returns whether {@code names} may label groups of the names in the first of {@code records}.
   */
  static boolean mayLabelGroups(List<String> names, List<List<String>> records) {
    if (records.size() < 2 || countValues(records.getFirst()) <= countValues(names)) {
      return false;
    }
    List<String> texts = records.getFirst();
    List<String> row = records.get(1);
    if (fillsSeveralGaps(names, texts)) {
      return true;
    }
    if (texts.stream().anyMatch(TitleHeuristics::isValue)) {
      return false;
    }
    if (names.lastIndexOf("") > 0 || texts.size() != row.size()) {
      return hasNumber(row);
    }
    // pandas and R leave their index unnamed, so one text above a number is no evidence here.
    long textAboveNumberCount =
        IntStream.range(1, texts.size())
            .filter(
                index ->
                    !MISSING_NUMBER.matcher(texts.get(index)).matches()
                        && NUMBER_OR_DATE.matcher(row.get(index)).matches())
            .count();
    return 2 * textAboveNumberCount > countValues(names);
  }

  /**
   * Returns whether {@code names} has several runs of empty fields, and {@code texts} has a
   * possible name in every field.
   */
  private static boolean fillsSeveralGaps(List<String> names, List<String> texts) {
    if (texts.size() != names.size() || texts.contains("")) {
      return false;
    }
    List<Integer> indexes =
        IntStream.range(0, names.size())
            .filter(index -> names.get(index).isEmpty())
            .boxed()
            .toList();
    // An unnamed index and an unnamed last field alone are no groups.
    boolean hasInnerGap =
        indexes.stream()
            .anyMatch(
                index ->
                    index > 0
                        && !names.get(index - 1).isEmpty()
                        && countValues(names.subList(index, names.size())) > 0);
    return hasInnerGap
        && indexes.getLast() - indexes.getFirst() >= indexes.size()
        && texts.stream().allMatch(text -> !isValue(text) || YEAR.matcher(text).matches());
  }

  private static boolean isValue(String text) {
    return NUMBER_OR_DATE.matcher(text).matches() || OTHER_VALUE.matcher(text).matches();
  }

  private static boolean hasNumber(List<String> texts) {
    return texts.stream().anyMatch(NUMBER_OR_DATE.asMatchPredicate());
  }
}
