package dev.keelson.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Durable storage of immutable objects, named by absolute {@code file://} or {@code s3://} URIs
 * that are not percent-encoded. A write is durable when its method returns, and readers never see a
 * part of an object. Implementations are thread-safe, and throw {@code KeelsonException}s that name
 * the URI.
 */
public interface ObjectStore {
  /** How many URIs a caller that finds them one by one passes to {@link #deleteObjects}. */
  int DELETION_CHUNK_SIZE = 10_000;

  /**
   * Returns a view for batch work. While the server throttles, its requests leave room for
   * checkpoints and commits.
   */
  default ObjectStore withLowPriority() {
    return this;
  }

  Optional<ObjectMetadata> getMetadata(String uri);

  /** Lists the objects below {@code directoryUri}, recursively, ordered by URI. */
  List<ObjectMetadata> listObjects(String directoryUri);

  /** Like {@link #listObjects}, for the objects whose URIs are greater than {@code startUri}. */
  default List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    return listObjects(directoryUri).stream()
        .filter(object -> object.uri().compareTo(startUri) > 0)
        .toList();
  }

  /** Returns the whole object, or nothing if it does not exist. */
  Optional<byte[]> readObject(String uri);

  /**
   * Fills the remainder of {@code destination} from {@code position}. Fails with {@code
   * INPUT_CHANGED} if the object no longer has the length and version of {@code object}.
   */
  void readRange(ObjectMetadata object, long position, ByteBuffer destination);

  void writeObject(String uri, byte[] content);

  /** Starts an object of any size, which appears when the upload is completed. */
  ObjectUpload createUpload(String uri);

  /**
   * Creates the object unless it exists, atomically. If this throws, the outcome is unknown, and
   * repeating the call resolves it.
   *
   * @return whether the object now has {@code content}, written by this call or an earlier one
   */
  boolean putIfAbsent(String uri, byte[] content);

  /** Deletes the object if it exists. */
  void deleteObject(String uri);

  /** Deletes those of {@code uris} that exist, in any order. */
  default void deleteObjects(List<String> uris) {
    uris.forEach(this::deleteObject);
  }

  /**
   * Throws if the store keeps deleted objects below {@code directoryUri}, and cannot erase them.
   */
  default void checkErasure(String directoryUri) {}

  /**
   * Erases what the store keeps of the deleted and replaced objects below {@code directoryUri}
   * whose URIs match {@code isErased}. It changes no current object.
   */
  default void eraseOldVersions(String directoryUri, Predicate<String> isErased) {}

  /** Like {@link #listObjects}, in any order and in constant memory. */
  default void visitObjects(String directoryUri, Consumer<ObjectMetadata> visitor) {
    listObjects(directoryUri).forEach(visitor);
  }

  /**
   * Like {@link #visitObjects}, with concurrent requests for a large directory. Of the objects that
   * are created meanwhile, it can return a later one without an earlier one. The caller's thread
   * runs {@code visitor}.
   */
  default void visitObjectsInParallel(String directoryUri, Consumer<ObjectMetadata> visitor) {
    visitObjects(directoryUri, visitor);
  }

  default void deleteDirectory(String directoryUri, Set<String> retainedUris) {
    deleteDirectory(directoryUri, retainedUris::contains);
  }

  /**
   * Deletes the objects below {@code directoryUri}, except those whose URIs match {@code
   * isRetained}, and what unfinished uploads left there.
   */
  default void deleteDirectory(String directoryUri, Predicate<String> isRetained) {
    ChunkBuffer<String> deletions = new ChunkBuffer<>(DELETION_CHUNK_SIZE, this::deleteObjects);
    visitObjects(
        directoryUri,
        object -> {
          if (!isRetained.test(object.uri())) {
            deletions.accept(object.uri());
          }
        });
    deletions.flush();
  }
}
