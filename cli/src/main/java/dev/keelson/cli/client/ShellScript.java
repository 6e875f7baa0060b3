package dev.keelson.cli.client;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The statements of an interactive session. A script is one job, so the definitions entered so far
 * precede every later statement.
 */
final class ShellScript {
  private static final Pattern QUOTED_TEXT_OR_COMMENT =
      Pattern.compile(
          "'[^']*+'?|\"[^\"]*+\"?|`[^`]*+`?|--[^\n]*+|/\\*.*?(\\*/|\\z)", Pattern.DOTALL);
  private static final Pattern DEFINITION =
      Pattern.compile(
          "\\s*(SET|RESET|ADD|DROP|CREATE)\\b.*", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern TABLE_AS_QUERY =
      Pattern.compile(
          "\\s*CREATE\\s+(OR\\s+REPLACE\\s+)?(TABLE\\b.*?\\))\\s*AS\\b.*",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern POSITION =
      Pattern.compile("(?i)\\b(line )(\\d{1,9})(, column \\d+)");

  private final StringBuilder definitions = new StringBuilder();

  /** Returns whether {@code text} ends with a semicolon outside quotes and comments. */
  static boolean isComplete(String text) {
    return maskQuotedText(text).stripTrailing().endsWith(";");
  }

  /** Returns the statements of {@code text}, each with its semicolon. */
  static List<String> splitStatements(String text) {
    String masked = maskQuotedText(text);
    List<String> statements = new ArrayList<>();
    for (int start = 0, end = masked.indexOf(';');
        end >= 0;
        start = end + 1, end = masked.indexOf(';', start)) {
      if (!masked.substring(start, end).isBlank()) {
        statements.add(text.substring(start, end + 1));
      }
    }
    return statements;
  }

  /** Returns a script that runs {@code statement}, or only validates it if it is a definition. */
  String buildScript(String statement) {
    return definitions + statement + (isDefinition(statement) ? "\nSELECT 1;" : "");
  }

  /** Keeps what the successful {@code statement} defined. */
  void recordStatement(String statement) {
    Matcher tableAsQuery = TABLE_AS_QUERY.matcher(maskQuotedText(statement));
    if (tableAsQuery.matches()) {
      definitions
          .append("CREATE ")
          .append(tableAsQuery.group(1) == null ? "" : "OR REPLACE ")
          .append(statement, tableAsQuery.start(2), tableAsQuery.end(2))
          .append(";\n");
    } else if (isDefinition(statement)) {
      definitions.append(statement).append('\n');
    }
  }

  /** Rewrites the line numbers in {@code message} so that they count from the last statement. */
  String adjustPositions(String message) {
    long definitionLineCount = definitions.chars().filter(character -> character == '\n').count();
    return POSITION
        .matcher(message)
        .replaceAll(
            match -> {
              long line = Long.parseLong(match.group(2)) - definitionLineCount;
              return line > 0 ? "$1" + line + "$3" : "$0 of the earlier definitions";
            });
  }

  static boolean isDefinition(String statement) {
    String masked = maskQuotedText(statement);
    return DEFINITION.matcher(masked).matches() && !TABLE_AS_QUERY.matcher(masked).matches();
  }

  /** Replaces comments by spaces and quoted text by underscores, keeping every index. */
  private static String maskQuotedText(String text) {
    return QUOTED_TEXT_OR_COMMENT
        .matcher(text)
        .replaceAll(
            match ->
                (match.group().startsWith("--") || match.group().startsWith("/*") ? " " : "_")
                    .repeat(match.group().length()));
  }
}
