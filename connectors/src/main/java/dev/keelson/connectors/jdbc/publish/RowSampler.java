package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.publish.RowStatements.KeyFilter;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes and compares samples of a table, with hashes that survive a change of the column types. */
final class RowSampler {
  private final TargetTable target;
  private final RowStatements statements;
  // The key of an upsert, or else all written columns.
  private final List<TargetColumn> identifyingColumns;

  RowSampler(TargetTable target, RowStatements statements) {
    this.target = target;
    this.statements = statements;
    identifyingColumns =
        statements.isUpsert() ? statements.getKeys() : statements.listWrittenColumns();
  }

  CommitTable.Kind getEntryKind() {
    return statements.isUpsert() ? CommitTable.Kind.SAMPLE : CommitTable.Kind.APPEND;
  }

  /** {@code rows} are at most {@link RowSample#MAX_KEY_COUNT} rows that the commit has applied. */
  Optional<RowSample> takeSample(RowBatch rows) throws SQLException {
    if (!statements.isUpsert() && !target.showsInsertedRowsUnchanged()) {
      return Optional.empty();
    }
    List<Long> rowHashes =
        queryNumbers(
            "SELECT %s FROM (%s) sample"
                .formatted(createIdentityHash(), RowStatements.createSelect(identifyingColumns)),
            RowStatements.formatValues(identifyingColumns, rows));
    Map<Long, Long> checksums = new HashMap<>();

    if (statements.isUpsert()) {
      for (KeyFilter filter : statements.createKeyFilters(rows)) {
        computeChecksums(filter)
            .forEach((id, checksum) -> checksums.merge(id, checksum, Long::sum));
      }
    }
    return Optional.of(new RowSample(getColumnDigest(), rowHashes, checksums));
  }

  /** Returns false if the job has changed the columns that identify a row. */
  boolean canCompare(RowSample sample) {
    return sample.columnDigest() == getColumnDigest();
  }

  /** Scans an upserted table, and returns whether it has another state than {@code sample}. */
  boolean contradictsSample(RowSample sample) throws SQLException {
    return canCompare(sample) && !compareChecksums(sample).entriesDiffering().isEmpty();
  }

  /** Scans the table, and returns whether {@code sample} has rows and the table has all of them. */
  boolean containsSample(RowSample sample) throws SQLException {
    if (!canCompare(sample)) {
      return false;
    }
    if (statements.isUpsert()) {
      MapDifference<Long, Long> difference = compareChecksums(sample);
      return difference.entriesDiffering().isEmpty()
          && difference.entriesInCommon().values().stream().anyMatch(checksum -> checksum != 0);
    }
    return target.showsInsertedRowsUnchanged()
        && listHashes("DISTINCT " + createIdentityHash(), createFilter(sample))
            .containsAll(sample.rowHashes());
  }

  /**
   * Returns the hashes of at most {@link RowSample#MAX_KEY_COUNT} keys that pass {@code filter}.
   */
  List<Long> listKeyHashes(KeyFilter filter) throws SQLException {
    return listHashes(createIdentityHash(), filter);
  }

  String createIdentityHash() {
    return createHash(identifyingColumns);
  }

  String createHashCondition(Collection<Long> hashes) {
    return createCondition(createIdentityHash(), hashes);
  }

  private MapDifference<Long, Long> compareChecksums(RowSample sample) throws SQLException {
    return Maps.difference(sample.checksums(), computeChecksums(createFilter(sample)));
  }

  private KeyFilter createFilter(RowSample sample) {
    return new KeyFilter(createHashCondition(sample.rowHashes()), List.of());
  }

  private Map<Long, Long> computeChecksums(KeyFilter filter) throws SQLException {
    List<TargetColumn> columns =
        statements.listWrittenColumns().stream().limit(RowSample.MAX_COLUMN_COUNT).toList();
    String sums =
        columns.stream()
            .map(
                column ->
                    "coalesce(sum(%s), 0)"
                        .formatted(
                            createHash(
                                Stream.concat(identifyingColumns.stream(), Stream.of(column))
                                    .toList())))
            .collect(Collectors.joining(", "));
    List<Long> numbers =
        queryNumbers(
            "SELECT %s FROM %s WHERE %s"
                .formatted(sums, target.getQualifiedName(), filter.condition()),
            filter.parameters().toArray());
    Map<Long, Long> checksums = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      checksums.put(getColumnId(columns.get(index)), numbers.get(index));
    }
    return checksums;
  }

  private List<Long> listHashes(String hash, KeyFilter filter) throws SQLException {
    return queryNumbers(
        "SELECT %s FROM %s t WHERE %s LIMIT %d"
            .formatted(
                hash, target.getQualifiedName(), filter.condition(), RowSample.MAX_KEY_COUNT),
        filter.parameters().toArray());
  }

  private List<Long> queryNumbers(String query, Object[] parameters) throws SQLException {
    return target.session().executeUnbounded(query, parameters).stream()
        .flatMap(List::stream)
        .map(Long::valueOf)
        .toList();
  }

  private long getColumnDigest() {
    return Lists.transform(identifyingColumns, RowSampler::getColumnId).hashCode();
  }

  /** A conversion to JSONB normalizes the text, so that it cannot be compared with the former. */
  private static long getColumnId(TargetColumn column) {
    return (column.name() + column.storedType().equals("jsonb")).hashCode();
  }

  static String createCondition(String hash, Collection<Long> hashes) {
    return "%s = ANY (CAST('%s' AS integer[]))".formatted(hash, RowSample.formatNumbers(hashes));
  }

  static String createWholeRowHash() {
    return "hashtext(%s)".formatted(trimFractions("ROW(t.*)"));
  }

  private static String createHash(List<TargetColumn> columns) {
    return columns.stream()
        .map(RowSampler::createComparableText)
        .collect(Collectors.joining(", ", "hashtext(CAST(ROW(", ") AS text) COLLATE \"C\")"));
  }

  /** Returns an expression for a text that is equal for equal values of different types. */
  private static String createComparableText(TargetColumn column) {
    String value = "CAST(%s AS %s)".formatted(column.name(), column.storedType());
    TypeKind kind = column.field().type().kind();
    if (column.storedType().equals("money")) {
      return trimFractions("CAST(%s AS numeric)".formatted(value));
    }
    if (PostgresTypes.inferType(column.storedType()).isFloatingPoint()) {
      // A conversion to NUMERIC keeps only this many digits.
      return trimFractions(
          "CASE WHEN abs(%1$s) < 'Infinity' THEN CAST(CAST(to_char(%1$s, '9.%2$sEEEE') AS numeric) AS text) ELSE CAST(%1$s AS text) END"
              .formatted(value, "9".repeat(kind == TypeKind.REAL ? 5 : 14)));
    }
    return switch (kind) {
      case VARCHAR, VARBINARY -> "CAST(%s AS text)".formatted(value);
      case DATE, TIMESTAMP, TIMESTAMP_TZ ->
          "regexp_replace(CAST(%s AS text) COLLATE \"C\", '( 00:00:00)?([+]00)?$', '')"
              .formatted(value);
      default -> trimFractions(value);
    };
  }

  private static String trimFractions(String value) {
    return "regexp_replace(CAST(%s AS text) COLLATE \"C\", $$[.]0+\\y|([.][0-9]*[1-9])0+\\y$$, $$\\1$$, 'g')"
        .formatted(value);
  }
}
