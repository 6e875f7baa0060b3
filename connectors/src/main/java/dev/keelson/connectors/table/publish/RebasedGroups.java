package dev.keelson.connectors.table.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.ReadSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * The groups of OPTIMIZE or VACUUM from whose inputs other writers have removed rows since the job
 * read them. Their outputs can still be committed, with those rows in deletion vectors.
 */
final class RebasedGroups implements AutoCloseable {
  private static final int PARALLEL_GROUP_COUNT = 64;

  /** Covers a parsed pending write and the live entry of its file. */
  private static final int FILE_OVERHEAD_BYTES = 3000;

  private final TableTarget target;
  private final TableLog log;
  private final MemoryReservation memory;
  private final Map<String, TableFile> liveInputsByUri = new HashMap<>();
  private final List<RebasedGroup> groups = new ArrayList<>();
  private long retainedBytes;

  /**
   * @param hasNewFile whether a commit adds a file with a deletion vector that the table did not
   *     have
   * @param addedRowCount by how much it raises the count of rows in the table's deletion vectors
   */
  private record VectorChange(boolean hasNewFile, long addedRowCount) {}

  private record RebasedGroup(CopiedRows copy, RoaringBitmap removedRows) {}

  RebasedGroups(TableTarget target, TableLog log) {
    this.target = target;
    this.log = log;
    memory = target.context().createMemoryReservation();
  }

  /**
   * Rebases all groups of {@code writes} on the log's snapshot, or none. After a success, the files
   * that the commit keeps hold no row that was deleted before the job began.
   */
  boolean tryRebase(Iterable<StagedFile> writes) {
    boolean isRebased = false;
    try {
      isRebased =
          log.getSnapshot().allowsNewDeletionVectors()
              && matchLaterCommits(this::allowsRebase)
              && tryAddGroups(writes);
    } catch (KeelsonException e) {
      // Another engine's VACUUM may have deleted an input in order to erase its rows.
      if (e.getErrorCode() != ErrorCode.PATH_NOT_FOUND) {
        throw e;
      }
    }
    if (!isRebased) {
      liveInputsByUri.clear();
      groups.clear();
    }
    return isRebased;
  }

  boolean isInput(TableFile file) {
    return liveInputsByUri.containsKey(file.getUri());
  }

  /** Writes the deletion vectors of the outputs, and emits the outputs. */
  void addOutputs(String vectorDirectoryUri, Consumer<TableFile> output) {
    try (DeletionVectorWriter vectors = target.format().createVectorWriter(vectorDirectoryUri)) {
      for (RebasedGroup group : groups) {
        group.copy.createAddedFiles(log.getSnapshot(), group.removedRows, vectors).forEach(output);
      }
      var _ = vectors.completeFiles();
    }
  }

  @Override
  public void close() {
    memory.close();
  }

  /**
   * For a job without skipped groups, returns whether a later commit may have added a file that
   * hides rows which were deleted before the job began, as a compaction does for an input that a
   * DELETE has removed whole.
   */
  boolean mayHaveRevivedDeletedRows() {
    return !matchLaterCommits(
        commit -> {
          VectorChange vectors = readVectorChange(commit);
          // Such a compaction only moves the rows that were deleted since.
          return !vectors.hasNewFile
              || (vectors.addedRowCount <= 0 && !commit.summarize().changesData());
        });
  }

  private boolean matchLaterCommits(Predicate<LogCommit> condition) {
    long latestVersion = log.getSnapshot().getVersion();
    long readVersion =
        target.readSet().getScansList().stream()
            .mapToLong(ReadSet.Scan::getTableVersion)
            .findFirst()
            .orElse(latestVersion);
    AtomicBoolean allMatch = new AtomicBoolean(true);
    return target
                .format()
                .getHistory()
                .forEachSuccessor(
                    readVersion,
                    latestVersion,
                    commit -> allMatch.set(allMatch.get() && condition.test(commit)))
            >= latestVersion
        && allMatch.get();
  }

  /**
   * The outputs would bring back rows that another VACUUM has erased. A file that enters the table
   * with a deletion vector, by a compaction or a RESTORE, may hold rows that this job must erase.
   */
  private boolean allowsRebase(LogCommit commit) {
    return !readVectorChange(commit).hasNewFile
        && !commit.summarize().getOperationName().startsWith(RewriteChange.VACUUM_OPERATION);
  }

  private VectorChange readVectorChange(LogCommit commit) {
    Set<String> urisWithVector = new HashSet<>();
    Set<String> removedUris = new HashSet<>();
    LongSummaryStatistics rowCounts = new LongSummaryStatistics();
    commit.forEachEntry(
        file -> {
          rowCounts.accept(file.isAdd() ? file.getDeletedRowCount() : -file.getDeletedRowCount());
          if (!file.isAdd()) {
            removedUris.add(file.getUri());
          } else if (file.getDeletedRowCount() > 0) {
            urisWithVector.add(file.getUri());
          }
        });
    return new VectorChange(!removedUris.containsAll(urisWithVector), rowCounts.getSum());
  }

  private boolean tryAddGroups(Iterable<StagedFile> writes) {
    Map<String, List<StagedFile>> writesByGroup = new LinkedHashMap<>();
    Set<String> inputUris = new HashSet<>();
    for (StagedFile write : writes) {
      writesByGroup.computeIfAbsent(write.getRewriteGroup(), _ -> new ArrayList<>()).add(write);
      if (!tryReserve(FILE_OVERHEAD_BYTES + 3L * write.getSerializedSize())
          || (write.getUri().isEmpty() && !inputUris.add(write.getRemovedUri()))) {
        return false;
      }
    }
    List<TableFile> liveInputs = new ArrayList<>();
    log.getSnapshot()
        .forEachFile(
            file -> {
              if (inputUris.contains(file.getUri())) {
                liveInputs.add(file);
                liveInputsByUri.put(file.getUri(), file);
              }
            });
    // A log can name a file by several paths.
    return liveInputs.size() == liveInputsByUri.size()
        && Lists.partition(
                writesByGroup.values().stream()
                    .map(RebasedGroups::parseGroup)
                    .filter(this::hasLiveInput)
                    .toList(),
                PARALLEL_GROUP_COUNT)
            .stream()
            .allMatch(this::tryAddChunk);
  }

  private boolean hasLiveInput(CopiedRows copy) {
    return copy.inputs().stream().anyMatch(input -> liveInputsByUri.containsKey(input.getUri()));
  }

  private boolean tryAddChunk(List<CopiedRows> chunk) {
    for (Optional<RebasedGroup> group : ParallelRequests.mapInParallel(chunk, this::rebaseGroup)) {
      if (group.isEmpty() || !tryReserve(group.get().removedRows.getLongSizeInBytes())) {
        return false;
      }
      groups.add(group.get());
    }
    return true;
  }

  private Optional<RebasedGroup> rebaseGroup(CopiedRows copy) {
    return copy.findRemovedRows(
            new TableFileReader(target.format(), List.of()),
            index ->
                Optional.ofNullable(liveInputsByUri.get(copy.inputs().get(index).getUri()))
                    .map(log.getSnapshot().getCodec()::describeFile))
        .map(removedRows -> new RebasedGroup(copy, removedRows));
  }

  private boolean tryReserve(long byteCount) {
    retainedBytes += byteCount;
    return memory.tryResize(retainedBytes);
  }

  private static CopiedRows parseGroup(List<StagedFile> writes) {
    writes.sort(Comparator.comparingInt(StagedFile::getRewriteIndex));
    Map<Boolean, List<StagedFile>> writesByIsRemoval =
        writes.stream().collect(Collectors.partitioningBy(write -> write.getUri().isEmpty()));
    return new CopiedRows(
        requireNonNull(writesByIsRemoval.get(true)).stream()
            .map(RebasedGroups::describeInput)
            .toList(),
        requireNonNull(writesByIsRemoval.get(false)));
  }

  private static FileSplit describeInput(StagedFile removal) {
    FileSplit.Builder input =
        FileSplit.newBuilder().setUri(removal.getRemovedUri()).setLength(removal.getLength());
    return (removal.hasRemovedVector()
            ? input.setDeletionVector(removal.getRemovedVector())
            : input)
        .build();
  }
}
