package dev.keelson.systemtests.history;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The expected content of one schema. It has the table {@code accounts}, the table {@code journal}
 * with a row for each successful script, and the view {@code labels}.
 *
 * @param label the constant in the view
 */
record SchemaModel(Accounts accounts, long journalSum, long label) {
  /** Their texts never change, so that a stale cached plan or result shows. */
  static final List<String> QUERY_TEMPLATES =
      List.of(
          "SELECT * FROM %s.accounts",
          """
          SELECT (SELECT SUM(script_number) FROM %1$s.journal) AS journal_sum,
            COUNT(*) AS row_count, SUM(balance) AS balance_sum, MAX(label) AS label
          FROM %1$s.labels
          """);

  static final SchemaModel INITIAL =
      new SchemaModel(new Accounts(Map.of(0L, 0L), Optional.empty(), Map.of()), 0, 0);

  /**
   * The rows (id, balance), and their values in an optional third column. The row 0 always exists.
   *
   * @param notesById lacks the rows with NULL
   */
  record Accounts(
      Map<Long, Long> balancesById, Optional<String> noteColumn, Map<Long, Long> notesById) {
    Accounts withBalances(Map<Long, Long> balances) {
      return new Accounts(
          Map.copyOf(balances),
          noteColumn,
          Map.copyOf(Maps.filterKeys(notesById, balances::containsKey)));
    }
  }

  static String formatCreation(String schemaName) {
    return """
        CREATE SCHEMA %1$s;
        USE %1$s;
        CREATE TABLE accounts AS SELECT CAST(0 AS BIGINT) AS id, CAST(0 AS BIGINT) AS balance;
        CREATE TABLE journal AS SELECT CAST(0 AS BIGINT) AS script_number;
        CREATE VIEW labels AS SELECT balance, 0 AS label FROM accounts;
        """
        .formatted(schemaName);
  }

  /** Returns one text for a result, whatever the order of its rows. */
  static String formatResult(List<String> columnNames, Stream<? extends List<?>> rows) {
    return columnNames + " " + rows.map(Object::toString).sorted().toList();
  }

  SchemaModel withAccounts(Accounts newAccounts) {
    return new SchemaModel(newAccounts, journalSum, label);
  }

  /** Returns the result of each of {@link #QUERY_TEMPLATES}. */
  List<String> formatResults() {
    Map<Long, Long> balances = accounts.balancesById();
    List<String> columnNames =
        Stream.concat(Stream.of("id", "balance"), accounts.noteColumn().stream()).toList();
    long balanceSum = balances.values().stream().mapToLong(Long::longValue).sum();
    return List.of(
        formatResult(
            columnNames,
            balances.keySet().stream()
                .map(
                    id ->
                        Arrays.asList(id, balances.get(id), accounts.notesById().get(id))
                            .subList(0, columnNames.size()))),
        formatResult(
            List.of("journal_sum", "row_count", "balance_sum", "label"),
            Stream.of(List.of(journalSum, (long) balances.size(), balanceSum, label))));
  }
}
