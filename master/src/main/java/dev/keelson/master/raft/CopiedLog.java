package dev.keelson.master.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.storage.LocalFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Properties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the term of a log that an operator has copied from a backup or another master. The copy
 * may have missed elections, and workers and sinks reject every epoch below the highest that they
 * have seen. A higher term without a vote is always safe in Raft.
 */
public final class CopiedLog {
  private static final Logger logger = LoggerFactory.getLogger(CopiedLog.class);
  private static final long TERM_INCREMENT = 1_000_000;
  private static final long MIN_TERM_GAP = 16;

  private CopiedLog() {}

  /**
   * Makes {@code nodeId} the owner of {@code directory}, before Ratis opens its group there.
   *
   * @param copyListener runs first if the log is another master's and not part of a restore
   */
  static void claimDirectory(Path directory, String groupName, String nodeId, Runnable copyListener)
      throws IOException {
    Path ownerFile = directory.resolve("master-id");
    Path restoreMarkerFile = directory.resolve("restored");
    boolean isOwner = Files.exists(ownerFile) && Files.readString(ownerFile).equals(nodeId);
    Path logDirectory = directory.resolve(groupName, "current");
    if (Files.exists(restoreMarkerFile)) {
      raiseTerm(logDirectory.resolve("raft-meta"));
      Files.delete(restoreMarkerFile);
    } else if (!isOwner && Files.exists(ownerFile) && mayBeMember(logDirectory, nodeId)) {
      copyListener.run();
      raiseTerm(logDirectory.resolve("raft-meta"));
    }
    if (!isOwner) {
      replaceFile(ownerFile, nodeId);
    }
  }

  /**
   * A master outside the log's group can only join a leader, and would refuse it in a later term.
   */
  private static boolean mayBeMember(Path logDirectory, String nodeId) throws IOException {
    Path groupFile = logDirectory.resolve("raft-meta.conf");
    return Files.notExists(groupFile)
        || LogEntryProto.parseFrom(Files.readAllBytes(groupFile))
            .getConfigurationEntry()
            .getPeersList()
            .stream()
            .anyMatch(peer -> peer.getId().toStringUtf8().equals(nodeId));
  }

  private static void raiseTerm(Path metadataFile) throws IOException {
    if (Files.notExists(metadataFile)) {
      return;
    }
    Properties metadata = new Properties();
    metadata.load(new StringReader(Files.readString(metadataFile)));
    long term =
        computeRaisedTerm(
            Long.parseLong(metadata.getProperty("term", "0")), Instant.now().getEpochSecond());
    replaceFile(metadataFile, "term=" + term + "\nvotedFor=\n");
    logger.warn("The log is a copy; continuing in term {}", term);
  }

  /** The clock advances faster than terms do, so it also orders two restores of one copy. */
  static long computeRaisedTerm(long term, long nowSeconds) {
    return nowSeconds > term ? Math.max(nowSeconds, term + MIN_TERM_GAP) : term + TERM_INCREMENT;
  }

  /**
   * Returns true if the log was copied between the two epochs. In a log that was never copied, it
   * is false. Every master must compute the same result, so this rule is part of the log's format.
   */
  public static boolean mayBeRaisedTerm(long previousEpoch, long epoch) {
    return epoch >= TERM_INCREMENT && epoch - previousEpoch >= MIN_TERM_GAP;
  }

  private static void replaceFile(Path file, String content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    LocalFiles.syncDirectory(file.resolveSibling("."));
  }
}
