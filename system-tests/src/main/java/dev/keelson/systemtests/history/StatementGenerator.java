package dev.keelson.systemtests.history;

import com.google.common.collect.Maps;
import dev.keelson.systemtests.history.SchemaModel.Accounts;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** Generates the script {@code number} for a schema that has the content {@code model}. */
record StatementGenerator(SchemaModel model, long number, Random random) {
  private static final int MAX_ID = 12;

  enum Kind {
    MERGE,
    UPDATE,
    DELETE,
    ALTER_COLUMN,
    SET_PROPERTY,
    REPLACE_TABLE,
    EXCHANGE_TABLE,
    REPLACE_VIEW,
    OPTIMIZE,
    RESTORE,
    VACUUM
  }

  /** {@code result} is the schema's content if {@code script} succeeds. */
  record Change(String script, SchemaModel result) {}

  /** An earlier version of the table, whose files still exist. */
  record RestorePoint(long version, Accounts accounts) {}

  /** Each script also appends to the journal, so a read shows if it takes effect in part. */
  Change generateChange(Kind kind, RestorePoint restorePoint) {
    Change change =
        switch (kind) {
          case MERGE -> generateMerge();
          case UPDATE -> generateUpdate();
          case DELETE -> generateDeletion();
          case ALTER_COLUMN -> generateColumnChange();
          case SET_PROPERTY ->
              new Change(
                  "ALTER TABLE accounts SET ('delta.enableDeletionVectors' = '%b')"
                      .formatted(random.nextBoolean()),
                  model);
          case REPLACE_TABLE ->
              generateCopy(
                  "CREATE OR REPLACE TABLE accounts AS SELECT id, balance + %d AS balance FROM accounts"
                      .formatted(number));
          case EXCHANGE_TABLE ->
              generateCopy(
                  """
              CREATE TABLE successor AS SELECT id, balance + %d AS balance FROM accounts;
              DROP TABLE accounts;
              ALTER TABLE successor RENAME TO accounts
              """
                      .formatted(number));
          case REPLACE_VIEW ->
              new Change(
                  "CREATE OR REPLACE VIEW labels AS SELECT balance, %d AS label FROM accounts"
                      .formatted(number),
                  new SchemaModel(model.accounts(), model.journalSum(), number));
          case OPTIMIZE -> new Change("OPTIMIZE accounts", model);
          case RESTORE ->
              new Change(
                  "RESTORE TABLE accounts TO VERSION AS OF " + restorePoint.version(),
                  model.withAccounts(restorePoint.accounts()));
          case VACUUM -> new Change("VACUUM accounts RETAIN 0 HOURS", model);
        };
    SchemaModel result = change.result();
    return new Change(
        "%s; INSERT INTO journal VALUES (%d)".formatted(change.script(), number),
        new SchemaModel(result.accounts(), result.journalSum() + number, result.label()));
  }

  private Change generateMerge() {
    Set<Long> sourceIds = random.longs(6, 1, MAX_ID + 1).boxed().collect(Collectors.toSet());
    long unmatchedId = random.nextLong(1, MAX_ID + 1);
    Map<Long, Long> balances = new HashMap<>(model.accounts().balancesById());
    if (!sourceIds.contains(unmatchedId)) {
      balances.remove(unmatchedId);
    }
    for (long id : sourceIds) {
      balances.merge(id, number, (balance, amount) -> balance % 5 == 0 ? null : balance + amount);
    }
    return changeBalances(
        """
        MERGE INTO accounts USING (VALUES %s) AS s (id) ON accounts.id = s.id
        WHEN MATCHED AND MOD(balance, 5) = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET balance = balance + %2$d
        WHEN NOT MATCHED THEN INSERT (id, balance) VALUES (s.id, %2$d)
        WHEN NOT MATCHED BY SOURCE AND accounts.id = %3$d THEN DELETE
        """
            .formatted(
                sourceIds.stream().map("(%d)"::formatted).collect(Collectors.joining(", ")),
                number,
                unmatchedId),
        balances);
  }

  private Change generateUpdate() {
    Accounts accounts = model.accounts();
    long maxId = random.nextLong(MAX_ID);
    Map<Long, Long> balances = new HashMap<>(accounts.balancesById());
    Map<Long, Long> notes = new HashMap<>(accounts.notesById());
    balances.replaceAll((id, balance) -> id <= maxId ? balance + number : balance);
    accounts
        .noteColumn()
        .ifPresent(_ -> notes.putAll(Maps.filterKeys(accounts.balancesById(), id -> id <= maxId)));
    return new Change(
        "UPDATE accounts SET balance = balance + %d%s WHERE id <= %d"
            .formatted(
                number, accounts.noteColumn().map(", %s = balance"::formatted).orElse(""), maxId),
        model.withAccounts(new Accounts(balances, accounts.noteColumn(), notes)));
  }

  private Change generateDeletion() {
    long deletedId = random.nextLong(1, MAX_ID + 1);
    return changeBalances(
        "DELETE FROM accounts WHERE id = " + deletedId,
        Maps.filterKeys(model.accounts().balancesById(), id -> id != deletedId));
  }

  /** A new column can have the name of a dropped or renamed one, and must not get its values. */
  private Change generateColumnChange() {
    Accounts accounts = model.accounts();
    String name = accounts.noteColumn().orElse(null);
    if (name == null) {
      return changeNotes("ADD COLUMN note BIGINT", Optional.of("note"), Map.of());
    }
    String otherName = name.equals("note") ? "remark" : "note";
    return random.nextBoolean()
        ? changeNotes("DROP COLUMN " + name, Optional.empty(), Map.of())
        : changeNotes(
            "RENAME COLUMN %s TO %s".formatted(name, otherName),
            Optional.of(otherName),
            accounts.notesById());
  }

  private Change generateCopy(String script) {
    Map<Long, Long> balances =
        Maps.transformValues(model.accounts().balancesById(), balance -> balance + number);
    return new Change(
        script, model.withAccounts(new Accounts(Map.copyOf(balances), Optional.empty(), Map.of())));
  }

  private Change changeNotes(
      String clause, Optional<String> columnName, Map<Long, Long> notesById) {
    return new Change(
        "ALTER TABLE accounts " + clause,
        model.withAccounts(new Accounts(model.accounts().balancesById(), columnName, notesById)));
  }

  private Change changeBalances(String script, Map<Long, Long> balancesById) {
    return new Change(script, model.withAccounts(model.accounts().withBalances(balancesById)));
  }
}
