package dev.keelson.execution.stream.state;

import dev.keelson.protocol.control.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Describes the runs of a store's snapshots, one snapshot at a time. It refers to the runs before
 * the first unfinished upload, and includes the merge of the others if that is small. Updates of
 * the same keys therefore stay within the limit, however long storage stalls.
 *
 * <p>Invariant: once a snapshot names a run's URI, all later ones with that run do. Otherwise the
 * leader would delete the file. Included content has a URI of its own.
 */
final class SnapshotDescriber {
  /** Bounds the input of a merge, as a multiple of {@link InlineLimits#maxBytes}. */
  private static final int MAX_MERGE_INPUT_FACTOR = 32;

  /**
   * A readable run, and its upload.
   *
   * @param isRestored whether the restored checkpoint names its URI
   */
  record Part(SortedRun run, CompletableFuture<?> upload, boolean isRestored) {}

  /** Included content: the merge of consecutive runs that end with {@code newestRun}. */
  private record Inclusion(StateFile file, SortedRun newestRun) {}

  private final StateFiles files;
  private final Executor executor;

  /** Spares the next snapshot from merging the same runs again. */
  private volatile @Nullable Inclusion lastInclusion;

  private volatile boolean isAwaitingUpload;

  SnapshotDescriber(StateFiles files, Executor executor) {
    this.files = files;
    this.executor = executor;
  }

  /** {@code parts} are ordered oldest first. */
  CompletableFuture<List<StateFile>> describeRuns(List<Part> parts) {
    parts.forEach(part -> part.run().getFile().checkDownload());
    return CompletableFuture.allOf(
            parts.stream().map(Part::upload).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(
            null, files.inlineLimits().uploadTimeout().toNanos(), TimeUnit.NANOSECONDS)
        .thenComposeAsync(_ -> describeOrAwaitUpload(parts), executor);
  }

  private CompletableFuture<List<StateFile>> describeOrAwaitUpload(List<Part> parts) {
    int uploadedCount = (int) parts.stream().takeWhile(part -> part.upload().isDone()).count();
    for (Part part : parts) {
      var _ = part.upload().getNow(null); // Throws if the upload has failed.
    }
    Optional<List<StateFile>> descriptions = tryDescribeRuns(parts, uploadedCount);
    isAwaitingUpload = descriptions.isEmpty();
    return descriptions
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                parts
                    .get(uploadedCount)
                    .upload()
                    .thenComposeAsync(_ -> describeOrAwaitUpload(parts), executor));
  }

  /** Returns whether the current snapshot is too large to include its pending runs. */
  boolean isAwaitingUpload() {
    return isAwaitingUpload;
  }

  /** Returns nothing if the content to include exceeds the limit. */
  private Optional<List<StateFile>> tryDescribeRuns(List<Part> parts, int uploadedCount) {
    List<StateFile> descriptions = new ArrayList<>();
    long remainingBytes = files.inlineLimits().maxBytes();
    Inclusion inclusion = null;
    for (int index = 0; index < parts.size(); ) {
      if (index < uploadedCount || parts.get(index).isRestored()) {
        descriptions.add(parts.get(index++).run().describeFile());
        continue;
      }
      List<SortedRun> runs =
          parts.stream().skip(index).takeWhile(part -> !part.isRestored()).map(Part::run).toList();
      Optional<StateFile> file = includeRuns(runs, remainingBytes);
      if (file.isEmpty()) {
        return Optional.empty();
      }
      inclusion = new Inclusion(file.get(), runs.getLast());
      descriptions.add(file.get());
      remainingBytes -= file.get().getByteCount();
      index += runs.size();
    }
    lastInclusion = inclusion;
    return Optional.of(descriptions);
  }

  private Optional<StateFile> includeRuns(List<SortedRun> runs, long maxBytes) {
    if (runs.stream().anyMatch(run -> run.getByteCount() > maxBytes)) {
      return Optional.empty();
    }
    return extendLastInclusion(runs, maxBytes).or(() -> mergeRuns(runs, maxBytes));
  }

  /** The result may repeat entries of older runs that have been uploaded since. */
  private Optional<StateFile> extendLastInclusion(List<SortedRun> runs, long maxBytes) {
    Inclusion last = lastInclusion;
    int coveredCount = last == null ? 0 : runs.indexOf(last.newestRun()) + 1;
    if (last == null || coveredCount < 2) {
      return Optional.empty();
    }
    try (SortedRun copy = files.copyInlineRun(last.file(), KeyGroupRange.ofFile(last.file()))) {
      List<SortedRun> inputs = new ArrayList<>(runs.subList(coveredCount, runs.size()));
      inputs.addFirst(copy);
      Optional<StateFile> file = mergeRuns(inputs, maxBytes);
      StateFiles.deleteLocalFile(copy.getPath());
      return file;
    }
  }

  private Optional<StateFile> mergeRuns(List<SortedRun> runs, long maxBytes) {
    if (runs.size() == 1) {
      return describeIfSmall(runs.getFirst(), maxBytes);
    }
    if (runs.stream().mapToLong(SortedRun::getByteCount).sum()
        > MAX_MERGE_INPUT_FACTOR * maxBytes) {
      return Optional.empty();
    }
    // The runs mostly have the same keys. A filter and a directory that are too small only cost
    // reads.
    RunLayout layout = RunLayout.planMerge(runs, Math::max);
    try (SortedRun merged =
        files.writeRun(
            layout,
            writer -> writer.writeEntries(RunSet.mergeRuns(runs.reversed(), _ -> false)),
            _ -> {})) {
      Optional<StateFile> file = describeIfSmall(merged, maxBytes);
      StateFiles.deleteLocalFile(merged.getPath());
      return file;
    }
  }

  private Optional<StateFile> describeIfSmall(SortedRun run, long maxBytes) {
    return run.getByteCount() > maxBytes
        ? Optional.empty()
        : Optional.of(files.describeInline(run));
  }
}
