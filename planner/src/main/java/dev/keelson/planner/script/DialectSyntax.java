package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.script.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Rewrites the syntax of Spark, Flink and PostgreSQL that Calcite's parser lacks. */
final class DialectSyntax {
  private static final Set<String> FRACTIONAL_FIELDS =
      Set.of("EPOCH", "SECOND", "SECONDS", "MILLISECOND", "MILLISECONDS");
  private static final Set<String> QUERY_KEYWORDS = Set.of("SELECT", "WITH", "VALUES");
  private static final Set<String> GROUP_BY_SUCCESSORS =
      Set.of(")", "HAVING", "WINDOW", "QUALIFY", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT");

  /** The keywords that may precede or follow a column's name or an alias, and are no operands. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          SELECT DISTINCT ALL AS FROM JOIN INNER LEFT RIGHT FULL CROSS NATURAL ON USING WHERE GROUP BY \
          HAVING WINDOW QUALIFY ORDER LIMIT OFFSET UNION EXCEPT INTERSECT WITH AND OR NOT IS IN \
          BETWEEN LIKE WHEN THEN ELSE ASC DESC NULLS ROWS RANGE"""
              .split(" ", 0));

  private final List<Token> tokens;
  private int index;

  private DialectSyntax(List<Token> tokens) {
    this.tokens = new ArrayList<>(tokens);
  }

  static List<Token> rewriteTokens(List<Token> tokens) {
    DialectSyntax syntax = new DialectSyntax(tokens);
    while (syntax.index < syntax.tokens.size()) {
      // A replacement is examined again, and no rule matches its own result.
      boolean isReplaced =
          (FunctionAliases.isCall(syntax.tokens, syntax.index) && syntax.rewriteCall())
              || syntax.rewriteOperator()
              || syntax.rewriteClause();
      syntax.index += isReplaced ? 0 : 1;
    }
    return syntax.tokens;
  }

  private boolean isAt(int offset, String... texts) {
    return Tokens.isAt(tokens, index + offset, texts);
  }

  private boolean isWordAt(int position, Set<String> words) {
    return position < tokens.size() && Tokens.isWordIn(tokens.get(position), words);
  }

  private boolean replaceTokens(int end, String template, Map<String, List<Token>> values) {
    List<Token> replacement = Tokens.fillTemplate(template, tokens.get(index), values);
    tokens.subList(index, end).clear();
    tokens.addAll(index, replacement);
    return true;
  }

  /** Replaces the next tokens if they are the keywords or symbols {@code texts}. */
  private boolean replaceWords(String replacement, String... texts) {
    return isAt(0, texts) && replaceTokens(index + texts.length, replacement, Map.of());
  }

  private boolean rewriteCall() {
    int end = Tokens.skipElement(tokens, index + 1);
    List<Token> arguments = tokens.subList(index + 2, end - 1);
    if ((isAt(0, "ARRAY") || isAt(0, "MAP")) && !isWordAt(index + 2, QUERY_KEYWORDS)) {
      return replaceTokens(end, tokens.get(index).value() + "[$1]", Map.of("$1", arguments));
    }
    if (isAt(0, "STRUCT")) {
      return replaceTokens(end, "NAMED_STRUCT($1)", Map.of("$1", nameFields(arguments)));
    }
    // Calcite's EXTRACT is always an integer.
    if (isAt(0, "EXTRACT") && isWordAt(index + 2, FRACTIONAL_FIELDS) && isAt(3, "FROM")) {
      String call = "DATE_PART('%s',".formatted(tokens.get(index + 2).value());
      return replaceTokens(index + 4, call, Map.of());
    }
    return FunctionAliases.expandCall(tokens, index);
  }

  /** Precedes each field by its name: its alias, its column's name, or {@code col1} and so on. */
  private List<Token> nameFields(List<Token> arguments) {
    List<Token> result = new ArrayList<>();
    List<List<Token>> fields = Tokens.splitArguments(arguments);
    for (int position = 0; position < fields.size(); position++) {
      List<Token> field = fields.get(position);
      boolean hasAlias = Tokens.isAt(field, field.size() - 2, "AS");
      String text = field.stream().map(Token::sqlText).collect(Collectors.joining()).strip();
      boolean isColumn = text.matches("(?:(?:\\p{L}\\w*|\"[^\"]*\")\\.?)+");
      String name = hasAlias || isColumn ? field.getLast().value() : "col" + (position + 1);
      result.addAll(
          Tokens.fillTemplate(
              "%s '%s', $1".formatted(position == 0 ? "" : ",", name.replace("'", "''")),
              tokens.get(index),
              Map.of("$1", field.subList(0, field.size() - (hasAlias ? 2 : 0)))));
    }
    return result;
  }

  private boolean rewriteOperator() {
    return replaceWords(" IS NOT DISTINCT FROM", "<", "=", ">")
        || replaceWords("=", "=", "=")
        || replaceWords(markOperator(QueryText.TIME_ZONE_MARKER), "AT", "TIME", "ZONE")
        || (isInfix("DIV") && replaceWords(markOperator(QueryText.DIV_MARKER), "DIV"))
        || (isInfix("REGEXP") && replaceWords("RLIKE", "REGEXP"))
        || rewriteZonedLiteral();
  }

  private static String markOperator(String marker) {
    return "* '%s' *".formatted(marker);
  }

  /** Tells an operator from a column or an alias of the same name. */
  private boolean isInfix(String word) {
    if (!isAt(0, word) || index == 0 || index + 1 == tokens.size()) {
      return false;
    }
    Token previous = tokens.get(index - 1);
    Token next = tokens.get(index + 1);
    return (previous.matches(")")
            || previous.matches("]")
            || (word.equals("REGEXP") && previous.matches("NOT") && !next.matches("("))
            || (previous.kind() != Kind.SYMBOL && !Tokens.isWordIn(previous, KEYWORDS)))
        && (next.kind() == Kind.SYMBOL
            ? next.matches("(") || next.matches("-")
            : !next.matches("END") && !Tokens.isWordIn(next, KEYWORDS))
        && !previous.matches("CASE");
  }

  /** Calcite expects a space before the zone, where ISO 8601 and PostgreSQL have none. */
  private boolean rewriteZonedLiteral() {
    int length = isAt(0, "TIMESTAMP", "WITH", "TIME", "ZONE") ? 4 : isAt(0, "TIMESTAMPTZ") ? 1 : 0;
    int end = index + length + 1;
    return length > 0
        && end <= tokens.size()
        && tokens.get(end - 1).kind() == Kind.STRING
        && replaceTokens(
            end, "CAST($1 AS TIMESTAMP_LTZ)", Map.of("$1", tokens.subList(end - 1, end)));
  }

  private boolean rewriteClause() {
    if ((isAt(0, "SEMI", "JOIN") || isAt(0, "ANTI", "JOIN")) && !isAt(-1, "LEFT")) {
      return replaceTokens(index, "LEFT", Map.of());
    }
    if (isAt(0, "LATERAL", "VIEW")) {
      return rewriteLateralView();
    }
    if (isAt(0, "VALUES", "(") && (isAt(-1, "FROM") || isAt(-1, "JOIN"))) {
      int end = Tokens.skipElement(tokens, index + 1);
      while (Tokens.isAt(tokens, end, ",", "(")) {
        end = Tokens.skipElement(tokens, end + 1);
      }
      return replaceTokens(end, "($1)", Map.of("$1", tokens.subList(index, end)));
    }
    return isAt(-2, "GROUP", "BY") && rewriteGroupBy();
  }

  /** Rewrites {@code LATERAL VIEW [OUTER] EXPLODE(collection) table AS column[, column]}. */
  private boolean rewriteLateralView() {
    boolean isOuter = isAt(2, "OUTER");
    int nameIndex = index + (isOuter ? 3 : 2);
    int callEnd = Tokens.skipElement(tokens, nameIndex + 1);
    int columnIndex = callEnd + (Tokens.isAt(tokens, callEnd, "AS") ? 1 : 2);
    int end = columnIndex + (Tokens.isAt(tokens, columnIndex + 1, ",") ? 3 : 1);
    if (!Tokens.isAt(tokens, nameIndex, "EXPLODE", "(")
        || !Tokens.isAt(tokens, columnIndex - 1, "AS")
        || end > tokens.size()) {
      throw tokens
          .get(index)
          .createError(
              ErrorCode.UNSUPPORTED,
              "Expected LATERAL VIEW [OUTER] EXPLODE(collection) table AS columns");
    }
    String table = columnIndex == callEnd + 1 ? "\"$view %d\"".formatted(index) : "$table";
    return replaceTokens(
        end,
        (isOuter ? "LEFT JOIN %s ON TRUE" : "CROSS JOIN %s")
            .formatted("UNNEST $1 AS " + table + " ($columns)"),
        Map.of(
            "$1", tokens.subList(nameIndex + 1, callEnd),
            "$table", tokens.subList(callEnd, callEnd + 1),
            "$columns", tokens.subList(columnIndex, end)));
  }

  /**
   * Rewrites the keys {@code ALL}, and keys that end in {@code WITH ROLLUP} or {@code WITH CUBE}.
   */
  private boolean rewriteGroupBy() {
    int end = index;
    while (end < tokens.size() && !isWordAt(end, GROUP_BY_SUCCESSORS)) {
      end = Tokens.skipElement(tokens, end);
    }
    if (end == index + 1) {
      return replaceWords("'%s'".formatted(QueryText.ALL_KEYS_MARKER), "ALL");
    }
    return (Tokens.isAt(tokens, end - 2, "WITH", "ROLLUP")
            || Tokens.isAt(tokens, end - 2, "WITH", "CUBE"))
        && replaceTokens(
            end,
            tokens.get(end - 1).value() + "($1)",
            Map.of("$1", tokens.subList(index, end - 2)));
  }
}
