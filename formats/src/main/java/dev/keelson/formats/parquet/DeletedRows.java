package dev.keelson.formats.parquet;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** The rows of a file that a {@link DeletionVector} marks as deleted. */
public record DeletedRows(DeletionVector source, RoaringBitmap rowIndexes) {
  private static final int MAGIC = 1681511377;

  /** Returns {@code rowIndexes} as a file stores them: with their length and their checksum. */
  public static byte[] encodeVector(RoaringBitmap rowIndexes) {
    int length = 2 * Integer.BYTES + Long.BYTES + rowIndexes.serializedSizeInBytes();
    ByteBuffer bytes = ByteBuffer.allocate(length + 2 * Integer.BYTES).putInt(length);
    rowIndexes.serialize(bytes.order(ByteOrder.LITTLE_ENDIAN).putInt(MAGIC).putLong(1).putInt(0));
    CRC32 checksum = new CRC32();
    checksum.update(bytes.array(), Integer.BYTES, length);
    return bytes.order(ByteOrder.BIG_ENDIAN).putInt((int) checksum.getValue()).array();
  }

  /**
   * Returns the deleted rows of {@code read}, which has a vector. With equality deletes, the result
   * is complete only for the row groups of {@code read}.
   */
  static DeletedRows readRows(ObjectStore store, FileRead read) {
    DeletionVector vector = read.deletionVector().orElseThrow();
    boolean hasOnlyDeleteFiles =
        vector.getUri().isEmpty()
            && vector.getContent().isEmpty()
            && vector.getPositionFilesCount() + vector.getEqualityDeletesCount() > 0;
    RoaringBitmap rowIndexes = hasOnlyDeleteFiles ? new RoaringBitmap() : readBitmap(store, vector);
    new DeleteFileReader(store, read, rowIndexes).addDeletedRows(vector);
    return new DeletedRows(vector, rowIndexes);
  }

  private static RoaringBitmap readBitmap(ObjectStore store, DeletionVector vector) {
    ByteBuffer bytes =
        vector.getUri().isEmpty()
            ? vector.getContent().asReadOnlyByteBuffer()
            : readFile(store, vector);
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    RoaringBitmap rowIndexes = new RoaringBitmap();
    try {
      if (bytes.getInt() != MAGIC) {
        throw createError(vector, "its format is unknown");
      }
      // There is one bitmap for each value of the upper 32 bits of the indexes.
      long bitmapCount = bytes.getLong();
      if (bitmapCount > 1 || (bitmapCount == 1 && bytes.getInt() != 0)) {
        throw createError(vector, "it has a row index of more than 32 bits");
      }
      if (bitmapCount == 1) {
        rowIndexes.deserialize(bytes);
      }
    } catch (IOException | BufferUnderflowException e) {
      throw createError(vector, e.toString());
    }
    return rowIndexes;
  }

  /**
   * Selects those of the file's {@code rowCount} rows from {@code firstRow} that are not deleted.
   */
  Selection selectRemainingRows(long firstRow, int rowCount) {
    PeekableIntIterator deleted = rowIndexes.getIntIterator();
    deleted.advanceIfNeeded(Math.toIntExact(firstRow));
    int[] remainingRows = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (deleted.hasNext() && deleted.peekNext() == firstRow + row) {
        deleted.next();
      } else {
        remainingRows[count++] = row;
      }
    }
    return new Selection(rowCount, remainingRows, count);
  }

  /** In a file, the bitmap has its length before it and its CRC-32 after it, both big-endian. */
  private static ByteBuffer readFile(ObjectStore store, DeletionVector vector) {
    ObjectMetadata file =
        store
            .getMetadata(vector.getUri())
            .orElseThrow(() -> createError(vector, "it does not exist"));
    if (vector.getLength() < 0 || vector.getLength() > file.length()) {
      throw createError(vector, "its length is %d bytes".formatted(vector.getLength()));
    }
    ByteBuffer bytes = ByteBuffer.allocate(vector.getLength() + 2 * Integer.BYTES);
    store.readRange(file, vector.getOffset(), bytes);
    CRC32 checksum = new CRC32();
    checksum.update(bytes.array(), Integer.BYTES, vector.getLength());
    if (bytes.getInt(0) != vector.getLength()
        || bytes.getInt(Integer.BYTES + vector.getLength()) != (int) checksum.getValue()) {
      throw createError(vector, "it does not match its length or its checksum");
    }
    return bytes.slice(Integer.BYTES, vector.getLength());
  }

  private static KeelsonException createError(DeletionVector vector, String reason) {
    return PageInput.createFormatError(
        "Cannot read the deletion vector in %s: %s"
            .formatted(vector.getUri().isEmpty() ? "the Delta log" : vector.getUri(), reason));
  }
}
