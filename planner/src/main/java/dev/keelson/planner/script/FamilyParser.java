package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Parses one family of statements. */
public interface FamilyParser {
  /** Creates the family's parser for one script. */
  interface Factory {
    /** {@code statementParser} parses a nested statement of any family. */
    FamilyParser createParser(TokenCursor cursor, Supplier<Statement> statementParser);
  }

  /**
   * Returns the words with which the statements start, for the error about an unknown statement.
   */
  List<String> listKeywords();

  /** Parses the next statement if it belongs to the family, and otherwise consumes nothing. */
  Optional<Statement> parseStatement();
}
