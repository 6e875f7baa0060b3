package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkOptions;
import dev.keelson.connectors.jdbc.publish.CommitTable.Entry;
import dev.keelson.connectors.jdbc.publish.CommitTable.Kind;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.SinkCommit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The marker of the stream job that owns a table, within one transaction. It is stored apart from
 * the rows, so it counts only as long as the table has not been replaced, emptied or reloaded.
 */
record StreamMarker(TargetTable target, CommitTable commits) {
  StreamMarker(TargetTable target) {
    this(target, new CommitTable(target));
  }

  /**
   * Returns the last commit of {@code commit}'s owner that the table holds, and refuses other
   * owners.
   */
  CommitMarker readMarker(
      PostgresSinkDefinition sink,
      SinkCommit commit,
      RowSampler sampler,
      Optional<DeletionDetector> deletions,
      Optional<AppendHistory> history)
      throws SQLException {
    Optional<Entry> entry = findEntry();
    if (entry.isEmpty() && target.hasRows()) {
      RenameResolver.createForAllSchemas(target.session()).adoptOrphan(target.name(), sampler);
      entry = findEntry();
    }
    if (entry.isPresent() && !entry.get().ownerId().equals(commit.ownerId())) {
      checkOwner(commit, sink.getTableIdentity());
      entry = Optional.empty();
    }
    // A consumer may delete appended rows, but totals that lack their earlier keys are wrong.
    if (entry.isPresent()
        && ((deletions.isPresent() && entry.get().hadRows() && !deletions.get().lockEarlierRow())
            || isReloaded(entry.get(), sampler, history))) {
      entry = Optional.empty();
    }
    if (entry.isEmpty()) {
      for (StreamMarker other : listOverlappingMarkers()) {
        other.checkOwner(
            commit,
            "%s shares rows with %s, which"
                .formatted(sink.getTableIdentity(), other.target.getQualifiedName()));
      }
    }
    CommitMarker marker = entry.map(Entry::toMarker).orElse(CommitMarker.NONE);
    long expectedNumber = commit.sequenceNumber() - 1;
    if (marker.sequenceNumber() >= expectedNumber) {
      return marker;
    }
    if (sink.options().lastAppliedCommit().equals(Optional.of(expectedNumber))) {
      return new CommitMarker(expectedNumber, 0);
    }
    throw new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "%s holds commit %d of job %s; expected commit %d. It was emptied, replaced, or restored to an earlier state. Start a new job on an empty table, or, to continue with the rows that it has now, resume with the table option '%s' = '%d'"
            .formatted(
                sink.getTableIdentity(),
                marker.sequenceNumber(),
                commit.ownerId(),
                expectedNumber,
                PostgresSinkOptions.LAST_APPLIED_COMMIT,
                expectedNumber));
  }

  /**
   * Returns the marker unless another table has taken the name of the one that it was written for.
   */
  private Optional<Entry> findEntry() throws SQLException {
    Optional<Entry> origin = commits.findEntry(Kind.ORIGIN, "");
    boolean hasSameOid = origin.isPresent() && origin.get().counter() == target.readOid();
    if (!hasSameOid
        && RenameResolver.createForTables(List.of(target)).followRename(target.name())) {
      return commits.findEntry(Kind.STREAM, "");
    }
    Optional<Entry> entry = commits.findEntry(Kind.STREAM, "");
    if (entry.isEmpty() || origin.isEmpty()) {
      return entry;
    }
    // The OID is meaningless once the markers are restored, but their dump may have lacked the
    // table.
    boolean isSameTable =
        origin.get().digest() == commits.readOrigin()
            ? hasSameOid
            : !entry.get().hadRows() || target.hasRows();
    return isSameTable ? entry : Optional.empty();
  }

  private void checkOwner(SinkCommit commit, String tableDescription) throws SQLException {
    Optional<Entry> entry = findEntry();
    if (entry.isPresent() && (!entry.get().hadRows() || target.hasRows())) {
      FencingChecks.checkStreamOwner(commit, List.of(entry.get().ownerId()), tableDescription);
    }
  }

  private boolean isReloaded(Entry entry, RowSampler sampler, Optional<AppendHistory> history)
      throws SQLException {
    if (!target.isRewrittenAfter(entry.transactionId())) {
      return false;
    }
    RowSample sample =
        commits.findEntry(sampler.getEntryKind(), "").map(RowSample::parseEntry).orElse(null);
    if (sample == null) {
      return false;
    }
    if (sampler.getEntryKind() == Kind.SAMPLE) {
      return sampler.contradictsSample(sample);
    }
    // A complete restore also rewrites all rows, and preserves a consumer's deletions.
    return history.isPresent()
        && commits
            .findEntry(Kind.ORIGIN, "")
            .map(Entry::digest)
            .equals(Optional.of(commits.readOrigin()))
        && history.get().hasEarlierState(sample);
  }

  /** Without {@code sampleRows}, the sample of the previous commit stays valid. */
  void writeMarker(SinkCommit commit, RowSampler sampler, Optional<RowBatch> sampleRows)
      throws SQLException {
    Optional<RowSample> sample =
        sampleRows.isPresent() ? sampler.takeSample(sampleRows.get()) : Optional.empty();
    // The subtransaction gives the marker a later transaction id than any of the commit's rows.
    target.session().connection().setSavepoint();
    if (commit.sequenceNumber() <= 1 || sampleRows.isPresent()) {
      commits.releaseStreamOwner();
    } else {
      commits.deleteEntries(Kind.STREAM);
    }
    commits.writeOrigin();
    commits.writeEntry(
        Kind.STREAM,
        commit.ownerId(),
        commit.sequenceNumber(),
        CommitMarker.ofCommit(commit).digest(),
        target.hasRows());
    if (sample.isPresent()) {
      commits.writeEntry(
          sampler.getEntryKind(),
          sample.get().formatHashes(),
          sample.get().columnDigest(),
          0,
          false);
    }
  }

  /** Stops the stream jobs that write any of the table's rows, at their next commit. */
  void releaseOwners() throws SQLException {
    RenameResolver.createForTables(List.of(target)).followRename(target.name());
    commits.releaseStreamOwner();
    for (StreamMarker other : listOverlappingMarkers()) {
      other.commits.releaseStreamOwner();
    }
  }

  /** Lets the appending stream jobs continue after a batch job has rewritten some of their rows. */
  void deleteAppendSamples() throws SQLException {
    commits.deleteEntries(Kind.APPEND, Kind.PREFIX);
    for (StreamMarker other : listOverlappingMarkers()) {
      other.commits.deleteEntries(Kind.APPEND, Kind.PREFIX);
    }
  }

  private List<StreamMarker> listOverlappingMarkers() throws SQLException {
    List<TargetTable> tables = target.listOverlappingTables();
    if (tables.isEmpty()) {
      return List.of();
    }
    RenameResolver renames = RenameResolver.createForTables(tables);
    List<StreamMarker> markers = new ArrayList<>();
    Map<String, Set<String>> namesBySchema = new HashMap<>();
    for (TargetTable table : tables) {
      StreamMarker marker = new StreamMarker(table);
      Set<String> names = namesBySchema.get(table.name().schema());
      if (names == null) {
        names = marker.commits.listStreamTableNames();
        namesBySchema.put(table.name().schema(), names);
      }
      if (renames.followRename(table.name()) || names.contains(table.name().table())) {
        marker.commits.migrateEntries();
        markers.add(marker);
      }
    }
    return markers;
  }
}
