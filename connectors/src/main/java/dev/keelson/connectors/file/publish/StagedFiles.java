package dev.keelson.connectors.file.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.formats.io.ObjectLookup;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Checks and deletes staged files, for every sink that writes files. */
public final class StagedFiles {
  private static final int VERIFICATION_CHUNK_SIZE = 16_384;
  private static final String DESCRIPTION = "Staged file";

  private StagedFiles() {}

  /** Returns a view that parses one file at a time. */
  public static Iterable<StagedFile> parseFiles(Iterable<ByteString> pendingWrites) {
    return Iterables.filter(parseWrites(pendingWrites), file -> !file.getUri().isEmpty());
  }

  public static Iterable<StagedFile> parseFiles(
      Iterable<ByteString> pendingWrites, StagedFile.Content content) {
    return Iterables.filter(parseFiles(pendingWrites), file -> file.getContent() == content);
  }

  /** Returns a view of those of {@code pendingWrites} that remove a file of the table. */
  public static Iterable<StagedFile> parseRemovals(Iterable<ByteString> pendingWrites) {
    return Iterables.filter(parseWrites(pendingWrites), write -> !write.getRemovedUri().isEmpty());
  }

  private static Iterable<StagedFile> parseWrites(Iterable<ByteString> pendingWrites) {
    return Iterables.transform(
        pendingWrites, write -> Messages.parseMessage(StagedFile.parser(), write));
  }

  /** Throws unless each of {@code files} exists with its recorded length, by one request each. */
  public static void verifyFiles(ObjectStore store, Iterable<StagedFile> files) {
    for (List<StagedFile> chunk : Iterables.partition(files, VERIFICATION_CHUNK_SIZE)) {
      ParallelRequests.runInParallel(
          chunk,
          file ->
              ObjectLookup.getObjects(store, Map.of(file.getUri(), file.getLength()), DESCRIPTION));
    }
  }

  /** Throws unless this node may create files below {@code directoryUri}. Leaves nothing behind. */
  public static void verifyWriteAccess(ObjectStore store, String directoryUri) {
    if (!ObjectUris.isFileUri(directoryUri)) {
      String probeUri = directoryUri + "/.keelson-access-" + UUID.randomUUID();
      store.putIfAbsent(probeUri, new byte[0]);
      store.deleteObject(probeUri);
      return;
    }
    Path ancestor = ObjectUris.toPath(directoryUri);
    while (!Files.exists(ancestor)) {
      ancestor = requireNonNull(ancestor.getParent());
    }
    if (!Files.isDirectory(ancestor) || !Files.isWritable(ancestor)) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "Cannot write below %s: %s is not a writable directory"
              .formatted(directoryUri, ancestor));
    }
  }

  /** Deletes the local directory that staging created for a table that was never committed. */
  public static void deleteEmptyDirectory(String directoryUri) {
    if (ObjectUris.isFileUri(directoryUri)
        && Files.isDirectory(ObjectUris.toPath(directoryUri), LinkOption.NOFOLLOW_LINKS)) {
      // Does nothing unless the directory is empty.
      ObjectUris.toPath(directoryUri).toFile().delete();
    }
  }
}
