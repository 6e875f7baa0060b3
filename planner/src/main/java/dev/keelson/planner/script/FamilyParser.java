package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Parses one family of statements. {@link StatementParser} lists the families. */
interface FamilyParser {
  /**
   * Returns the words with which the statements start, for the error about an unknown statement.
   */
  List<String> listKeywords();

  /** Parses the next statement if it belongs to the family, and otherwise consumes nothing. */
  Optional<Statement> parseStatement();
}
