package dev.keelson.connectors.jdbc.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.checksum.TableState;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The hash of the columns that a job writes. It is part of the stored markers, and does not change
 * when a column gets a wider type.
 *
 * @param columns in the order of the names that they had when the hash was stored
 * @param isReturnable whether an INSERT can always return the hash. That fails for some views, and
 *     for a row that row security hides.
 * @param storedTypeBits replaces {@link #computeDeclaredTypeBits}, because the jobs that write a
 *     table can declare other types
 */
record RowHash(List<TargetColumn> columns, boolean isReturnable, OptionalLong storedTypeBits) {
  /** Bounds the search for the columns of a stored digest. */
  private static final int MAX_SUBSET_COUNT = 1 << 18;

  /** Returns nothing if the session's role cannot read all {@code columns}. */
  static Optional<RowHash> createHash(TargetTable target, List<TargetColumn> columns)
      throws SQLException {
    List<TargetColumn> sortedColumns = sortColumns(columns);
    String[] names = sortedColumns.stream().map(TargetColumn::name).toArray(String[]::new);
    return target
        .session()
        .execute(
            """
            SELECT relkind <> 'v' AND NOT row_security_active(oid) FROM pg_class WHERE oid = CAST(? AS regclass)
              AND (SELECT bool_and(has_column_privilege(oid, (parse_ident(name))[1], 'SELECT')) FROM unnest(CAST(? AS text[])) name)
            """,
            target.getQualifiedName(),
            names)
        .stream()
        .findFirst()
        .map(
            row ->
                new RowHash(sortedColumns, row.getFirst().startsWith("t"), OptionalLong.empty()));
  }

  /** Returns SQL over the names of the columns. */
  String expression() {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                createNormalizedValue(
                    columns.get(index),
                    index < Long.SIZE
                        ? (getTypeBits() >>> index & 1) != 0
                        : isFloatOrDate(columns.get(index))))
        .collect(
            Collectors.joining(", ", "hashtextextended(CAST(ROW(", ") AS text) COLLATE \"C\", 0)"));
  }

  /**
   * Returns the hash whose text is that of the checksum of {@code state}, if it has these columns.
   */
  RowHash adoptTypes(TableState state) {
    return state.columnDigest() == columnDigest()
        ? new RowHash(columns, isReturnable, state.typeBits())
        : this;
  }

  /**
   * Returns whether the hashed text follows the job's own types, as that of a local hasher does.
   */
  boolean hasDeclaredTypes() {
    return getTypeBits() == computeDeclaredTypeBits();
  }

  /**
   * Returns the hash for which the columns that the job no longer writes were declared as
   * floating-point numbers or dates.
   */
  RowHash assumeFloatOrDateTypes() {
    return new RowHash(
        columns,
        isReturnable,
        OptionalLong.of(computeTypeBits(column -> column.index() < 0 || isFloatOrDate(column))));
  }

  long getTypeBits() {
    return storedTypeBits.orElseGet(this::computeDeclaredTypeBits);
  }

  /** Has a bit for each of the first 64 columns that {@link #isFloatOrDate}. */
  private long computeDeclaredTypeBits() {
    return computeTypeBits(RowHash::isFloatOrDate);
  }

  private long computeTypeBits(Predicate<TargetColumn> isSet) {
    return IntStream.range(0, Math.min(columns.size(), Long.SIZE))
        .filter(index -> isSet.test(columns.get(index)))
        .mapToLong(index -> 1L << index)
        .sum();
  }

  /** Such a column keeps the text of its declared type when the table stores it in a wider one. */
  private static boolean isFloatOrDate(TargetColumn column) {
    return column.field().type().isFloatingPoint() || column.field().type().kind() == TypeKind.DATE;
  }

  /** Identifies the columns. */
  long columnDigest() {
    return Hashing.sha256()
        .hashUnencodedChars(String.join(",", Lists.transform(columns, TargetColumn::name)))
        .asLong();
  }

  /**
   * Returns the hash that has {@code formerDigest}, if it differs from this one in a few columns,
   * and the role can still read all of its columns.
   */
  Optional<RowHash> findFormerHash(TargetTable target, long formerDigest) throws SQLException {
    List<String> names = Lists.transform(columns, TargetColumn::name);
    Set<TargetColumn> allColumns = new LinkedHashSet<>(columns);
    TargetColumn.listStoredColumns(target.session(), target.getQualifiedName()).stream()
        .filter(column -> !names.contains(column.name()))
        .forEach(allColumns::add);
    Optional<RowHash> formerHash =
        searchColumnChanges(ImmutableSet.copyOf(columns), formerDigest)
            .or(() -> searchColumnChanges(allColumns, formerDigest));
    return formerHash.isPresent() ? createHash(target, formerHash.get().columns) : formerHash;
  }

  /** Returns {@link TableState#columnNumbers}, or nothing if the type bits lack some columns. */
  List<Long> readColumnNumbers(TargetTable target) throws SQLException {
    if (columns.size() > Long.SIZE) {
      return List.of();
    }
    Map<String, Long> numbersByName = readNumbersByName(target);
    return columns.stream()
        .map(column -> requireNonNull(numbersByName.get(column.name())))
        .toList();
  }

  /** Returns the hash of {@code state}, if the role can read all its columns under any names. */
  static Optional<RowHash> findRenamedHash(TargetTable target, TableState state)
      throws SQLException {
    Map<String, Long> numbersByName = readNumbersByName(target);
    List<Long> numbers = state.columnNumbers();
    List<TargetColumn> columns =
        TargetColumn.listStoredColumns(target.session(), target.getQualifiedName()).stream()
            .filter(column -> numbers.contains(numbersByName.get(column.name())))
            .sorted(
                Comparator.comparingInt(
                    column -> numbers.indexOf(numbersByName.get(column.name()))))
            .toList();
    return numbers.isEmpty() || columns.size() < numbers.size()
        ? Optional.empty()
        : createHash(target, columns)
            .map(hash -> new RowHash(columns, hash.isReturnable, state.typeBits()));
  }

  private static Map<String, Long> readNumbersByName(TargetTable target) throws SQLException {
    return target
        .session()
        .execute(
            "SELECT attname, attnum FROM pg_attribute WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped",
            target.getQualifiedName())
        .stream()
        .collect(
            Collectors.toMap(
                row -> SqlSession.quoteIdentifier(row.getFirst()),
                row -> Long.parseLong(row.getLast())));
  }

  /** Adds or removes ever more of {@code candidates} until the columns have {@code digest}. */
  private Optional<RowHash> searchColumnChanges(Set<TargetColumn> candidates, long digest) {
    Set<TargetColumn> currentColumns = ImmutableSet.copyOf(columns);
    return IntStream.rangeClosed(1, candidates.size())
        .boxed()
        .flatMap(changeCount -> Sets.combinations(candidates, changeCount).stream())
        .limit(MAX_SUBSET_COUNT)
        .map(changes -> List.copyOf(Sets.symmetricDifference(currentColumns, changes)))
        .map(
            formerColumns ->
                new RowHash(sortColumns(formerColumns), isReturnable, OptionalLong.empty()))
        .filter(hash -> hash.columnDigest() == digest)
        .findFirst();
  }

  static List<TargetColumn> sortColumns(List<TargetColumn> columns) {
    return columns.stream().sorted(Comparator.comparing(TargetColumn::name)).toList();
  }

  String createAggregates() {
    return RowChecksum.createAggregates(expression());
  }

  /** Returns an expression whose text is equal for equal values of different stored types. */
  private static String createNormalizedValue(TargetColumn column, boolean isFloatOrDate) {
    String type = column.storedType();
    TypeKind storedKind = PostgresTypes.inferType(type).kind();
    boolean isDecimal = type.matches("money|numeric(\\(.*\\))?");
    boolean isTimestamp = storedKind == TypeKind.TIMESTAMP || storedKind == TypeKind.TIMESTAMP_TZ;
    String template = "%s";
    if (storedKind == TypeKind.REAL) {
      template = "CAST(%s AS float8)";
    } else if (isDecimal && isFloatOrDate) {
      template = "CAST(CAST(%s AS numeric) AS float8)";
    } else if (isDecimal) {
      // The addition guarantees a decimal point, which stops the removal of zeros.
      template = "rtrim(rtrim(CAST(CAST(%s AS numeric) + 0.0 AS text), '0'), '.')";
    } else if (isTimestamp && isFloatOrDate) {
      template = "replace(CAST(CAST(%s AS timestamp) AS text), ' 00:00:00', '')";
    } else if (isTimestamp) {
      template = "CAST(%s AS timestamp)";
    } else if (type.startsWith("character(")) {
      template = "CAST(%s AS text)";
    }
    return template.formatted(column.createStoredValue());
  }
}
