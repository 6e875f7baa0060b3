package dev.keelson.connectors.table.stream;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The net change of consecutive commits, as signed logical files. The entries of a compaction do
 * not count, because they move rows without changing them.
 *
 * <p>Invariant: every row that the change deletes was in the table before its first commit. The
 * readers may therefore emit its parts in any order.
 */
final class FileChanges {
  private static final long MIN_BYTES_PER_ROW = 4;

  /**
   * The rows of {@code added} minus those of {@code removed}. If both are present, they have one
   * path and differ in their deletion vectors.
   */
  record FileChange(Optional<TableFile> removed, Optional<TableFile> added) {}

  record SignedFile(TableFile file, boolean isAdd) {}

  private final ListMultimap<HashCode, SignedFile> entriesByKey = LinkedListMultimap.create();

  /** The outputs of compactions that may hold rows which this change inserts. */
  private final Set<String> compactedUris = new HashSet<>();

  private boolean hasInsertions;

  int getEntryCount() {
    return entriesByKey.size();
  }

  /**
   * Adds the next commit, or returns false and changes nothing if that would break the invariant.
   * The first commit never does.
   *
   * @param completer gives each removed file its size and its partition values
   */
  boolean tryAddCommit(LogCommit commit, UnaryOperator<List<SignedFile>> completer) {
    List<SignedFile> changes = new ArrayList<>();
    List<String> movedUris = new ArrayList<>();
    commit.forEachEntry(
        entry -> {
          if (entry.changesData()) {
            changes.add(new SignedFile(entry.withoutStatistics(), entry.isAdd()));
          } else if (entry.isAdd()) {
            movedUris.add(entry.getUri());
          }
        });
    if (changes.stream()
        .anyMatch(change -> !change.isAdd && compactedUris.contains(change.file.getUri()))) {
      return false;
    }
    for (SignedFile change : completer.apply(changes)) {
      List<SignedFile> earlier = entriesByKey.get(change.file.getKey());
      if (!earlier.isEmpty() && earlier.getLast().isAdd != change.isAdd) {
        earlier.removeLast();
      } else {
        earlier.add(change);
      }
      hasInsertions |= change.isAdd;
    }
    if (hasInsertions) {
      compactedUris.addAll(movedUris);
    }
    return true;
  }

  /** Returns the size of the files that are inserted or deleted whole. */
  long computeByteCount() {
    return listChanges().stream()
        .filter(change -> change.added().isEmpty() || change.removed().isEmpty())
        .mapToLong(change -> estimateByteCount(change.added().or(change::removed).orElseThrow()))
        .sum();
  }

  /**
   * Returns the size of {@code file}, or more if its rows compress so well that it understates the
   * work.
   */
  static long estimateByteCount(TableFile file) {
    return Math.max(file.getSize(), MIN_BYTES_PER_ROW * file.findRowCount().orElse(0));
  }

  /** Returns the changes in an order that depends only on the commits. */
  List<FileChange> listChanges() {
    List<FileChange> changes = new ArrayList<>();
    for (Collection<SignedFile> entries :
        Multimaps.index(entriesByKey.values(), entry -> entry.file.getUri()).asMap().values()) {
      Iterator<TableFile> removals =
          entries.stream().filter(entry -> !entry.isAdd).map(SignedFile::file).iterator();
      entries.stream()
          .filter(SignedFile::isAdd)
          .map(SignedFile::file)
          .forEach(
              addition ->
                  changes.add(
                      new FileChange(
                          removals.hasNext() ? Optional.of(removals.next()) : Optional.empty(),
                          Optional.of(addition))));
      removals.forEachRemaining(
          removal -> changes.add(new FileChange(Optional.of(removal), Optional.empty())));
    }
    return changes;
  }
}
