package dev.keelson.planner.script;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the end of a block comment, which may contain other block comments. */
final class BlockComments {
  /**
   * A slash and an asterisk directly after other text or before a dot are part of a glob, and open
   * no comment.
   */
  private static final Pattern DELIMITER = Pattern.compile("(?<=[\\s(),;])/\\*(?!\\.\\w)|\\*/");

  /**
   * The text after a closing delimiter is read as SQL, so that a script that is valid without
   * nesting keeps its meaning.
   */
  private static final Pattern SQL_TOKEN =
      Pattern.compile("/\\*|\\*/(?!\\*)|'[^']*+'|\"[^\"]*+\"|`[^`]*+`|--[^\r\n]*+");

  private static final Pattern ANY_DELIMITER = Pattern.compile("/\\*|\\*/");

  private BlockComments() {}

  /**
   * Returns the offset after the comment that opens at {@code start}, or nothing if it is never
   * closed.
   */
  static OptionalInt findEnd(String text, int start) {
    return scanToEnd(text, start, SQL_TOKEN);
  }

  /**
   * Returns whether the comment has another end if quotes and line comments do not hide delimiters,
   * as in standard SQL.
   */
  static boolean hasAmbiguousEnd(String text, int start) {
    OptionalInt standardEnd = scanToEnd(text, start, ANY_DELIMITER);
    return standardEnd.isPresent() && !standardEnd.equals(findEnd(text, start));
  }

  private static OptionalInt scanToEnd(String text, int start, Pattern patternAfterInnerComment) {
    Matcher delimiter = DELIMITER.matcher(text).region(start + 2, text.length());
    int depth = 1;
    while (delimiter.find()) {
      if (delimiter.group().equals("/*")) {
        depth++;
        delimiter.usePattern(DELIMITER);
      } else if (delimiter.group().equals("*/")) {
        depth--;
        if (depth == 0) {
          return OptionalInt.of(delimiter.end());
        }
        delimiter.usePattern(patternAfterInnerComment);
      }
    }
    return OptionalInt.empty();
  }
}
