package dev.keelson.execution.stream.state;

import dev.keelson.protocol.control.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Describes the runs of one snapshot. It refers to the uploaded ones, and includes the others if
 * they are small. Consecutive included runs are merged, so repeated updates of the same keys stay
 * within the limit however long storage stalls.
 *
 * <p>Invariant: a snapshot names a run's URI only after the upload, and included content has a URI
 * of its own. Otherwise the leader would delete a run that one snapshot names and the next
 * includes.
 */
final class RunSnapshot {
  /** Bounds the input of the merges, as a multiple of {@link InlineLimits#maxBytes}. */
  private static final int MAX_MERGE_INPUT_FACTOR = 32;

  /** A readable run, and its upload. */
  record Part(SortedRun run, CompletableFuture<?> upload) {}

  private final List<Part> parts;
  private final StateFiles files;
  private final KeyGroupRange keyGroups;
  private final Executor executor;

  /** {@code parts} are ordered oldest first. */
  RunSnapshot(List<Part> parts, StateFiles files, KeyGroupRange keyGroups, Executor executor) {
    this.parts = parts;
    this.files = files;
    this.keyGroups = keyGroups;
    this.executor = executor;
  }

  CompletableFuture<List<StateFile>> describeRuns() {
    parts.forEach(part -> part.run().checkDownload());
    return CompletableFuture.allOf(
            parts.stream().map(Part::upload).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(
            null, files.inlineLimits().uploadTimeout().toNanos(), TimeUnit.NANOSECONDS)
        .thenComposeAsync(_ -> describeOrAwaitUpload(), executor);
  }

  private CompletableFuture<List<StateFile>> describeOrAwaitUpload() {
    List<Part> pending = parts.stream().filter(part -> !part.upload().isDone()).toList();
    long maxBytes = files.inlineLimits().maxBytes();
    if (pending.stream().allMatch(part -> part.run().getByteCount() <= maxBytes)
        && pending.stream().mapToLong(part -> part.run().getByteCount()).sum()
            <= MAX_MERGE_INPUT_FACTOR * maxBytes) {
      List<StateFile> descriptions = describeIncluding(pending);
      if (descriptions.stream().mapToLong(file -> file.getContent().size()).sum() <= maxBytes) {
        return CompletableFuture.completedFuture(descriptions);
      }
    }
    return CompletableFuture.anyOf(
            pending.stream().map(Part::upload).toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(_ -> describeOrAwaitUpload(), executor);
  }

  private List<StateFile> describeIncluding(List<Part> pending) {
    List<StateFile> descriptions = new ArrayList<>();
    List<SortedRun> included = new ArrayList<>();
    for (Part part : parts) {
      if (pending.contains(part)) {
        included.addFirst(part.run());
      } else {
        var _ = part.upload().join(); // Throws if the upload has failed.
        addIncludedRuns(included, descriptions);
        descriptions.add(part.run().describeFile());
      }
    }
    addIncludedRuns(included, descriptions);
    return descriptions;
  }

  private void addIncludedRuns(List<SortedRun> newestFirst, List<StateFile> descriptions) {
    if (newestFirst.size() == 1) {
      descriptions.add(files.describeInline(newestFirst.getFirst()));
    } else if (!newestFirst.isEmpty()) {
      // The runs mostly have the same keys. A filter and a directory that are too small only cost
      // reads.
      RunLayout layout = RunLayout.planMerge(keyGroups, newestFirst, Math::max);
      try (SortedRun merged =
          files.writeRun(layout, RunSet.mergeRuns(newestFirst, _ -> false), () -> {})) {
        descriptions.add(files.describeInline(merged));
        StateFiles.deleteLocalFile(merged.getPath());
      }
    }
    newestFirst.clear();
  }
}
