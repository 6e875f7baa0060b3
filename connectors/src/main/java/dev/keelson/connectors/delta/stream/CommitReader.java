package dev.keelson.connectors.delta.stream;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.plan.SourceVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Reads the commits that follow a version of a stream's table. Thread-safe; blocks. */
record CommitReader(DeltaStream table, DeltaLogFiles files) {
  private static final int MAX_READ_AHEAD_COUNT = 32;

  // These bound the memory of a range, and the time for which its discovery delays a barrier.
  private static final int MAX_COMMIT_COUNT = 1024;
  private static final int MAX_ACTION_COUNT = 50_000;

  /** The end of a range, and whether that was the latest version at its time. */
  record Discovery(SourceVersion version, boolean isLatest) {}

  /** Returns the last version up to which the changes after {@code start} form one range. */
  Discovery discoverRange(SourceVersion start) {
    long nowMillis = System.currentTimeMillis();
    FileChanges changes = new FileChanges(table.tableUri());
    SourceVersion.Builder end = start.toBuilder();
    Optional<CommitFile> nextCommit =
        visitCommits(
            start.getNumber() + 1,
            Long.MAX_VALUE,
            commit -> {
              boolean isIncluded =
                  end.getNumber() - start.getNumber() < MAX_COMMIT_COUNT
                      && changes.getActionCount() < MAX_ACTION_COUNT
                      && changes.tryAddCommit(commit, UnaryOperator.identity());
              if (isIncluded) {
                end.setNumber(end.getNumber() + 1).setDigest(commit.computeDigest());
              }
              return isIncluded;
            });
    // After the reads, so that they cannot have been of another table at the same path.
    verifyVersion(start);
    end.setTimeMillis(
        nextCommit
            .map(
                commit ->
                    Math.min(
                        nowMillis,
                        commit.readInformation().path("timestamp").asLong(start.getTimeMillis())))
            .orElse(nowMillis));
    return new Discovery(end.build(), nextCommit.isEmpty());
  }

  /** Throws unless the log still has the commit of {@code version}. */
  void verifyVersion(SourceVersion version) {
    Optional<CommitFile> commit = files.readCommit(version.getNumber());
    if (!commit.map(CommitFile::computeDigest).orElse("").equals(version.getDigest())) {
      throw commit.isEmpty()
          ? createMissingCommitError(version.getNumber())
          : table.createDiscontinuityError(
              "it now has another version %d, so it was created again"
                  .formatted(version.getNumber()));
    }
  }

  KeelsonException createMissingCommitError(long version) {
    return table.createDiscontinuityError("its log no longer has version " + version);
  }

  /**
   * Visits the existing commits from {@code firstVersion} to {@code lastVersion}, and returns the
   * first one that {@code visitor} declines.
   */
  Optional<CommitFile> visitCommits(
      long firstVersion, long lastVersion, Predicate<CommitFile> visitor) {
    long version = firstVersion;
    for (int count = 1; version <= lastVersion; count = Math.min(2 * count, MAX_READ_AHEAD_COUNT)) {
      List<Long> versions =
          LongStream.rangeClosed(version, Math.min(lastVersion, version + count - 1))
              .boxed()
              .toList();
      for (Optional<CommitFile> commit :
          ParallelRequests.mapInParallel(versions, files::readCommit)) {
        if (commit.isEmpty() || !visitor.test(commit.get())) {
          return commit;
        }
      }
      version += count;
    }
    return Optional.empty();
  }
}
