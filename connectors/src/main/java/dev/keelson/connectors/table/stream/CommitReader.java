package dev.keelson.connectors.table.stream;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.protocol.plan.SourceVersion;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Reads the commits that follow a version of a stream's table. Thread-safe; blocks. */
record CommitReader(TableStream table, TableHistory history) {

  // These bound the memory of a range, and the time for which its discovery delays a barrier.
  private static final int MAX_COMMIT_COUNT = 1024;
  private static final int MAX_ENTRY_COUNT = 50_000;

  /** The end of a range, and whether that was the latest version at its time. */
  record Discovery(SourceVersion version, boolean isLatest) {}

  /** Returns the last version up to which the changes after {@code start} form one range. */
  Discovery discoverRange(SourceVersion start) {
    long nowMillis = System.currentTimeMillis();
    FileChanges changes = new FileChanges();
    AtomicInteger commitCount = new AtomicInteger();
    SourceVersion.Builder end = start.toBuilder();
    Optional<LogCommit> nextCommit =
        history.visitSuccessors(
            start.getNumber(),
            Long.MAX_VALUE,
            commit -> {
              boolean isIncluded =
                  commitCount.getAndIncrement() < MAX_COMMIT_COUNT
                      && changes.getEntryCount() < MAX_ENTRY_COUNT
                      && changes.tryAddCommit(commit, UnaryOperator.identity());
              if (isIncluded) {
                end.setNumber(commit.getVersion()).setDigest(commit.computeDigest());
              }
              return isIncluded;
            });
    // After the reads, so that they cannot have been of another table at the same path.
    verifyVersion(start);
    end.setByteCount(changes.computeByteCount());
    end.setTimeMillis(
        nextCommit
            .map(
                commit ->
                    Math.min(
                        nowMillis,
                        commit.summarize().writerTimeMillis().orElse(start.getTimeMillis())))
            .orElse(nowMillis));
    return new Discovery(end.build(), nextCommit.isEmpty());
  }

  /** Throws unless the log still has the commit of {@code version}. */
  void verifyVersion(SourceVersion version) {
    Optional<LogCommit> commit = history.readCommit(version.getNumber());
    if (!commit.map(LogCommit::computeDigest).orElse("").equals(version.getDigest())) {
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
}
