package dev.keelson.connectors.table.command;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.HashCode;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.table.metadata.ReferencedFiles;
import dev.keelson.protocol.connector.VacuumCandidates;
import dev.keelson.spi.write.TaskServices;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the expired files of a table that no tombstone names: change files, files whose tombstones
 * a checkpoint has dropped, and files that were never committed. It reads the whole log and lists
 * the table, which takes too long for a committer.
 */
final class VacuumCandidateFinder implements AutoCloseable {
  /** A writer may commit a file that it staged less than this long ago, whatever the retention. */
  private static final Duration MIN_UNCOMMITTED_AGE = Duration.ofDays(7);

  private final TableTarget target;
  private final TaskServices task;
  private final TableLog log;

  /**
   * For each file that the log names, when a version last needed it, in minutes since the Unix
   * epoch.
   */
  private final FingerprintMap removalMinutesByUri;

  /** The files that are no candidates, under any spelling of their paths. */
  private final ReferencedFiles excludedFiles;

  VacuumCandidateFinder(TableTarget target, TaskServices task) {
    this.target = target;
    this.task = task;
    log = target.format().openLog(task.reservations());
    removalMinutesByUri = new FingerprintMap(task.reservations().get(), 0);
    excludedFiles = new ReferencedFiles(task.reservations().get());
  }

  void findCandidates(Consumer<VacuumCandidates> output) {
    long startMillis = System.currentTimeMillis();
    TableSnapshot snapshot = log.refreshSnapshot();
    if (!snapshot.exists()) {
      return;
    }
    snapshot.checkWritable();
    long cutoffMillis = target.computeVacuumCutoffMillis(snapshot, startMillis);
    if (cutoffMillis == Long.MAX_VALUE) {
      // The erasure follows the job's commit, when the job can no longer fail.
      target.getStore().checkErasure(target.getTableUri());
    }
    // The committer handles the files that have a tombstone.
    snapshot.forEachEntry(
        action -> {
          excludedFiles.addFiles(action);
          task.progressReporter().run();
        });
    target
        .format()
        .getHistory()
        .forEachStoredCommit(snapshot.getVersion(), commit -> addCommit(commit, cutoffMillis));

    long unnamedCutoffMillis = Math.min(cutoffMillis, startMillis - MIN_UNCOMMITTED_AGE.toMillis());
    // If such a file was ever committed, its tombstone has expired.
    long unnamedRemovalMillis =
        startMillis - target.format().resolveRetention(snapshot).tombstoneRetention().toMillis();
    Predicate<String> isTableFile = target.format().createTableFileFilter(snapshot);
    ChunkBuffer<Map.Entry<String, Long>> candidates =
        new ChunkBuffer<>(
            ObjectStore.DELETION_CHUNK_SIZE,
            chunk ->
                output.accept(
                    VacuumCandidates.newBuilder()
                        .putAllRemovalMillis(ImmutableMap.copyOf(chunk))
                        .build()));
    target
        .getStore()
        .visitObjects(
            target.getTableUri(),
            file -> {
              task.progressReporter().run();
              int minutes = removalMinutesByUri.getValue(FingerprintMap.hashText(file.uri()));
              if (minutes != FingerprintMap.ABSENT) {
                if (!excludedFiles.containsUri(file.uri())) {
                  candidates.accept(Map.entry(file.uri(), Duration.ofMinutes(minutes).toMillis()));
                }
              } else if (file.modificationTimeMillis() <= unnamedCutoffMillis
                  && !excludedFiles.containsName(file.uri())
                  && isTableFile.test(file.uri())) {
                candidates.accept(Map.entry(file.uri(), unnamedRemovalMillis));
              }
            });
    candidates.flush();
  }

  @Override
  public void close() {
    excludedFiles.close();
    removalMinutesByUri.close();
    log.close();
  }

  private void addCommit(LogCommit commit, long cutoffMillis) {
    commit.forEachEntry(
        entry -> {
          task.progressReporter().run();
          if (!entry.isAdd()) {
            addRemoval(entry, entry.getDeletionMillis(), cutoffMillis);
          }
        });
    Supplier<Long> commitMillis = Suppliers.memoize(() -> commit.summarize().timeMillis());
    commit.forEachChangeFile(
        file -> {
          task.progressReporter().run();
          addRemoval(file, commitMillis.get(), cutoffMillis);
        });
  }

  private void addRemoval(TableFile action, long removalMillis, long cutoffMillis) {
    if (removalMillis > cutoffMillis) {
      excludedFiles.addFiles(action);
      return;
    }
    int minutes =
        Math.clamp(
            Math.ceilDiv(removalMillis, Duration.ofMinutes(1).toMillis()),
            0,
            Integer.MAX_VALUE - 1);
    for (String uri : action.listUris()) {
      HashCode key = FingerprintMap.hashText(uri);
      removalMinutesByUri.putValue(key, Math.max(minutes, removalMinutesByUri.getValue(key)));
    }
  }
}
