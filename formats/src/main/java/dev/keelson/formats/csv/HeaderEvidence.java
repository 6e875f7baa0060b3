package dev.keelson.formats.csv;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the rows of a file show about a record that may be its header, although an earlier record
 * may be the header too. The record is a row if it resembles the rows that follow it.
 *
 * @param names the earlier record, which is a title or has group labels if {@code texts} is the
 *     header
 * @param rows the first records after {@code texts}
 */
record HeaderEvidence(List<String> names, List<String> texts, List<List<String>> rows) {
  /** The only number that is common as a name. */
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

  /** Examines the one of the {@code records} after {@code names} that has {@code recordIndex}. */
  static HeaderEvidence examineRecord(
      List<String> names, List<List<String>> records, int recordIndex) {
    return new HeaderEvidence(
        names, records.get(recordIndex), records.subList(recordIndex + 1, records.size()));
  }

  /**
   * Examines the first of the {@code records} after an inferred header that may be the header too,
   * and follows only title lines. Without one, it examines the first record that has a value.
   */
  static Optional<HeaderEvidence> findDecisiveRecord(
      List<String> names, List<List<String>> records) {
    // A spreadsheet pads the empty row below a title.
    List<List<String>> filled = records.stream().filter(texts -> countValues(texts) > 0).toList();
    boolean followsOnlyRows = true;
    for (int index = 0; index < filled.size(); index++) {
      HeaderEvidence evidence = examineRecord(names, filled, index);
      boolean mayEndTitle =
          index == 0
              || evidence.namesUsedGap()
              || (!followsOnlyRows && index < evidence.rows.size());
      if (mayEndTitle && evidence.mayBeInferredHeader()) {
        return Optional.of(evidence);
      }
      if (!evidence.mayBeTitleLine(evidence.texts)) {
        break;
      }
      followsOnlyRows &= evidence.anyField(evidence::hasValueOfColumn);
    }
    return filled.isEmpty() ? Optional.empty() : Optional.of(examineRecord(names, filled, 0));
  }

  static long countValues(List<String> texts) {
    return texts.stream().filter(text -> !text.isEmpty()).count();
  }

  /**
   * Returns whether {@code texts}, which has as many declared names as {@code names}, may be the
   * header. It may unless something shows that it is a row.
   *
   * @param precedingRecords the records between the two
   */
  boolean mayBeDeclaredHeader(List<List<String>> precedingRecords) {
    if (texts.size() != names.size()) {
      return true;
    }
    if (precedingRecords.stream().anyMatch(this::isCompleteRow)
        || anyField(index -> repeatsWord(precedingRecords, index))
        || anyField(
            index -> isUnnamed(texts, index) && !isUnnamed(names, index) && isUsed(index))) {
      return false;
    }
    if (namesUsedGap() || (precedingRecords.isEmpty() && anyField(this::differsFromColumn))) {
      return true;
    }
    boolean repeatsNames =
        !anyField(
            index -> !names.get(index).isEmpty() && !names.get(index).equals(texts.get(index)));
    return !anyField(this::hasValueOfColumn) && (precedingRecords.isEmpty() || !repeatsNames);
  }

  /**
   * Returns whether {@code texts} may be the header of a table without a column list. Every file
   * has a second record, so something must show that: it names a field that {@code names} leaves
   * empty, or it differs from a column of values.
   */
  boolean mayBeInferredHeader() {
    boolean namesGap = anyField(this::namesGap);
    boolean differsFromColumn = anyField(this::differsFromColumn) || anyField(this::continuesYears);
    // The names below group labels can be numbers, or occur as a value in a few rows.
    if (anyField(index -> namesGap(index) && countValues(names.subList(index, names.size())) > 0)) {
      return differsFromColumn || !(hasValueOfColumn(0) || anyField(this::hasUsualText));
    }
    return resemblesRows() ? namesGap && differsFromColumn : namesGap || differsFromColumn;
  }

  boolean resemblesRows() {
    return anyField(
        index -> hasValueOfColumn(index) || listColumn(index).contains(getText(texts, index)));
  }

  private boolean hasUsualText(int index) {
    return 2 * Collections.frequency(listColumn(index), getText(texts, index)) > rows.size();
  }

  private boolean continuesYears(int index) {
    String text = getText(texts, index);
    return YEAR.matcher(text).matches()
        && getText(texts, index + 1).equals(Integer.toString(Integer.parseInt(text) + 1))
        && !hasValueOfColumn(index);
  }

  /** A title line has few values, or a label and its value. */
  private boolean mayBeTitleLine(List<String> other) {
    return countValues(other) <= Math.max(2, names.size() / 2);
  }

  private boolean isCompleteRow(List<String> other) {
    return !mayBeTitleLine(other)
        && !anyField(new HeaderEvidence(names, other, rows)::differsFromColumn);
  }

  /** Rows repeat a word in one field, whereas title lines and a header do not. */
  private boolean repeatsWord(List<List<String>> precedingRecords, int index) {
    List<String> words =
        Stream.concat(precedingRecords.stream(), Stream.of(texts))
            .map(other -> getText(other, index))
            .filter(text -> TextKind.classifyText(text) == TextKind.WORD)
            .toList();
    return Set.copyOf(words).size() < words.size()
        && !anyField(this::differsFromColumn)
        && !anyField(this::namesGap);
  }

  private boolean hasValueOfColumn(int index) {
    String text = getText(texts, index);
    TextKind kind = TextKind.classifyText(text);
    List<String> column = listColumn(index);
    Pattern pattern = YEAR.matcher(text).matches() ? YEAR : kind.getPattern();
    long similarCount =
        column.stream()
            .filter(other -> TextKind.classifyText(other) == kind)
            .filter(pattern.asMatchPredicate())
            .count();
    return kind.isValue()
        && (rows.isEmpty() || (similarCount > 0 && 2 * similarCount >= column.size()));
  }

  private boolean differsFromColumn(int index) {
    String text = getText(texts, index);
    TextKind kind = TextKind.classifyText(text);
    List<TextKind> kinds = listColumn(index).stream().map(TextKind::classifyText).toList();
    // One value does not show the kind of a column, unless the earlier record is incomplete too.
    int minValueCount = names.contains("") && text.chars().noneMatch(Character::isDigit) ? 1 : 2;
    long valueCount = kinds.stream().filter(other -> other.isValue() && other != kind).count();
    return kind != TextKind.MISSING
        && valueCount >= minValueCount
        && 4 * valueCount >= 3L * kinds.size();
  }

  private boolean namesUsedGap() {
    return anyField(index -> namesGap(index) && isUsed(index));
  }

  private boolean namesGap(int index) {
    return isUnnamed(names, index)
        && TextKind.classifyText(getText(texts, index)) != TextKind.MISSING;
  }

  /** pandas and R leave their index unnamed, so an empty first field shows nothing. */
  private static boolean isUnnamed(List<String> header, int index) {
    return index > 0 && getText(header, index).isEmpty();
  }

  private boolean isUsed(int index) {
    return !listColumn(index).isEmpty();
  }

  private List<String> listColumn(int index) {
    return rows.stream()
        .map(row -> getText(row, index))
        .filter(text -> TextKind.classifyText(text) != TextKind.MISSING)
        .toList();
  }

  private boolean anyField(IntPredicate predicate) {
    return IntStream.range(0, names.size()).anyMatch(predicate);
  }

  private static String getText(List<String> fields, int index) {
    return index < fields.size() ? fields.get(index) : "";
  }
}
