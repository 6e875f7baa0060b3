package dev.keelson.execution.expression.function.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.FunctionLimitException;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.protocol.plan.Call;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO, and regular expressions, which have the syntax of {@link Pattern}. */
public final class PatternFunctions {
  private static final String DEFAULT_ESCAPE = "\\";

  /** Java would read a class such as [:digit:] in brackets as the set of its characters. */
  private static final Pattern POSIX_CLASS =
      Pattern.compile(
          "\\[:(alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit|ascii|word):]");

  private PatternFunctions() {}

  private static String translatePosixClass(MatchResult match) {
    String name = match.group(1);
    return Matcher.quoteReplacement(
        switch (name) {
          case "word" -> "\\w";
          case "ascii" -> "\\p{ASCII}";
          case "xdigit" -> "\\p{XDigit}";
          case "digit" -> "\\d";
          case "punct" -> "\\p{Punct}";
          default -> "\\p{Is" + name + "}";
        });
  }

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case LIKE -> bindLike(call, false);
      case ILIKE -> bindLike(call, true);
      case SIMILAR_TO -> {
        String escape = call.getConstantString(2, DEFAULT_ESCAPE);
        yield bindRegex(
            call,
            "ss[s",
            text -> compileRegex(translateSimilar(text, escape, call.isBefore(Release.THIRD)), "s"),
            (matcher, _, _, output) -> appendBoolean(output, matcher.matches()));
      }
      case REGEXP_LIKE -> bindSearch(call);
      case REGEXP_COUNT ->
          bindRegex(
              call,
              "ss",
              getCompiler(call, 2),
              (matcher, arguments, row, output) ->
                  ((LongColumnBuilder) output)
                      .appendLong(streamMatches(call, matcher, arguments[0], row).count()));
      case REGEXP_EXTRACT, REGEXP_SUBSTR ->
          bindRegex(call, "ss[i", getCompiler(call, 3), PatternFunctions::writeGroup);
      case REGEXP_EXTRACT_ALL ->
          bindRegex(
              call,
              "ss[i",
              getCompiler(call, 3),
              (matcher, arguments, row, output) ->
                  writeAllGroups(call, matcher, arguments, row, output));
      case REGEXP_REPLACE -> bindReplace(call);
      case TRINO_REGEXP -> {
        String operation = call.getConstantString(2);
        yield bindRegex(
            call,
            "sss[a",
            text -> TrinoRegex.compilePattern(text, call.isBefore(Release.FIFTH)),
            (matcher, arguments, row, output) ->
                ColumnValues.appendObject(
                    output,
                    call.resultType(),
                    TrinoRegex.computeResult(operation, matcher, arguments, row)));
      }
      default -> null;
    };
  }

  /** Returns whether {@code call} is a LIKE with a valid literal pattern, which cannot fail. */
  public static boolean isValidConstantLike(Call call) {
    if (BuiltInScalar.getFunction(call) != BuiltInScalar.LIKE
        || call.getArgumentsCount() < 2
        || !call.getArgumentsList().stream()
            .skip(1)
            .allMatch(argument -> argument.getLiteral().hasBytesValue())) {
      return false;
    }
    String pattern = call.getArguments(1).getLiteral().getBytesValue().toStringUtf8();
    String escape =
        call.getArgumentsCount() > 2
            ? call.getArguments(2).getLiteral().getBytesValue().toStringUtf8()
            : DEFAULT_ESCAPE;
    try {
      var _ = new LikePattern(pattern, escape, false);
      return true;
    } catch (KeelsonException _) {
      return false;
    }
  }

  private static Kernel bindLike(CallSignature call, boolean ignoresCase) {
    String escape = call.getConstantString(2, DEFAULT_ESCAPE);
    ArgumentCache<LikePattern> patterns =
        new ArgumentCache<>(
            call,
            1,
            text ->
                ignoresCase && call.isBefore(Release.THIRD)
                    ? new LikePattern(StringFunctions.changeCase(text, false), escape, false)
                    : new LikePattern(text, escape, ignoresCase));
    Slice text = new Slice();
    Kernel rowKernel =
        call.bindLongs(
            "ss[s",
            (arguments, row) -> {
              text.readRow(arguments[0], row);
              return patterns.getValue(arguments, row).matchesText(text.data, text.start, text.end)
                  ? 1
                  : 0;
            });
    boolean hasConstantPattern = call.findConstant(1) != null;
    ArenaKernel kernel =
        (arguments, rowCount, arena) -> {
          if (hasConstantPattern
              && arguments[0] instanceof BytesColumn texts
              && texts.getEntryIndexes() == null
              && texts.computeValueBytes() > 0
              && patterns.getValue(arguments, 0).hasInnerText()) {
            long[] matches = arena.allocateLongs(rowCount);
            patterns.getValue(arguments, 0).findMatchingRows(texts, matches);
            return Nulls.createMaskedColumn(
                rowCount, matches, Nulls.mergeNulls(arguments, rowCount));
          }
          return rowKernel.computeColumn(arguments, rowCount, arena);
        };
    if (!ignoresCase) {
      return kernel;
    }
    Kernel lower =
        Objects.requireNonNull(
            StringFunctions.bindFunction(
                CallSignature.create(BuiltInScalar.LOWER, DataType.VARCHAR, DataType.VARCHAR)));
    return (arguments, rowCount) ->
        kernel.computeColumn(
            new Column[] {lower.computeColumn(new Column[] {arguments[0]}, rowCount), arguments[1]},
            rowCount);
  }

  @FunctionalInterface
  private interface MatchWriter {
    void writeMatch(Matcher matcher, Column[] arguments, int row, ColumnBuilder output);
  }

  private static Kernel bindRegex(
      CallSignature call,
      String parameters,
      Function<String, Pattern> compiler,
      MatchWriter writer) {
    call.checkArguments(parameters);
    return RowKernels.writeRows(call.resultType(), createRowWriter(call, compiler, writer));
  }

  private static Kernel bindSearch(CallSignature call) {
    call.checkArguments("ss[s");
    Function<String, Pattern> compiler = getCompiler(call, 2);
    RowKernels.RowWriter<ColumnBuilder> backtracking =
        createRowWriter(
            call, compiler, (matcher, _, _, output) -> appendBoolean(output, matcher.find()));
    RegexAutomaton automaton =
        call.findConstant(1) == null
            ? null
            : RegexAutomaton.compileAutomaton(compiler.apply(call.getConstantString(1)));
    Slice text = new Slice();
    return RowKernels.writeRows(
        call.resultType(),
        (arguments, row, output) -> {
          if (automaton != null && RegexAutomaton.acceptsText(text.readRow(arguments[0], row))) {
            appendBoolean(output, automaton.findMatch(text));
          } else {
            backtracking.writeRow(arguments, row, output);
          }
        });
  }

  private static RowKernels.RowWriter<ColumnBuilder> createRowWriter(
      CallSignature call, Function<String, Pattern> compiler, MatchWriter writer) {
    ArgumentCache<Matcher> matchers =
        new ArgumentCache<>(call, 1, text -> compiler.apply(text).matcher(""));
    return (arguments, row, output) -> {
      Matcher matcher = matchers.getValue(arguments, row);
      String text = RowKernels.getString(arguments[0], row);
      try {
        writer.writeMatch(matcher.reset(new MeteredText(text)), arguments, row, output);
      } catch (StackOverflowError | MeteredText.ExhaustedException e) {
        throw new FunctionLimitException(
            "The regular expression '%s' is too complex for a string of %d characters"
                .formatted(matcher.pattern(), text.length()),
            e);
      }
    };
  }

  private static void appendBoolean(ColumnBuilder output, boolean value) {
    ((LongColumnBuilder) output).appendLong(value ? 1 : 0);
  }

  private static void writeGroup(
      Matcher matcher, Column[] arguments, int row, ColumnBuilder output) {
    int group =
        checkGroup(matcher, arguments.length > 2 ? RowKernels.getLong(arguments[2], row) : 0);
    String value = matcher.find() ? matcher.group(group) : null;
    if (value == null) {
      output.appendNull();
    } else {
      ((BytesColumnBuilder) output).appendString(value);
    }
  }

  /** The default is the first group, if the expression has one. */
  private static void writeAllGroups(
      CallSignature call, Matcher matcher, Column[] arguments, int row, ColumnBuilder output) {
    long defaultGroup = Math.min(1, matcher.groupCount());
    int group =
        checkGroup(
            matcher, arguments.length > 2 ? RowKernels.getLong(arguments[2], row) : defaultGroup);
    ColumnValues.appendObject(
        output,
        DataType.ofArray(DataType.VARCHAR),
        streamMatches(call, matcher, arguments[0], row)
            .map(match -> Objects.requireNonNullElse(match.group(group), ""))
            .toList());
  }

  private static Stream<MatchResult> streamMatches(
      CallSignature call, Matcher matcher, Column texts, int row) {
    String text = RowKernels.getString(texts, row);
    return matcher
        .results()
        .filter(match -> call.isBefore(Release.THIRD) || startsAtCodePoint(match, text));
  }

  /** After an empty match, Matcher advances by one char, which may be half a code point. */
  static boolean startsAtCodePoint(MatchResult match, String text) {
    return match.start() == text.length() || !Character.isLowSurrogate(text.charAt(match.start()));
  }

  static int checkGroup(Matcher matcher, long group) {
    if (group < 0 || group > matcher.groupCount()) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The regular expression '%s' has no group %d".formatted(matcher.pattern(), group));
    }
    return (int) group;
  }

  /** Replaces the first match, or with the flag {@code g} every match, as PostgreSQL does. */
  private static Kernel bindReplace(CallSignature call) {
    boolean isGlobal = call.getConstantString(3, "").contains("g");
    return bindRegex(
        call,
        "sss[s",
        getCompiler(call, 3),
        (matcher, arguments, row, output) -> {
          String text = RowKernels.getString(arguments[0], row);
          String replacement = RowKernels.getString(arguments[2], row);
          StringBuilder result = new StringBuilder();
          int position = 0;
          for (boolean isFirst = true; (isFirst || isGlobal) && matcher.find(); isFirst = false) {
            if (startsAtCodePoint(matcher, text)) {
              appendReplacement(
                  result.append(text, position, matcher.start()), replacement, matcher);
              Slice.checkResultLength(result.length());
              position = matcher.end();
            }
          }
          ((BytesColumnBuilder) output)
              .appendString(result.append(text, position, text.length()).toString());
        });
  }

  /** Expands {@code \1} to {@code \9}, {@code \&} and {@code \\}. */
  private static void appendReplacement(StringBuilder result, String replacement, Matcher matcher) {
    int index = 0;
    while (index < replacement.length()) {
      char current = replacement.charAt(index++);
      char next = current == '\\' && index < replacement.length() ? replacement.charAt(index) : ' ';
      if (next == '&' || (next >= '0' && next <= '9')) {
        result.append(
            Objects.requireNonNullElse(
                matcher.group(checkGroup(matcher, next == '&' ? 0 : next - '0')), ""));
        index++;
      } else {
        result.append(current);
        index += next == '\\' ? 1 : 0;
      }
    }
  }

  private static Function<String, Pattern> getCompiler(CallSignature call, int flagsIndex) {
    String flags = call.getConstantString(flagsIndex, "");
    return text -> compileRegex(text, flags);
  }

  private static Pattern compileRegex(String text, String flags) {
    int options = Pattern.UNIX_LINES;
    for (int index = 0; index < flags.length(); index++) {
      options |=
          switch (flags.charAt(index)) {
            case 'i' -> Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE;
            case 'm' -> Pattern.MULTILINE;
            case 's' -> Pattern.DOTALL;
            case 'c', 'g' -> 0;
            default ->
                throw new KeelsonException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The regular expression flags are '%s'; expected c, g, i, m or s"
                        .formatted(flags));
          };
    }
    try {
      return Pattern.compile(
          POSIX_CLASS.matcher(text).replaceAll(PatternFunctions::translatePosixClass), options);
    } catch (PatternSyntaxException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The regular expression '%s' is invalid: %s".formatted(text, e.getDescription()),
          e);
    }
  }

  /** As in PostgreSQL, an escaped ASCII letter is a character class or a control character. */
  private static String translateEscape(String character, String pattern) {
    if ("dDsSwWfnrt".contains(character)) {
      return "\\" + character;
    }
    if (character.matches("[a-zA-Z0-9]")) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The SIMILAR TO pattern '%s' has the unsupported escape %s; expected punctuation, or one of dDsSwWfnrt"
              .formatted(pattern, character));
    }
    return Pattern.quote(character);
  }

  private static String translateSimilar(
      String pattern, String escape, boolean quotesEscapedLetters) {
    int escapeCodePoint = LikePattern.getEscapeCodePoint(escape);
    StringBuilder regex = new StringBuilder();
    boolean isEscaped = false;
    boolean isInBrackets = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      String character = Character.toString(codePoint);
      if (isEscaped) {
        regex.append(
            quotesEscapedLetters || codePoint == escapeCodePoint
                ? Pattern.quote(character)
                : translateEscape(character, pattern));
      } else if (codePoint != escapeCodePoint) {
        regex.append(
            switch (character) {
              case "%" -> isInBrackets ? "%" : ".*";
              case "_" -> isInBrackets ? "_" : ".";
              case "^" -> isInBrackets ? "^" : "\\^";
              case ".", "$", "\\", "&" -> "\\" + character;
              default -> character;
            });
        boolean endsClass =
            codePoint == ']'
                && isInBrackets
                && POSIX_CLASS
                    .matcher(regex)
                    .region(regex.lastIndexOf("["), regex.length())
                    .matches();
        isInBrackets = codePoint == '[' || endsClass || (isInBrackets && codePoint != ']');
      }
      isEscaped = !isEscaped && codePoint == escapeCodePoint;
    }
    return regex.toString();
  }
}
