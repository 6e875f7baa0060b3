package dev.keelson.connectors.table.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.connectors.table.stream.FileChanges.FileChange;
import dev.keelson.connectors.table.stream.FileChanges.SignedFile;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.VersionedReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One reader of a {@link TableStream}. The first reader also looks for new commits. */
final class TableStreamReader extends VersionedReader {
  /** Several readers share the row groups of a larger file. */
  private static final long UNIT_BYTES = 16 << 20;

  private final TableStream table;
  private final List<Field> columns;
  private final boolean isFirstReader;
  private final CommitReader commits;
  private final FileChangeReader files;

  /** The last version that this reader has listed. */
  private @Nullable ListedVersion listedVersion;

  /** The last version that this reader has found to be the latest. */
  private Optional<SourceVersion> latestVersion = Optional.empty();

  private boolean isBehind;
  private long nextDiscoveryNanos = System.nanoTime();
  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;

  private record ListedVersion(
      long number, TableMetadata metadata, Consumer<FileSplit> fileCheck) {}

  TableStreamReader(
      TableStream table,
      List<Field> columns,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions) {
    super(readerIndex, readerCount, positions);
    this.table = table;
    this.columns = columns;
    isFirstReader = readerIndex == 0;

    commits = new CommitReader(table, table.format().getHistory());
    files =
        new FileChangeReader(
            new TableFileReader(table.format(), columns), table.context()::createMemoryReservation);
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
    try (TableLog log = table.openLog()) {
      TableSnapshot snapshot = loadSnapshot(log, version);
      setListedVersion(snapshot);
      LongStream.Builder unitHashes = LongStream.builder();
      snapshot.forEachFile(
          file ->
              IntStream.range(0, countUnits(file))
                  .forEach(_ -> unitHashes.add(file.getKey().asLong())));
      long[] sortedHashes = unitHashes.build().sorted().toArray();
      List<Unit> units = new ArrayList<>();
      snapshot.forEachFile(
          file ->
              addUnits(
                  new FileChange(Optional.empty(), Optional.of(file)),
                  findFirstUnit(sortedHashes, file),
                  units));
      units.sort(Comparator.comparingInt(Unit::index));
      return units;
    }
  }

  private void setListedVersion(TableSnapshot snapshot) {
    TableMetadata metadata = snapshot.getMetadata();
    listedVersion =
        new ListedVersion(
            snapshot.getVersion(),
            metadata,
            table.format().getPartitionValueCheck().createFileCheck(metadata, columns));
  }

  private ListedVersion getListedVersion() {
    return requireNonNull(listedVersion);
  }

  private static int findFirstUnit(long[] sortedHashes, TableFile file) {
    long hash = file.getKey().asLong();
    int index = Arrays.binarySearch(sortedHashes, hash);
    while (index > 0 && sortedHashes[index - 1] == hash) {
      index--;
    }
    int endIndex = index + countUnits(file);
    Preconditions.checkState(
        endIndex == sortedHashes.length || sortedHashes[endIndex] != hash,
        "File %s has the hash of another file",
        file.getUri());
    return index;
  }

  private List<Unit> listChangeUnits(VersionRange range) {
    long startVersion = range.getStart().getNumber();
    if (listedVersion == null || listedVersion.number != startVersion) {
      try (TableLog log = table.openLog()) {
        setListedVersion(loadSnapshot(log, startVersion));
      }
    }
    FileChanges changes = new FileChanges();
    var _ =
        commits
            .history()
            .visitSuccessors(
                startVersion,
                range.getEnd().getNumber(),
                commit -> tryApplyCommit(commit, changes));
    if (getListedVersion().number != range.getEnd().getNumber()) {
      throw commits.createMissingCommitError(getListedVersion().number + 1);
    }
    List<Unit> units = new ArrayList<>();
    int unitIndex = 0;
    for (FileChange change : changes.listChanges()) {
      unitIndex += addUnits(change, unitIndex, units);
    }
    return units;
  }

  private boolean tryApplyCommit(LogCommit commit, FileChanges changes) {
    if (!changes.tryAddCommit(commit, this::completeRemovals)) {
      return false;
    }
    ListedVersion parent = getListedVersion();
    CommitSummary summary = commit.summarize();
    if (!summary.isWrittenByKeelson() && parent.metadata.mayHaveDeletedRows()) {
      checkCompaction(commit);
    }
    if (summary.changesMetadata()) {
      try (TableLog log = table.openLog()) {
        TableSnapshot next = loadSnapshot(log, commit.getVersion());
        columns.forEach(column -> checkColumn(column, next));
        setListedVersion(next);
      }
    } else {
      listedVersion = new ListedVersion(commit.getVersion(), parent.metadata, parent.fileCheck);
    }
    return true;
  }

  /**
   * A compaction of delta-rs 1.5 removes a file without its deletion vector. The file then stays
   * beside its copy, although the commit claims to change no row.
   */
  private void checkCompaction(LogCommit commit) {
    Set<String> movedUris = new HashSet<>();
    commit.forEachEntry(
        entry -> {
          if (!entry.isAdd() && !entry.changesData() && entry.findDeletionVector().isEmpty()) {
            movedUris.add(entry.getUri());
          }
        });
    if (movedUris.isEmpty()) {
      return;
    }
    try (TableLog log = table.openLog()) {
      loadSnapshot(log, commit.getParentVersion())
          .forEachFile(
              file -> {
                if (file.getDeletedRowCount() > 0 && movedUris.contains(file.getUri())) {
                  throw table.createDiscontinuityError(
                      "version %d has compacted %s without its deletion vector, so the table has deleted and duplicate rows until it is restored to version %d"
                          .formatted(
                              commit.getVersion(), file.getUri(), commit.getParentVersion()));
                }
              });
    }
  }

  /** A tombstone need not describe its file, but the previous version does. */
  private List<SignedFile> completeRemovals(List<SignedFile> changes) {
    ListedVersion parent = getListedVersion();
    boolean isPartitioned = !parent.metadata.getSchema().partitionColumnNames().isEmpty();
    Map<HashCode, TableFile> incompleteFiles = new HashMap<>();
    changes.stream()
        .filter(change -> !change.isAdd())
        .map(SignedFile::file)
        .filter(
            file -> file.getSize() == 0 || (isPartitioned && file.getPartitionValues().isEmpty()))
        .forEach(file -> incompleteFiles.put(file.getKey(), file));
    if (incompleteFiles.isEmpty()) {
      return changes;
    }
    try (TableLog log = table.openLog()) {
      loadSnapshot(log, parent.number)
          .forEachFile(
              file ->
                  incompleteFiles.computeIfPresent(
                      file.getKey(), (_, _) -> file.withoutStatistics()));
    }
    return changes.stream()
        .map(
            change ->
                incompleteFiles.get(change.file().getKey()) instanceof TableFile file
                    ? new SignedFile(file, false)
                    : change)
        .toList();
  }

  /**
   * A deletion must have the values that the row had when it was inserted. The job selects the
   * fields of a column by name, so each name must keep its id too.
   */
  private void checkColumn(Field column, TableSnapshot next) {
    if (!FieldIdentity.selectFields(column, next.getSchema())
        .containsAll(FieldIdentity.selectFields(column, getListedVersion().metadata.getSchema()))) {
      throw table.createDiscontinuityError(
          "version %d drops, renames or retypes column %s%s"
              .formatted(
                  next.getVersion(),
                  column.name(),
                  column.type().fields().isEmpty() ? "" : " or one of its fields"));
    }
  }

  private TableSnapshot loadSnapshot(TableLog log, long version) {
    TableSnapshot snapshot =
        log.loadVersion(version).orElseThrow(() -> commits.createMissingCommitError(version));
    snapshot.checkReadable();
    return snapshot;
  }

  /** Adds the reader's own units of {@code change}, and returns the count of all its units. */
  private int addUnits(FileChange change, int firstIndex, List<Unit> units) {
    FileCodec codec = getListedVersion().metadata.getCodec();
    int unitCount = countUnits(change.added().or(change::removed).orElseThrow());
    for (int index = 0; index < unitCount; index++) {
      if (ownsUnit(firstIndex + index)) {
        long start = index * UNIT_BYTES;
        Optional<FileSplit> removed = change.removed().map(codec::describeFile);
        Optional<FileSplit> added = change.added().map(codec::describeFile);
        added.ifPresent(getListedVersion().fileCheck);
        units.add(
            new Unit(
                firstIndex + index,
                () -> files.listSteps(removed, added, start, start + UNIT_BYTES)));
      }
    }
    return unitCount;
  }

  private static int countUnits(TableFile file) {
    return Math.toIntExact(Math.max(1, Math.ceilDiv(file.getSize(), UNIT_BYTES)));
  }

  @Override
  public void close() {}
}
