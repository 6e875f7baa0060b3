package dev.keelson.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A table of text with aligned columns, for terminals. */
public final class TextTable {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;
  private final boolean[] rightAligned;

  public TextTable(String... header) {
    widths = new int[header.length];
    rightAligned = new boolean[header.length];
    addRow(header);
  }

  /** Replaces control characters by escapes, so that data cannot send commands to a terminal. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group()) {
                      case "\n" -> "\\n";
                      case "\t" -> "\\t";
                      default -> "\\x%02x".formatted((int) match.group().charAt(0));
                    }));
  }

  public void alignRight(int columnIndex) {
    rightAligned[columnIndex] = true;
  }

  public void addRow(String... cells) {
    List<String> row = Arrays.stream(cells).map(TextTable::escapeControlCharacters).toList();
    for (int index = 0; index < widths.length; index++) {
      widths[index] = Math.max(widths[index], measureWidth(row.get(index)));
    }
    rows.add(row);
  }

  public void print(PrintWriter output) {
    printRow(output, rows.getFirst());
    output.println(
        Arrays.stream(widths)
            .mapToObj(width -> "-".repeat(width + 2))
            .collect(Collectors.joining("+")));
    rows.subList(1, rows.size()).forEach(row -> printRow(output, row));
  }

  private void printRow(PrintWriter output, List<String> row) {
    StringJoiner line = new StringJoiner(" | ", " ", "");
    for (int index = 0; index < widths.length; index++) {
      String padding = " ".repeat(widths[index] - measureWidth(row.get(index)));
      line.add(rightAligned[index] ? padding + row.get(index) : row.get(index) + padding);
    }
    output.println(line.toString().stripTrailing());
  }

  private static int measureWidth(String text) {
    return text.codePointCount(0, text.length());
  }
}
