package dev.keelson.connectors.delta.stream;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.FileAction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The net change of consecutive commits, as signed logical files. The actions of a compaction do
 * not count, because they move rows without changing them.
 *
 * <p>Invariant: every row that the change deletes was in the table before its first commit. The
 * readers may therefore emit its parts in any order.
 */
final class FileChanges {
  /**
   * The rows of {@code added} minus those of {@code removed}. If both are present, they have one
   * path and differ in their deletion vectors.
   */
  record FileChange(Optional<FileAction> removed, Optional<FileAction> added) {}

  private final String tableUri;
  private final ListMultimap<HashCode, FileAction> actionsByKey = LinkedListMultimap.create();

  /** The outputs of compactions that may hold rows which this change inserts. */
  private final Set<String> compactedUris = new HashSet<>();

  private boolean hasInsertions;

  FileChanges(String tableUri) {
    this.tableUri = tableUri;
  }

  int getActionCount() {
    return actionsByKey.size();
  }

  /**
   * Adds the next commit, or returns false and changes nothing if that would break the invariant.
   * The first commit never does.
   *
   * @param completer gives each {@code remove} action the size and the partition values of its file
   */
  boolean tryAddCommit(CommitFile commit, UnaryOperator<List<FileAction>> completer) {
    List<FileAction> changes = new ArrayList<>();
    List<String> movedUris = new ArrayList<>();
    commit.forEachEntry(
        entry ->
            FileAction.parseEntry(tableUri, entry)
                .ifPresent(
                    action -> {
                      if (action.action().path("dataChange").asBoolean(true)) {
                        changes.add(removeStatistics(action));
                      } else if (action.isAdd()) {
                        movedUris.add(action.uri());
                      }
                    }));
    if (changes.stream()
        .anyMatch(action -> !action.isAdd() && compactedUris.contains(action.uri()))) {
      return false;
    }
    for (FileAction action : completer.apply(changes)) {
      List<FileAction> earlier = actionsByKey.get(action.getKey());
      if (!earlier.isEmpty() && earlier.getLast().isAdd() != action.isAdd()) {
        earlier.removeLast();
      } else {
        earlier.add(action);
      }
      hasInsertions |= action.isAdd();
    }
    if (hasInsertions) {
      compactedUris.addAll(movedUris);
    }
    return true;
  }

  static FileAction removeStatistics(FileAction file) {
    return new FileAction(
        file.uri(),
        file.action()
            .<ObjectNode>deepCopy()
            .retain("path", "size", "partitionValues", "deletionVector"),
        file.isAdd());
  }

  /** Returns the changes in an order that depends only on the commits. */
  List<FileChange> listChanges() {
    List<FileChange> changes = new ArrayList<>();
    for (Collection<FileAction> actions :
        Multimaps.index(actionsByKey.values(), FileAction::uri).asMap().values()) {
      Iterator<FileAction> removals = actions.stream().filter(action -> !action.isAdd()).iterator();
      actions.stream()
          .filter(FileAction::isAdd)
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
