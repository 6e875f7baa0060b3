package dev.keelson.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * The expected length and CRC32C of an immutable object. The methods stream the object in constant
 * memory, and pass the size of each chunk to {@code pacer}, which may delay or cancel them.
 *
 * @param crc32c absent for an object of an earlier release, of which only the length is compared
 */
public record ObjectChecksum(long byteCount, OptionalInt crc32c) {
  private static final int CHUNK_BYTES = 1 << 20;

  private interface ChunkReader {
    /** Fills {@code chunk} from {@code position}. */
    void readChunk(long position, ByteBuffer chunk);
  }

  /** Returns whether the object exists and is intact. */
  public boolean matchesObject(ObjectStore store, String uri, IntConsumer pacer) {
    return tryReadObject(store, uri, chunk -> pacer.accept(chunk.limit()));
  }

  /** Returns false, and leaves the target unchanged, if the source is missing or damaged. */
  public boolean tryCopyObject(ObjectStore store, String sourceUri, String targetUri) {
    return tryUpload(store, targetUri, _ -> {}, chunks -> tryReadObject(store, sourceUri, chunks));
  }

  /** As {@link #tryCopyObject}, from a local file. */
  public boolean tryUploadFile(
      Path source, ObjectStore store, String targetUri, IntConsumer pacer) {
    try (RandomAccessFile file = new RandomAccessFile(source.toFile(), "r")) {
      ChunkReader reader =
          (_, chunk) -> {
            try {
              file.readFully(chunk.array(), 0, chunk.limit());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      return tryUpload(store, targetUri, pacer, chunks -> tryReadChunks(reader, chunks));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean tryUpload(
      ObjectStore store, String uri, IntConsumer pacer, Predicate<Consumer<ByteBuffer>> source) {
    try (ObjectUpload upload = store.createUpload(uri)) {
      boolean isIntact =
          source.test(
              chunk -> {
                pacer.accept(chunk.limit());
                upload.write(chunk.array(), 0, chunk.limit());
              });
      if (isIntact) {
        var _ = upload.complete();
      }
      return isIntact;
    }
  }

  private boolean tryReadObject(ObjectStore store, String uri, Consumer<ByteBuffer> chunks) {
    return store
        .getMetadata(uri)
        .filter(object -> object.length() == byteCount)
        .filter(
            object ->
                tryReadChunks(
                    (position, chunk) -> store.readRange(object, position, chunk), chunks))
        .isPresent();
  }

  private boolean tryReadChunks(ChunkReader reader, Consumer<ByteBuffer> chunks) {
    CRC32C checksum = new CRC32C();
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, byteCount));
    for (long position = 0; position < byteCount; position += chunk.limit()) {
      reader.readChunk(
          position, chunk.clear().limit((int) Math.min(CHUNK_BYTES, byteCount - position)));
      checksum.update(chunk.array(), 0, chunk.limit());
      chunks.accept(chunk);
    }
    return crc32c.isEmpty() || crc32c.getAsInt() == (int) checksum.getValue();
  }
}
