package dev.keelson.connectors.table.format;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The commits that lead to the latest version of a table. Versions increase, but need not be
 * consecutive. Thread-safe.
 */
public interface TableHistory {
  /** Returns nothing if the commit has expired or does not exist. */
  Optional<LogCommit> readCommit(long version);

  /**
   * Returns the versions of {@code lastVersion} and of its ancestors, oldest first, back to the
   * first one whose commit has expired. The list has random access.
   */
  List<Long> listVersions(long lastVersion);

  /**
   * Visits the commits from {@code firstVersion} to {@code lastVersion}, oldest first, and returns
   * the first one that {@code visitor} declines. It may end early at an expired commit.
   */
  Optional<LogCommit> visitCommits(
      long firstVersion, long lastVersion, Predicate<LogCommit> visitor);

  /** Visits each stored commit up to {@code lastVersion} in any order, also those before a gap. */
  void forEachStoredCommit(long lastVersion, Consumer<LogCommit> output);

  /**
   * Like {@link #visitCommits}, for the child of {@code version}, that commit's child, and so on.
   * It visits nothing if the table has been rolled back to before {@code version}.
   */
  default Optional<LogCommit> visitSuccessors(
      long version, long lastVersion, Predicate<LogCommit> visitor) {
    AtomicLong parentVersion = new AtomicLong(version);
    AtomicBoolean hasGap = new AtomicBoolean();
    return visitCommits(
            version + 1,
            lastVersion,
            commit -> {
              hasGap.set(commit.getParentVersion() != parentVersion.getAndSet(commit.getVersion()));
              return !hasGap.get() && visitor.test(commit);
            })
        .filter(_ -> !hasGap.get());
  }

  /**
   * Emits the successors of {@code version} up to {@code lastVersion}. Returns the version of the
   * last one, or {@code version} if there is none.
   */
  default long forEachSuccessor(long version, long lastVersion, Consumer<LogCommit> output) {
    AtomicLong reachedVersion = new AtomicLong(version);
    var _ =
        visitSuccessors(
            version,
            lastVersion,
            commit -> {
              output.accept(commit);
              reachedVersion.set(commit.getVersion());
              return true;
            });
    return reachedVersion.get();
  }
}
