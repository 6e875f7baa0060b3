package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a date pattern of another dialect. Java would accept it, and give its letters another
 * meaning: {@code YYYY-MM-DD} formats 2027-12-28 as 2028-12-362.
 */
public final class ForeignPatterns {
  private record Rule(Pattern token, String explanation) {
    Rule(String regex, String explanation) {
      this(Pattern.compile(regex), explanation);
    }
  }

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*+'");

  private static final List<Rule> RULES =
      List.of(
          new Rule("%-?[a-zA-Z]", "a specifier of MySQL or strftime"),
          new Rule(
              "Y+",
              "a year of weeks that start on Sunday; the year is yyyy, and EXTRACT gives ISOYEAR"),
          new Rule(
              "[wWec]+", "a field of weeks that start on Sunday; EXTRACT gives WEEK and ISODOW"),
          new Rule(
              "(?<!u)u(?!u)",
              "the year, but in Hive and Flink the day of the week; EXTRACT gives ISODOW"),
          new Rule(
              "(?<!D)DD(?!D)|Da?y|(?<=M\\W?)D(?!D)|(?<!D)D(?=\\W?M)",
              "a day of the year; the day of the month is dd, and the day's name is EEE"),
          new Rule(
              "(?<=[yd][-/.])m++(?![-/.:]?s)|(?<=[yd])m+|(?<![Hhm][-/.:]?)m+(?=[-/.]?[yd])",
              "the minute; the month is MM"),
          new Rule("(?<=[Hh]:?)M+|M{1,2}(?=:s)", "the month; the minute is mm"),
          new Rule("(?<=m:?)S+", "a fraction of a second; the second is ss"),
          new Rule("(HH|hh)(12|24)", "an hour and two digits; the hour is HH, or hh with a"),
          new Rule(
              "[AnN]+",
              "a count of milliseconds or nanoseconds; a fraction is SSS, AM is a, and the month's name is MMM"));

  private ForeignPatterns() {}

  /** Returns the first token of {@code pattern} that Java would misread, and its meaning. */
  public static Optional<String> findForeignToken(String pattern) {
    String letters = QUOTED_TEXT.matcher(pattern).replaceAll("''");
    for (Rule rule : RULES) {
      Matcher token = rule.token().matcher(letters);
      if (token.find()) {
        return Optional.of(token.group() + ", which is " + rule.explanation());
      }
    }
    return Optional.empty();
  }

  static void checkPattern(String pattern) {
    Optional<String> token = findForeignToken(pattern);
    if (token.isPresent()) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The pattern '%s' has %s. Expected a Java pattern such as 'yyyy-MM-dd HH:mm:ss', with literal text in single quotes"
              .formatted(pattern, token.get()));
    }
  }
}
