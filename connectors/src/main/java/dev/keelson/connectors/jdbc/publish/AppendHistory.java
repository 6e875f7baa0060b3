package dev.keelson.connectors.jdbc.publish;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.publish.CommitTable.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Recognizes an earlier state of a table that a stream job appends to. One instance serves one
 * transaction.
 *
 * <p>An earlier state is a proper prefix of the last one: it has fewer rows, the same first rows,
 * and none of the last commit. Maintenance and updates keep the number of rows, and a deletion of
 * old rows removes the first ones, so none of them produces a prefix.
 */
final class AppendHistory {
  /** Each commit counts a smaller table. The count of a larger one is advanced instead. */
  private static final int MAX_COUNTED_ROW_COUNT = 10_000;

  private final TargetTable target;
  private final SqlSession session;
  private final CommitTable commits;
  private final RowSampler sampler;
  private OptionalLong exactRowCount = OptionalLong.empty();
  private Optional<TableState> stateBeforeCommit = Optional.empty();

  /**
   * @param fileId the storage file of the first row, which TRUNCATE replaces
   * @param rowHashes the hashes of the first rows that precede the last commit
   * @param valueHashes the hashes of the same rows, with only the columns that the job writes
   */
  private record TableState(
      long rowCount, long fileId, List<Long> rowHashes, List<Long> valueHashes) {
    static TableState parseEntry(CommitTable.Entry entry) {
      List<String> lists = Splitter.on(';').splitToList(entry.ownerId());
      return new TableState(
          entry.counter(),
          entry.digest(),
          RowSample.parseNumbers(lists.getFirst()),
          RowSample.parseNumbers(lists.getLast()));
    }
  }

  AppendHistory(TargetTable target, RowSampler sampler) {
    this.target = target;
    this.sampler = sampler;
    session = target.session();
    commits = new CommitTable(target);
  }

  private Optional<TableState> readState() throws SQLException {
    return commits.findEntry(Kind.PREFIX, "").map(TableState::parseEntry);
  }

  /** Scans a table whose rows have all been rewritten since the commit of {@code sample}. */
  boolean hasEarlierState(RowSample sample) throws SQLException {
    TableState state = readState().orElse(null);
    if (state == null || !sampler.canCompare(sample)) {
      return false;
    }
    long currentCount = countRows("ALL");
    exactRowCount = OptionalLong.of(currentCount);
    boolean hasSameFile = hasFile(state.fileId);
    // An advanced count lacks the rows of other writers, and a dump can have rows that were deleted
    // since.
    boolean hasAllRows =
        hasSameFile && state.rowCount < MAX_COUNTED_ROW_COUNT
            ? currentCount >= state.rowCount
            : currentCount == state.rowCount;
    if (hasAllRows || currentCount == 0 || state.rowHashes.isEmpty()) {
      return false;
    }
    if (!hasSameFile && currentCount > state.rowCount && isRewrittenByColumnChange()) {
      return false;
    }
    Multiset<Long> lastRows = countHashes(sampler.createIdentityHash(), sample.rowHashes());
    if (!Multisets.difference(lastRows, HashMultiset.create(state.valueHashes)).isEmpty()) {
      return false;
    }
    // Within the same file, a consumer's UPDATE of another column explains a changed row.

    List<Long> hashes = hasSameFile ? state.rowHashes : state.valueHashes;
    Multiset<Long> firstRows =
        countHashes(
            hasSameFile ? RowSampler.createWholeRowHash() : sampler.createIdentityHash(), hashes);
    // Later rows can precede earlier ones, in reused space or in another partition.
    return (!hasSameFile && firstRows.contains(hashes.getFirst()))
        || Multisets.intersection(firstRows, HashMultiset.create(hashes)).size()
            == Math.min(hashes.size(), currentCount);
  }

  /** Precedes the commit's rows. */
  void beginCommit() throws SQLException {
    // A scan of a large table would otherwise start where the previous one has ended.
    session.execute("SET LOCAL synchronize_seqscans = off");
    long count = countRows(Integer.toString(MAX_COUNTED_ROW_COUNT));
    if (count == MAX_COUNTED_ROW_COUNT) {
      long knownCount = exactRowCount.orElse(readState().map(TableState::rowCount).orElse(0L));
      count = knownCount >= count ? knownCount : countRows("ALL");
    }
    List<List<String>> rows =
        session.executeUnbounded(
            "SELECT pg_relation_filenode(tableoid), %s, %s FROM %s t LIMIT %d"
                .formatted(
                    RowSampler.createWholeRowHash(),
                    sampler.createIdentityHash(),
                    target.getQualifiedName(),
                    RowSample.MAX_KEY_COUNT));
    stateBeforeCommit =
        Optional.of(
            new TableState(
                count,
                Iterables.getFirst(parseColumn(rows, 0), 0L),
                parseColumn(rows, 1),
                parseColumn(rows, 2)));
  }

  /** Follows the commit's marker, which has replaced the previous state. */
  void writeState(long appendedRowCount) throws SQLException {
    if (stateBeforeCommit.isPresent() && appendedRowCount > 0) {
      TableState state = stateBeforeCommit.get();
      commits.writeEntry(
          Kind.PREFIX,
          RowSample.formatNumbers(state.rowHashes)
              + ";"
              + RowSample.formatNumbers(state.valueHashes),
          state.rowCount + appendedRowCount,
          state.fileId,
          false);
    }
  }

  private static List<Long> parseColumn(List<List<String>> rows, int columnIndex) {
    return rows.stream().map(row -> Long.valueOf(row.get(columnIndex))).toList();
  }

  private long countRows(String limit) throws SQLException {
    return parseColumn(
            session.executeUnbounded(
                "SELECT count(*) FROM (SELECT FROM %s LIMIT %s) t"
                    .formatted(target.getQualifiedName(), limit)),
            0)
        .getFirst();
  }

  private boolean hasFile(long fileId) throws SQLException {
    return session.queryBoolean(
        TableName.WITH_RELATED_TABLES
            + "SELECT EXISTS (SELECT FROM related WHERE pg_relation_filenode(oid) = CAST(? AS oid))",
        target.getQualifiedName(),
        fileId);
  }

  /** A rewriting ALTER TABLE gives its column and all rows the same xmin. TRUNCATE does not. */
  private boolean isRewrittenByColumnChange() throws SQLException {
    return !session
        .executeUnbounded(
            "SELECT FROM %s WHERE xmin = ANY (ARRAY (SELECT xmin FROM pg_attribute WHERE attrelid = CAST(? AS regclass))) LIMIT 1"
                .formatted(target.getQualifiedName()),
            target.getQualifiedName())
        .isEmpty();
  }

  private Multiset<Long> countHashes(String hash, List<Long> hashes) throws SQLException {
    Multiset<Long> counts = HashMultiset.create();
    for (List<String> row :
        session.executeUnbounded(
            "SELECT %s, least(count(*), %d) FROM %s t WHERE %s GROUP BY 1"
                .formatted(
                    hash,
                    RowSample.MAX_KEY_COUNT + 1,
                    target.getQualifiedName(),
                    RowSampler.createCondition(hash, hashes)))) {
      counts.add(Long.valueOf(row.getFirst()), Integer.parseInt(row.getLast()));
    }
    return counts;
  }
}
