package dev.keelson.planner.script;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the end of a block comment, which may contain other block comments. */
public final class BlockComments {
  /** A slash and an asterisk directly after other text are part of a glob, and open no comment. */
  private static final Pattern DELIMITER = Pattern.compile("(?<=[\\s(),;])/\\*|\\*/");

  /**
   * The text after a closing delimiter is read as SQL, so that a script that is valid without
   * nesting keeps its meaning.
   */
  private static final Pattern SQL_TOKEN =
      Pattern.compile("/\\*|\\*/(?!\\*)|'[^']*+'|\"[^\"]*+\"|`[^`]*+`|--[^\r\n]*+");

  private BlockComments() {}

  /**
   * Returns the offset after the comment that opens at {@code start}, or nothing if it is never
   * closed.
   */
  public static OptionalInt findEnd(String text, int start) {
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
        delimiter.usePattern(SQL_TOKEN);
      }
    }
    return OptionalInt.empty();
  }
}
