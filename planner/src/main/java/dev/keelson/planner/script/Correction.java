package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** A statement that removes or changes selected rows of the stored table {@code subject}. */
public sealed interface Correction extends Statement.Executable {
  /** {@code column = value}. */
  record Assignment(Token column, ExpressionText value) {}

  /** {@code DELETE FROM subject [AS alias] [WHERE condition]} or {@code TRUNCATE TABLE subject}. */
  record Delete(Token subject, Token alias, Optional<ExpressionText> condition)
      implements Correction {}

  /** {@code UPDATE subject [AS alias] SET assignments [WHERE condition]}. */
  record Update(
      Token subject, Token alias, List<Assignment> assignments, Optional<ExpressionText> condition)
      implements Correction {}

  /**
   * {@code INSERT INTO subject REPLACE WHERE condition query}, or {@code INSERT OVERWRITE subject
   * PARTITION (partitionValues) query}, for which {@code condition} selects the partition.
   */
  record Replace(
      Token subject,
      List<Token> columnNames,
      List<Assignment> partitionValues,
      ExpressionText condition,
      QueryText query)
      implements Correction {}

  /**
   * {@code MERGE INTO subject [AS alias] USING source [AS sourceAlias [(sourceColumnNames)]] ON
   * condition clauses}.
   */
  record Merge(
      Token subject,
      Token alias,
      QueryText source,
      Optional<Token> sourceAlias,
      List<Token> sourceColumnNames,
      ExpressionText condition,
      List<MergeClause> clauses)
      implements Correction {}
}
