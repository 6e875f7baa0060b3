package dev.keelson.connectors.delta.stream;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.delta.stream.FileChanges.FileChange;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.VersionedReader;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One reader of a {@link DeltaStream}. The first reader also looks for new commits. */
final class DeltaStreamReader extends VersionedReader {
  /** Several readers share the row groups of a larger file. */
  private static final long UNIT_BYTES = 16 << 20;

  private final DeltaStream table;
  private final List<Field> columns;
  private final boolean isFirstReader;
  private final CommitReader commits;
  private final FileChangeReader files;

  // The metadata of the last version that this reader has listed.
  private DeltaMetadata metadata = DeltaMetadata.NONE;
  private long metadataVersion = -1;
  private List<String> timeColumnNames = List.of();

  /** The last version that this reader has found to be the latest. */
  private Optional<SourceVersion> latestVersion = Optional.empty();

  private boolean isBehind;
  private long nextDiscoveryNanos = System.nanoTime();
  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;

  DeltaStreamReader(
      DeltaStream table,
      List<Field> columns,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions) {
    super(readerIndex, readerCount, positions);
    this.table = table;
    this.columns = columns;
    isFirstReader = readerIndex == 0;
    ObjectStore store = table.context().objectStore();
    commits = new CommitReader(table, DeltaLogFiles.ofTable(store, table.tableUri()));
    files =
        new FileChangeReader(
            new DeltaFileReader(store, table.format(), columns),
            table.context()::createMemoryReservation);
  }

  @Override
  public Optional<SourceVersion> pollNextVersion() {
    if (!isFirstReader || System.nanoTime() - nextDiscoveryNanos < 0) {
      return Optional.empty();
    }
    updateCompleteTime();
    CommitReader.Discovery discovery = commits.discoverRange(getRange().getEnd());
    isBehind = !discovery.isLatest();
    if (discovery.isLatest()) {
      latestVersion = Optional.of(discovery.version());
    }
    // Another source can delay the next range, and the version must then be reported again.
    if (discovery.version().getNumber() == getRange().getEnd().getNumber()) {
      nextDiscoveryNanos = System.nanoTime() + table.monitorInterval().toNanos();
    }
    return Optional.of(discovery.version());
  }

  @Override
  public void requestDiscovery() {
    nextDiscoveryNanos = System.nanoTime();
  }

  @Override
  public boolean isBehind() {
    return isBehind;
  }

  private void updateCompleteTime() {
    latestVersion
        .filter(
            version -> isRangeFinished() && version.getNumber() <= getRange().getEnd().getNumber())
        .ifPresent(version -> completeTimeMillis = version.getTimeMillis());
  }

  @Override
  protected long getCompleteTimeMillis() {
    updateCompleteTime();
    return isFirstReader ? completeTimeMillis : System.currentTimeMillis();
  }

  @Override
  public boolean hasReadInitialRecords() {
    return isRangeFinished() && getCompleteTimeMillis() != ReaderStatus.UNKNOWN_TIME;
  }

  @Override
  protected List<Unit> listUnits(VersionRange range) {
    if (latestVersion
        .filter(version -> version.getNumber() == range.getEnd().getNumber())
        .isPresent()) {
      nextDiscoveryNanos = System.nanoTime() + table.monitorInterval().toNanos();
    }
    List<Unit> units =
        range.hasStart() ? listChangeUnits(range) : listSnapshotUnits(range.getEnd().getNumber());
    commits.verifyVersion(range.getEnd());
    return units;
  }

  /**
   * The order of a snapshot's files depends on the checkpoints of the log, so their hashes order
   * the units.
   */
  private List<Unit> listSnapshotUnits(long version) {
    try (DeltaLog log = table.openLog()) {
      DeltaSnapshot snapshot = loadSnapshot(log, version);
      setMetadata(snapshot);
      metadataVersion = version;
      LongStream.Builder unitHashes = LongStream.builder();
      snapshot
          .getFiles()
          .forEachFile(
              file ->
                  IntStream.range(0, countUnits(file))
                      .forEach(_ -> unitHashes.add(file.getKey().asLong())));
      long[] sortedHashes = unitHashes.build().sorted().toArray();
      List<Unit> units = new ArrayList<>();
      snapshot
          .getFiles()
          .forEachFile(
              file ->
                  addUnits(
                      new FileChange(Optional.empty(), Optional.of(file)),
                      findFirstUnit(sortedHashes, file),
                      snapshot.getCodec(),
                      units));
      units.sort(Comparator.comparingInt(Unit::index));
      return units;
    }
  }

  private void setMetadata(DeltaSnapshot snapshot) {
    metadata = snapshot.getTableMetadata();
    timeColumnNames = table.zonelessTimes().listCheckedColumns(metadata, columns);
  }

  private static int findFirstUnit(long[] sortedHashes, FileAction file) {
    long hash = file.getKey().asLong();
    int index = Arrays.binarySearch(sortedHashes, hash);
    while (index > 0 && sortedHashes[index - 1] == hash) {
      index--;
    }
    int endIndex = index + countUnits(file);
    Preconditions.checkState(
        endIndex == sortedHashes.length || sortedHashes[endIndex] != hash,
        "File %s has the hash of another file",
        file.uri());
    return index;
  }

  private List<Unit> listChangeUnits(VersionRange range) {
    if (metadataVersion != range.getStart().getNumber()) {
      metadataVersion = range.getStart().getNumber();
      try (DeltaLog log = table.openLog()) {
        setMetadata(loadSnapshot(log, metadataVersion));
      }
    }
    FileChanges changes = new FileChanges(table.tableUri());
    var _ =
        commits.visitCommits(
            metadataVersion + 1,
            range.getEnd().getNumber(),
            commit -> tryApplyCommit(commit, changes));
    if (metadataVersion != range.getEnd().getNumber()) {
      throw commits.createMissingCommitError(metadataVersion + 1);
    }
    FileActionCodec codec = new FileActionCodec(table.tableUri(), metadata);
    List<Unit> units = new ArrayList<>();
    int unitIndex = 0;
    for (FileChange change : changes.listChanges()) {
      unitIndex += addUnits(change, unitIndex, codec, units);
    }
    return units;
  }

  private boolean tryApplyCommit(CommitFile commit, FileChanges changes) {
    if (!changes.tryAddCommit(commit, this::completeRemovals)) {
      return false;
    }
    checkCompaction(commit);
    metadataVersion++;
    if (commit.hasEntry(entry -> entry.hasNonNull("metaData") || entry.hasNonNull("protocol"))) {
      try (DeltaLog log = table.openLog()) {
        DeltaSnapshot next = loadSnapshot(log, metadataVersion);
        columns.forEach(column -> checkColumn(column, next.getTableMetadata()));
        setMetadata(next);
      }
    }
    return true;
  }

  /**
   * A compaction of delta-rs 1.5 removes a file without its deletion vector. The file then stays
   * beside its copy, although the commit claims to change no row.
   */
  private void checkCompaction(CommitFile commit) {
    if (commit.isWrittenByKeelson()
        || metadata.getProperty(DeltaMetadata.DELETION_VECTORS).isEmpty()) {
      return;
    }
    Set<String> movedUris = new HashSet<>();
    commit.forEachEntry(
        entry ->
            FileAction.parseEntry(table.tableUri(), entry)
                .filter(
                    action ->
                        !action.isAdd()
                            && !action.action().path("dataChange").asBoolean(true)
                            && !action.action().hasNonNull("deletionVector"))
                .ifPresent(action -> movedUris.add(action.uri())));
    if (movedUris.isEmpty()) {
      return;
    }
    try (DeltaLog log = table.openLog()) {
      loadSnapshot(log, metadataVersion)
          .getFiles()
          .forEachFile(
              file -> {
                if (file.getDeletedRowCount() > 0 && movedUris.contains(file.uri())) {
                  throw table.createDiscontinuityError(
                      "version %d has compacted %s without its deletion vector, so the table has deleted and duplicate rows until it is restored to version %d"
                          .formatted(metadataVersion + 1, file.uri(), metadataVersion));
                }
              });
    }
  }

  /** A {@code remove} action need not describe its file, but the previous version does. */
  private List<FileAction> completeRemovals(List<FileAction> actions) {
    Map<HashCode, FileAction> incompleteActions = new HashMap<>();
    actions.stream()
        .filter(
            action ->
                !action.isAdd()
                    && (action.getSize() == 0
                        || (!metadata.getPartitionColumnNames().isEmpty()
                            && action.getPartitionValues().isEmpty())))
        .forEach(action -> incompleteActions.put(action.getKey(), action));
    if (incompleteActions.isEmpty()) {
      return actions;
    }
    try (DeltaLog log = table.openLog()) {
      loadSnapshot(log, metadataVersion)
          .getFiles()
          .forEachFile(
              file ->
                  incompleteActions.computeIfPresent(
                      file.getKey(),
                      (_, _) ->
                          new FileAction(
                              file.uri(), FileChanges.removeStatistics(file).action(), false)));
    }
    return actions.stream()
        .map(action -> incompleteActions.getOrDefault(action.getKey(), action))
        .toList();
  }

  /**
   * A deletion must have the values that the row had when it was inserted. The job selects the
   * fields of a column by name, so each name must keep its stored field too.
   */
  private void checkColumn(Field column, DeltaMetadata next) {
    if (!listStoredFields(next, column).containsAll(listStoredFields(metadata, column))) {
      throw table.createDiscontinuityError(
          "version %d drops, renames or retypes column %s%s"
              .formatted(
                  metadataVersion,
                  column.name(),
                  column.type().fields().isEmpty() ? "" : " or one of its fields"));
    }
  }

  /** Returns the parts of the job's {@code column} that {@code version} has. */
  private Set<StoredField> listStoredFields(DeltaMetadata version, Field column) {
    List<Field> tableColumns = version.getColumns();
    ColumnMapping mapping = new FileActionCodec(table.tableUri(), version).getColumnMapping();
    return StoredField.selectFields(
        column, tableColumns, Lists.transform(tableColumns, mapping::renameColumn));
  }

  private DeltaSnapshot loadSnapshot(DeltaLog log, long version) {
    DeltaSnapshot snapshot =
        log.loadVersion(version).orElseThrow(() -> commits.createMissingCommitError(version));
    DeltaProtocol.checkReadable(snapshot);
    return snapshot;
  }

  /** Adds the reader's own units of {@code change}, and returns the count of all its units. */
  private int addUnits(FileChange change, int firstIndex, FileActionCodec codec, List<Unit> units) {
    int unitCount = countUnits(change.added().or(change::removed).orElseThrow());
    for (int index = 0; index < unitCount; index++) {
      if (ownsUnit(firstIndex + index)) {
        long start = index * UNIT_BYTES;
        Optional<FileSplit> removed = change.removed().map(codec::describeFile);
        Optional<FileSplit> added = change.added().map(codec::describeFile);
        added.ifPresent(
            file ->
                table
                    .zonelessTimes()
                    .checkFile(file.getUri(), file.getPartitionValuesList(), timeColumnNames));
        units.add(
            new Unit(
                firstIndex + index,
                () -> files.listSteps(removed, added, start, start + UNIT_BYTES)));
      }
    }
    return unitCount;
  }

  private static int countUnits(FileAction file) {
    return Math.toIntExact(Math.max(1, Math.ceilDiv(file.getSize(), UNIT_BYTES)));
  }

  @Override
  public void close() {}
}
