package dev.keelson.connectors.file.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;

/**
 * Confirms a file that was read as {@link Repetition.Outcome#UNCONFIRMED_INPUT} once its originals
 * have stayed for the timeout of a move.
 */
record InputConfirmer(MonitoredPath directory, FilePositions positions) {
  static boolean isConfirmationDue(FilePosition position, long listingTimeMillis) {
    return position.hasUnconfirmedSinceMillis()
        && !position.hasMissingSinceMillis()
        && listingTimeMillis - position.getUnconfirmedSinceMillis()
            > Repetition.MOVE_TIMEOUT.toMillis();
  }

  /** Returns whether a file with {@code head} has gained lines beside all of its originals. */
  boolean hasOutgrownOriginals(String key, FileHead head) {
    long startMillis = positions.getPosition(key).getUnconfirmedSinceMillis();
    List<FilePosition> originals = listOriginals(key, head);
    return !originals.isEmpty()
        && originals.stream()
            .allMatch(
                original ->
                    original.getMissingSinceMillis() < startMillis
                        && original.getOffset() < head.getLength()
                        && (original.hasMissingSinceMillis()
                            || FilePositions.isUnchanged(directory, original)));
  }

  private List<FilePosition> listOriginals(String key, FileHead head) {
    return positions.findKeys(head).stream()
        .filter(otherKey -> !otherKey.equals(key))
        .map(positions::getPosition)
        .filter(original -> original.getOffset() > 0)
        .toList();
  }

  /** Returns an error if {@code file} has replaced its original instead. */
  Optional<KeelsonException> confirmInput(String key, ObjectMetadata file) {
    FilePosition original =
        directory.repeatedTextPolicy() == RepeatedTextPolicy.FAIL
            ? findReplacedOriginal(key, file).orElse(null)
            : null;
    if (original == null) {
      positions.updatePosition(
          key, positions.getPosition(key).toBuilder().clearUnconfirmedSinceMillis().build());
    }
    if (original == null || FilePositions.mayBeMoving(original)) {
      return Optional.empty();
    }
    return Optional.of(
        new KeelsonException(
            ErrorCode.INPUT_CHANGED,
            "%s was read as new input, but it repeats the text of %s, which was deleted soon afterwards. If that was a move, its rows have been counted twice and the sinks need a correction. Set the table option '%s' to 'read' for new input or to 'skip' for moves, and resume the job"
                .formatted(file.uri(), original.getName(), RepeatedTextPolicy.OPTION)));
  }

  private Optional<FilePosition> findReplacedOriginal(String key, ObjectMetadata file) {
    FilePosition position = positions.getPosition(key);
    long startMillis = position.getUnconfirmedSinceMillis();
    List<FilePosition> originals = listOriginals(key, FileHead.readHead(directory, file));
    return originals.stream()
        .filter(
            original ->
                original.getMissingSinceMillis() >= startMillis
                    && original.getUnconfirmedSinceMillis() <= startMillis
                    && (originals.size() == 1
                        || !FileNames.isSuccessor(position.getName(), original.getName())))
        .findFirst();
  }
}
