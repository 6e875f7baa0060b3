package dev.keelson.planner.script;

import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Optional;

/** A statement of a script. Queries are not yet parsed. */
public interface Statement {
  /** Returns the token at which errors about the statement as a whole are reported. */
  Token subject();

  /** Returns the table that the statement declares. */
  default Optional<CreateTable> findDeclaration() {
    return switch (this) {
      case CreateTable declaration -> Optional.of(declaration);
      case CreateTableAs create -> Optional.of(create.declaration());
      case Explain explain -> explain.statement().findDeclaration();
      default -> Optional.empty();
    };
  }

  /** A statement that returns rows or changes a table, and so needs a job. */
  interface Executable extends Statement {}

  /** What a CREATE statement does if its name is already defined. */
  enum ConflictPolicy {
    FAIL,
    REPLACE,
    IGNORE
  }

  /** {@code SET 'subject' = 'value'}. */
  record SetOption(Token subject, String value) implements Statement {}

  /** {@code CREATE TABLE} without a query. */
  record CreateTable(
      Token subject,
      ConflictPolicy conflictPolicy,
      boolean isTemporary,
      TableDefinition table,
      Optional<Token> decimalWithoutPrecision)
      implements Statement {}

  /** {@code CREATE [OR REPLACE] TABLE ... AS}. */
  record CreateTableAs(CreateTable declaration, QueryText query) implements Executable {
    @Override
    public Token subject() {
      return declaration.subject();
    }
  }

  /** {@code CREATE VIEW}. Without {@code columnNames}, the query names the columns. */
  record CreateView(
      Token subject,
      ConflictPolicy conflictPolicy,
      boolean isTemporary,
      List<Token> columnNames,
      Optional<String> comment,
      QueryText query)
      implements Statement {}

  /** {@code INSERT INTO} or {@code INSERT OVERWRITE}. */
  record Insert(Token subject, boolean isOverwrite, List<Token> columnNames, QueryText query)
      implements Executable {}

  /** A query whose rows go to the client. */
  record Select(Token subject, QueryText query) implements Executable {}

  /** {@code EXPLAIN [ANALYZE]}, of a statement that has a query. */
  record Explain(Token subject, boolean isAnalysis, Statement statement) implements Statement {}

  /** {@code USE subject}. */
  record Use(Token subject) implements Statement {}

  /** {@code ADD JAR 'subject'}. */
  record AddJar(Token subject) implements Statement {}

  /** {@code CREATE FUNCTION subject AS 'className' [DETERMINISTIC]}. */
  record CreateFunction(
      Token subject, ConflictPolicy conflictPolicy, String className, boolean isDeterministic)
      implements Statement {}
}
