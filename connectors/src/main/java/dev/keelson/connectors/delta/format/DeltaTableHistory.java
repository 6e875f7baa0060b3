package dev.keelson.connectors.delta.format;

import com.google.common.collect.ContiguousSet;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The commit files of a Delta log, whose versions are consecutive. */
record DeltaTableHistory(String tableUri, DeltaLogFiles files) implements TableHistory {
  private static final int MAX_READ_AHEAD_COUNT = 32;

  @Override
  public Optional<LogCommit> readCommit(long version) {
    return files.store().getMetadata(files.getCommitUri(version)).map(this::openCommit);
  }

  @Override
  public List<Long> listVersions(long lastVersion) {
    return ContiguousSet.closedOpen(files.findFirstVersion(lastVersion), lastVersion + 1).asList();
  }

  @Override
  public Optional<LogCommit> visitCommits(
      long firstVersion, long lastVersion, Predicate<LogCommit> visitor) {
    long version = firstVersion;
    for (int count = 1; version <= lastVersion; count = Math.min(2 * count, MAX_READ_AHEAD_COUNT)) {
      List<Long> versions =
          LongStream.rangeClosed(version, Math.min(lastVersion, version + count - 1))
              .boxed()
              .toList();
      for (Optional<LogCommit> commit :
          ParallelRequests.mapInParallel(versions, this::readCommit)) {
        if (commit.isEmpty() || !visitor.test(commit.get())) {
          return commit;
        }
      }
      version += count;
    }
    return Optional.empty();
  }

  @Override
  public void forEachStoredCommit(long lastVersion, Consumer<LogCommit> output) {
    ChunkBuffer<ObjectMetadata> commits =
        new ChunkBuffer<>(
            MAX_READ_AHEAD_COUNT,
            chunk ->
                ParallelRequests.mapInParallel(chunk, this::readListedCommit)
                    .forEach(commit -> commit.ifPresent(output)));
    files.visitFiles(
        file -> {
          if (files.isCommit(file) && files.getVersion(file) <= lastVersion) {
            commits.accept(file);
          }
        });
    commits.flush();
  }

  /** Returns nothing if the log's cleanup has deleted the file since the listing. */
  private Optional<LogCommit> readListedCommit(ObjectMetadata file) {
    try {
      return Optional.of(openCommit(file));
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED
          || files.store().getMetadata(file.uri()).isPresent()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private LogCommit openCommit(ObjectMetadata file) {
    return new DeltaLogCommit(
        tableUri,
        files.getVersion(file),
        CommitFile.readCommit(files.store(), file),
        file.modificationTimeMillis());
  }
}
