package dev.keelson.cli.client;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Lexeme;
import dev.keelson.planner.script.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * Finds the parts of SQL text that the shell needs without a parser. The text may be incomplete.
 */
final class StatementText {
  private StatementText() {}

  /** Returns whether {@code text} ends with a semicolon outside quotes and comments. */
  static boolean isComplete(String text) {
    List<Lexeme> lexemes = Lexeme.listLexemes(text);
    return !lexemes.isEmpty() && lexemes.getLast().matches(";");
  }

  /** Returns the statements of {@code text}, each with its semicolon. */
  static List<String> splitStatements(String text) {
    List<String> statements = new ArrayList<>();
    int start = 0;
    boolean isEmpty = true;
    for (Lexeme lexeme : Lexeme.listLexemes(text)) {
      if (lexeme.matches(";")) {
        if (!isEmpty) {
          statements.add(text.substring(start, lexeme.getEnd()));
        }
        start = lexeme.getEnd();
      }
      isEmpty = lexeme.matches(";");
    }
    return statements;
  }

  static boolean startsStatementSet(String text) {
    return Lexeme.listLexemes(text).stream()
        .limit(1)
        .anyMatch(first -> first.matches("EXECUTE") || first.matches("BEGIN"));
  }

  static boolean containsIdentifier(String text, String name) {
    return Lexeme.listLexemes(text).stream()
        .anyMatch(
            lexeme ->
                lexeme.kind() != Token.Kind.STRING && lexeme.getValue().equalsIgnoreCase(name));
  }

  /**
   * Returns the valid CREATE TABLE statement {@code text} without OR REPLACE and without its query.
   */
  static String extractDeclaration(String text) {
    List<Lexeme> lexemes = Lexeme.listLexemes(text);
    List<String> words = Lists.transform(lexemes, lexeme -> lexeme.text().toUpperCase(Locale.ROOT));
    int optionsIndex = Collections.indexOfSubList(words, List.of("WITH", "("));
    Preconditions.checkState(optionsIndex >= 0, "The statement declares no table");
    int lastIndex = optionsIndex + words.subList(optionsIndex, words.size()).indexOf(")");
    return "CREATE "
        + text.substring(
            lexemes.get(words.indexOf("TABLE")).start(), lexemes.get(lastIndex).getEnd())
        + ";";
  }

  /** Adds {@code columnList}, which has parentheses, to a result of {@link #extractDeclaration}. */
  static String insertColumnList(String declaration, String columnList) {
    List<Lexeme> lexemes = Lexeme.listLexemes(declaration);
    Lexeme name = lexemes.get(2);
    Lexeme next = lexemes.get(3);
    String head = declaration.substring(0, name.getEnd()) + " ";
    // A primary key's parentheses take the columns too.
    return next.matches("(")
        ? head + columnList.replaceFirst("\\)$", ", ") + declaration.substring(next.getEnd())
        : head + columnList + declaration.substring(name.getEnd());
  }

  /** Makes {@code text} TEMPORARY if it creates a table or a view. */
  static String addTemporaryKeyword(String text) {
    List<Lexeme> lexemes = Lexeme.listLexemes(text);
    Lexeme kind = lexemes.get(lexemes.get(1).matches("OR") ? 3 : 1);
    return kind.matches("TABLE") || kind.matches("VIEW")
        ? text.substring(0, kind.start()) + "TEMPORARY " + text.substring(kind.start())
        : text;
  }

  /**
   * Gives the table of the CREATE OR REPLACE TABLE statement {@code text} the schema {@code
   * schemaName}.
   */
  static String qualifyReplacedTable(String text, String schemaName) {
    int nameStart = Lexeme.listLexemes(text).get(4).start();
    return text.substring(0, nameStart)
        + " "
        + formatSchemaName(schemaName)
        + "."
        + text.substring(nameStart);
  }

  static String formatUse(String schemaName) {
    return "USE %s;".formatted(formatSchemaName(schemaName));
  }

  /** The result does not depend on the catalog that is in use. */
  private static String formatSchemaName(String schemaName) {
    return TableName.CATALOG_NAME
        + "."
        + quoteIdentifier(TableName.resolveSchemaName(schemaName, TableName.CATALOG_NAME));
  }

  private static String quoteIdentifier(String name) {
    return "\"" + name.replace("\"", "\"\"") + "\"";
  }
}
