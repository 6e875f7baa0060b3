package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.SqlStatement;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inserts, upserts and deletes batches of rows. Rows travel as one array per column. */
final class RowStatements {
  /**
   * A DEFAULT can belong to the column, to its domain or to a view's base column. Only the target
   * list of the view's stored query names that column.
   */
  private static final String HAS_DEFAULT =
      """
      WITH RECURSIVE origins (table_id, column_number) AS (
        SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = CAST(? AS regclass) AND attname = (parse_ident(?))[1]
        UNION
        SELECT CAST(fields[1] AS oid), CAST(fields[2] AS smallint)
        FROM origins JOIN pg_rewrite ON ev_class = table_id AND ev_type = '1', regexp_matches(CAST(ev_action AS text),
          '^.*:resno ' || column_number || ' :resname [^:]*:ressortgroupref [0-9]+ :resorigtbl ([0-9]+) :resorigcol ([0-9]+)') fields)
      SELECT EXISTS (
        SELECT FROM origins JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number) JOIN pg_type t ON t.oid = atttypid
        WHERE atthasdef OR attidentity <> '' OR typdefault IS NOT NULL)
      """;

  /** The SQLSTATEs of a view's rule without RETURNING, and of a row that a policy hides. */
  private static final Set<String> UNRETURNABLE_STATES = Set.of("0A000", "42501");

  /** A trigger may store another row than it got, and COPY and WITH do not support rules. */
  private static final String IS_PLAIN_TABLE =
      """
      SELECT bool_and(relkind IN ('r', 'p') AND NOT relhasrules AND NOT row_security_active(oid)
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND NOT tgisinternal))
      FROM pg_class WHERE oid IN (SELECT CAST(? AS regclass) UNION SELECT relid FROM pg_partition_tree(CAST(? AS regclass)))
      """;

  private final SqlSession session;
  private final PostgresSinkDefinition sink;
  private final String qualifiedName;
  private final List<TargetColumn> columns;
  private final List<TargetColumn> omittedColumns;
  private final List<TargetColumn> keys;
  private final List<TargetColumn> updatedColumns;
  private final boolean isUpsert;
  private @Nullable Boolean isPlainTable;
  private RowChecksum change = RowChecksum.ZERO;

  RowStatements(SqlSession session, PostgresSinkDefinition sink, String qualifiedName)
      throws SQLException {
    this.session = session;
    this.sink = sink;
    this.qualifiedName = qualifiedName;
    List<TargetColumn> declaredColumns = TargetColumn.resolveColumns(session, sink, qualifiedName);
    columns =
        declaredColumns.stream()
            .filter(column -> !sink.omittedIndexes().contains(column.index()))
            .toList();
    omittedColumns = sink.omittedIndexes().stream().map(declaredColumns::get).toList();
    keys = sink.keyIndexes().stream().map(declaredColumns::get).toList();
    updatedColumns = columns.stream().filter(column -> !keys.contains(column)).toList();
    isUpsert = sink.mode() == Mode.UPSERT;
  }

  /** Checks the columns, the key, the privileges and the side effects, without writing a row. */
  void checkTable(boolean isStream) throws SQLException {
    // The statement also locks the table, so no constraint or rule is added after the checks.
    RowBatch noRows = RowBatches.createEmpty(Lists.transform(sink.columns(), Field::type));
    insertRows(noRows);
    SideEffectChecks checks = new SideEffectChecks(session, sink, qualifiedName);
    if (isUpsert) {
      checks.checkKeyEquality(keys);
    }
    if (!checks.mayHaveSideEffects()) {
      return;
    }
    checks.checkInserts();
    if (isUpsert) {
      checks.checkUpserts(updatedColumns);
      // Only a stream job retracts keys.
      if (isStream) {
        checks.checkDeletes();
      }
    }
  }

  /** Throws if an omitted column that the script declares NOT NULL would be NULL in a new row. */
  void checkOmittedColumns() throws SQLException {
    for (TargetColumn column : omittedColumns) {
      if (sink.notNullColumns().contains(column.field().name())
          && !session.queryBoolean(HAS_DEFAULT, qualifiedName, column.name())) {
        throw createRejection(
            "column %s is declared NOT NULL and has no DEFAULT, but the job omits it"
                .formatted(column.name()));
      }
    }
  }

  /** A staged row does not show whether its statement has omitted a column or written NULL. */
  void checkDefaults() throws SQLException {
    for (TargetColumn column : columns) {
      if (sink.partlyOmittedIndexes().contains(column.index())
          && session.queryBoolean(HAS_DEFAULT, qualifiedName, column.name())) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Column %s of %s has a DEFAULT, %s"
                .formatted(
                    column.name(),
                    sink.getTableIdentity(),
                    keys.contains(column)
                        ? "which cannot supply a primary key; name it in the INSERT statement"
                        : "and only some INSERT statements omit it; name it in all of them or in none"));
      }
    }
  }

  /**
   * Returns whether the table stores exactly the rows that it gets. Follows {@link #checkTable}.
   */
  boolean isPlainTable() throws SQLException {
    if (isPlainTable == null) {
      isPlainTable = session.queryBoolean(IS_PLAIN_TABLE, qualifiedName, qualifiedName);
    }
    return isPlainTable;
  }

  /**
   * Returns the rows that have been written, minus those that have been replaced or deleted, by the
   * statements whose results have arrived.
   */
  RowChecksum getChange() {
    return change;
  }

  void setChange(RowChecksum change) {
    this.change = change;
  }

  /**
   * Applies staged rows, and with {@code rowHash} adds their effect to {@link #getChange}. After
   * {@code ROW_REJECTED}, the caller must roll back the batch and the change.
   *
   * @param localHasher returns the checksum that rows have once they are stored, if it can
   */
  void applyBatch(
      RowBatch batch,
      Optional<RowHash> rowHash,
      Function<RowBatch, Optional<RowChecksum>> localHasher)
      throws SQLException {
    try {
      if (session.isPipelined() && !isPlainTable()) {
        session.expectLongResponses();
      }
      RowBatch insertedRows = isUpsert ? RowChanges.selectRows(batch, false) : batch;
      RowBatch deletedRows = isUpsert ? RowChanges.selectRows(batch, true) : batch.slice(0, 0);
      checkValues(insertedRows);
      if (rowHash.isPresent()) {
        applyHashedRows(
            insertedRows,
            deletedRows,
            rowHash.get(),
            storesEveryValue() ? localHasher.apply(insertedRows) : Optional.empty());
      } else {
        deleteRows(deletedRows);
        insertRows(insertedRows);
      }
    } catch (SQLException e) {
      throwIfRowError(e);
      throw e;
    }
  }

  /**
   * An upsert skips a stored row if it writes only keys, and keeps a stored key -0 for the key 0.
   */
  private boolean storesEveryValue() {
    return !isUpsert
        || (!updatedColumns.isEmpty()
            && keys.stream().noneMatch(key -> key.field().type().isFloatingPoint()));
  }

  private void applyHashedRows(
      RowBatch insertedRows,
      RowBatch deletedRows,
      RowHash rowHash,
      Optional<RowChecksum> insertedChecksum)
      throws SQLException {
    hashStoredRows(deletedRows, rowHash, RowChecksum::subtractRows);
    deleteRows(deletedRows);
    if (rowHash.isReturnable()
        && !(isUpsert && keys.stream().anyMatch(key -> hasNull(insertedRows, key)))) {
      insertReturningChange(insertedRows, rowHash, insertedChecksum);
    } else if (isUpsert) {
      hashStoredRows(insertedRows, rowHash, RowChecksum::subtractRows);
      insertRows(insertedRows);
      hashStoredRows(insertedRows, rowHash, RowChecksum::addRows);
    } else {
      appendIndirectRows(insertedRows, rowHash);
    }
  }

  /**
   * Appends to a view or a table with row security. Only RETURNING shows the values that a trigger
   * stores. Where it fails, the staged values count.
   */
  private void appendIndirectRows(RowBatch rows, RowHash rowHash) throws SQLException {
    String savepoint = session.setSavepoint();
    try {
      insertReturningChange(rows, rowHash, Optional.empty());
    } catch (SQLException e) {
      if (!UNRETURNABLE_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      session.rollBackToSavepoint(savepoint);
      insertRows(rows);
      change = change.addRows(hashStagedRows(rows, rowHash));
    }
    session.releaseSavepoint(savepoint);
  }

  /** Returns the checksum that {@code rows} have if the table stores them unchanged. */
  RowChecksum hashStagedRows(RowBatch rows, RowHash rowHash) throws SQLException {
    return parseChecksum(
        session.executeNow(
            "SELECT %s FROM (%s) staged"
                .formatted(rowHash.createAggregates(), createSelect(columns)),
            createArrays(columns, rows)));
  }

  /** Combines the change with the checksum of the table's rows that have a key of {@code batch}. */
  private void hashStoredRows(RowBatch batch, RowHash rowHash, BinaryOperator<RowChecksum> operator)
      throws SQLException {
    for (KeyFilter filter : createKeyFilters(batch)) {
      SqlStatement query =
          session.submit(
              "SELECT %s FROM %s WHERE %s"
                  .formatted(rowHash.createAggregates(), qualifiedName, filter.condition),
              filter.parameters.toArray());
      session.runAfterResults(() -> change = operator.apply(change, parseChecksum(query)));
    }
  }

  private static RowChecksum parseChecksum(SqlStatement query) {
    return RowChecksum.parseAggregates(query.getRows().getFirst());
  }

  /**
   * Returns whether {@code rows} have no deletion, no NULL key and no violation of the script's
   * constraints.
   */
  boolean areValidInsertions(RowBatch rows) {
    try {
      columns.forEach(column -> checkDeclaration(column, rows));
    } catch (KeelsonException _) {
      return false;
    }
    return !isUpsert
        || (keys.stream().noneMatch(key -> hasNull(rows, key))
            && RowChanges.selectRows(rows, true).getRowCount() == 0);
  }

  boolean replacesRows(RowBatch rows) throws SQLException {
    return isUpsert && countStoredKeys(rows) > 0;
  }

  SqlSession getSession() {
    return session;
  }

  String getQualifiedName() {
    return qualifiedName;
  }

  List<TargetColumn> listWrittenColumns() {
    return Stream.concat(keys.stream(), updatedColumns.stream()).toList();
  }

  private void insertRows(RowBatch rows) throws SQLException {
    SqlStatement insertion = session.submit(createInsert(), createArrays(columns, rows));
    session.runAfterResults(() -> checkInsertedCount(rows, insertion.getUpdateCount()));
  }

  private void insertReturningChange(
      RowBatch rows, RowHash rowHash, Optional<RowChecksum> knownChecksum) throws SQLException {
    // The subquery has the statement's snapshot, so it sees the row that the upsert replaces.
    String oldRow =
        isUpsert
            ? "(SELECT %s FROM %s stored WHERE %s)"
                .formatted(
                    rowHash.expression(),
                    qualifiedName,
                    keys.stream()
                        .map(key -> "stored.%1$s = written.%1$s".formatted(key.name()))
                        .collect(Collectors.joining(" AND ")))
            : "CAST(NULL AS bigint)";
    String newRow = knownChecksum.isPresent() ? "0" : rowHash.expression();
    boolean isAggregated = isPlainTable();
    SqlStatement insertion =
        session.submit(
            (isAggregated
                    ? "WITH hashes (new_row, old_row) AS (%s RETURNING %s, %s) SELECT count(*), coalesce(sum(new_row), 0), count(old_row), coalesce(sum(old_row), 0) FROM hashes"
                    : "%s RETURNING %s, concat(%s)")
                .formatted(createInsert(), newRow, oldRow),
            createArrays(columns, rows));
    session.runAfterResults(
        () -> {
          RowChecksum newRows = isAggregated ? parseChecksum(insertion) : sumHashes(insertion, 0);
          RowChecksum oldRows =
              isAggregated
                  ? RowChecksum.parseAggregates(insertion.getRows().getFirst().subList(2, 4))
                  : sumHashes(insertion, 1);
          checkInsertedCount(rows, newRows.rowCount());
          change = change.addRows(knownChecksum.orElse(newRows)).subtractRows(oldRows);
        });
  }

  /** Returns the checksum of the result's rows that have a hash in {@code columnIndex}. */
  private static RowChecksum sumHashes(SqlStatement statement, int columnIndex) {
    LongSummaryStatistics hashes =
        statement.getRows().stream()
            .map(row -> row.get(columnIndex))
            .filter(hash -> !hash.isEmpty())
            .mapToLong(Long::parseLong)
            .summaryStatistics();
    return new RowChecksum(hashes.getCount(), hashes.getSum());
  }

  private String createInsert() {
    return "INSERT INTO %s AS written (%s) %s%s"
        .formatted(
            qualifiedName,
            joinNames(columns),
            createSelect(columns),
            isUpsert ? createConflictClause() : "");
  }

  private void checkInsertedCount(RowBatch rows, long insertedCount) throws SQLException {
    // An upsert that changes nothing may be skipped, as long as the table has the key.
    if (insertedCount < rows.getRowCount()
        && (!isUpsert || countStoredKeys(rows) < rows.getRowCount())) {
      throw createRejection("a trigger or rule discarded it, or moved it to another table");
    }
  }

  private void checkValues(RowBatch rows) throws SQLException {
    for (TargetColumn column : columns) {
      checkDeclaration(column, rows);
      if (isUpsert && keys.contains(column) && hasNull(rows, column) && !hasNullsNotDistinctKey()) {
        throw createRejection(
            "the key column %s is NULL; replace the table's key with UNIQUE NULLS NOT DISTINCT (%s) on nullable columns, or use COALESCE in the query"
                .formatted(column.name(), joinNames(keys)));
      }
      column.checkValues(
          session,
          rows,
          changedValue -> {
            throw createRejection(
                "column %s has type %s, which cannot store '%s' unchanged"
                    .formatted(column.name(), column.storedType(), changedValue));
          });
    }
  }

  private void checkDeclaration(TargetColumn column, RowBatch rows) {
    if (column.field().type().kind() == TypeKind.VARCHAR
        || column.field().type().kind() == TypeKind.VARBINARY) {
      checkStrings(column, rows.getBytesColumn(column.index()));
    }
    if (sink.notNullColumns().contains(column.field().name()) && hasNull(rows, column)) {
      throw createRejection(
          "column %s is declared NOT NULL, but the job writes NULL to it".formatted(column.name()));
    }
  }

  private static boolean hasNull(RowBatch rows, TargetColumn column) {
    return IntStream.range(0, rows.getRowCount()).anyMatch(rows.getColumn(column.index())::isNull);
  }

  /** The script's declared length also applies if the table's column has none. */
  private void checkStrings(TargetColumn column, BytesColumn strings) {
    boolean isText = column.field().type().kind() == TypeKind.VARCHAR;
    int maxLength = sink.maxLengths().getOrDefault(column.field().name(), Integer.MAX_VALUE);
    for (int row = 0; row < strings.getRowCount(); row++) {
      int length = 0;
      for (int offset = strings.getStart(row); offset < strings.getEnd(row); offset++) {
        byte value = strings.getData()[offset];
        if (isText && value == 0) {
          throw createRejection(
              "column %s has the character U+0000, which PostgreSQL cannot store"
                  .formatted(column.name()));
        }
        boolean isContinuationByte = isText && (value & 0xC0) == 0x80;
        length += isContinuationByte ? 0 : 1;
      }
      if (length > maxLength) {
        throw createRejection(
            "the value of column %s is too long: its length is %d; expected at most %d"
                .formatted(column.name(), length, maxLength));
      }
    }
  }

  /** Without such an index, each upsert of a NULL key would add a row. It needs PostgreSQL 15. */
  private boolean hasNullsNotDistinctKey() throws SQLException {
    return session.supportsNullsNotDistinct()
        && session.queryBoolean(
            """
        SELECT EXISTS (
          SELECT FROM pg_index, LATERAL (
            SELECT array_agg(attnum) FROM pg_attribute WHERE attrelid = indrelid
              AND attname IN (SELECT (parse_ident(name))[1] FROM unnest(CAST(? AS text[])) name)) key (numbers)
          WHERE indrelid = CAST(? AS regclass) AND indisunique AND indisvalid AND indnullsnotdistinct AND indpred IS NULL
            AND indnkeyatts = cardinality(numbers) AND (CAST(indkey AS smallint[]))[0:indnkeyatts - 1] @> numbers)
        """,
            keys.stream().map(TargetColumn::name).toArray(String[]::new),
            qualifiedName);
  }

  private void deleteRows(RowBatch rows) throws SQLException {
    if (rows.getRowCount() == 0) {
      return;
    }
    for (TargetColumn key : keys) {
      // A key that was rejected must not delete the row of the key that it would be converted to.
      key.checkValues(
          session,
          rows,
          _ -> {
            throw createRejection("column %s cannot store the deleted key".formatted(key.name()));
          });
    }
    List<SqlStatement> deletions = new ArrayList<>();
    for (KeyFilter filter : createKeyFilters(rows)) {
      deletions.add(
          session.submit(
              "DELETE FROM %s WHERE %s".formatted(qualifiedName, filter.condition),
              filter.parameters.toArray()));
    }
    session.runAfterResults(
        () -> {
          if (deletions.stream().mapToLong(SqlStatement::getUpdateCount).sum() < rows.getRowCount()
              && countStoredKeys(rows) > 0) {
            throw createRejection("a trigger, rule or row security policy prevents its deletion");
          }
        });
  }

  private long countStoredKeys(RowBatch rows) throws SQLException {
    long rowCount = 0;
    for (KeyFilter filter : createKeyFilters(rows)) {
      rowCount +=
          session
              .executeNow(
                  "SELECT count(*) FROM %s WHERE %s".formatted(qualifiedName, filter.condition),
                  filter.parameters.toArray())
              .getLong();
    }
    return rowCount;
  }

  record KeyFilter(String condition, List<Object> parameters) {}

  /**
   * Returns one filter per set of NULL key columns, because no index serves IS NOT DISTINCT FROM.
   */
  List<KeyFilter> createKeyFilters(RowBatch rows) {
    Map<List<TargetColumn>, List<Integer>> rowIndexesByNullKeys =
        IntStream.range(0, rows.getRowCount())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    row ->
                        keys.stream()
                            .filter(key -> rows.getColumn(key.index()).isNull(row))
                            .toList()));
    List<KeyFilter> filters = new ArrayList<>();
    rowIndexesByNullKeys.forEach(
        (nullKeys, rowIndexes) -> {
          StringJoiner condition = new StringJoiner(" AND ");
          nullKeys.forEach(key -> condition.add(key.name() + " IS NULL"));
          List<TargetColumn> otherKeys =
              keys.stream().filter(key -> !nullKeys.contains(key)).toList();
          if (!otherKeys.isEmpty()) {
            // The key's index serves only a comparison in the stored type.
            String storedKeys =
                otherKeys.stream()
                    .map(TargetColumn::createStoredValue)
                    .collect(Collectors.joining(", "));
            condition.add(
                "(%s) IN (SELECT %s FROM (%s) keys)"
                    .formatted(joinNames(otherKeys), storedKeys, createSelect(otherKeys)));
          }
          RowBatch keyRows = rows.gather(Ints.toArray(rowIndexes), 0, rowIndexes.size());
          filters.add(
              new KeyFilter(condition.toString(), List.of(createArrays(otherKeys, keyRows))));
        });
    return filters;
  }

  private void throwIfRowError(SQLException failure) {
    if (PostgresDatabase.isRowError(failure)) {
      throw createRejection(sink.getTableIdentity(), failure);
    }
  }

  private KeelsonException createRejection(String reason) {
    return new KeelsonException(
        ErrorCode.ROW_REJECTED, describeRejection(sink.getTableIdentity(), reason));
  }

  static KeelsonException createRejection(String tableIdentity, SQLException cause) {
    return new KeelsonException(
        ErrorCode.ROW_REJECTED,
        describeRejection(tableIdentity, String.valueOf(cause.getMessage())),
        cause);
  }

  private static String describeRejection(String tableIdentity, String reason) {
    return "%s rejects a row: %s".formatted(tableIdentity, reason);
  }

  static Object[] createArrays(List<TargetColumn> columns, RowBatch rows) {
    return columns.stream().map(column -> column.createArray(rows)).toArray();
  }

  static String createSelect(List<TargetColumn> columns) {
    return "SELECT %s FROM unnest(%s) AS staged (%s)"
        .formatted(
            columns.stream()
                .map(column -> column.createElementValue() + " AS " + column.name())
                .collect(Collectors.joining(", ")),
            String.join(", ", Lists.transform(columns, TargetColumn::createArrayParameter)),
            joinNames(columns));
  }

  private String createConflictClause() {
    String assignments =
        updatedColumns.stream()
            .map(column -> column.name() + " = EXCLUDED." + column.name())
            .collect(Collectors.joining(", "));
    return " ON CONFLICT (%s) DO %s"
        .formatted(
            joinNames(keys), assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
  }

  static String joinNames(List<TargetColumn> columns) {
    return columns.stream().map(TargetColumn::name).collect(Collectors.joining(", "));
  }
}
