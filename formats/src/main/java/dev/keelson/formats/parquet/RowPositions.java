package dev.keelson.formats.parquet;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileRead;
import dev.keelson.storage.ObjectStore;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the rows of a Parquet file from its metadata. */
public final class RowPositions {
  private RowPositions() {}

  /**
   * Returns the indexes in the file of the rows that {@code read} emits, in order, without a
   * filter.
   */
  public static RoaringBitmap listPositions(ObjectStore store, FileRead read) {
    ParquetFooter footer = ParquetFooter.readFooter(store, read.file());
    RoaringBitmap positions = new RoaringBitmap();
    for (int rowGroupIndex : footer.findRowGroups(read.start(), read.end())) {
      long endRow = footer.getFirstRow(rowGroupIndex + 1);
      if (endRow > Integer.MAX_VALUE) {
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "File %s has more than %d rows".formatted(read.file().uri(), Integer.MAX_VALUE));
      }
      positions.add(footer.getFirstRow(rowGroupIndex), endRow);
    }
    if (read.deletionVector().isPresent()) {
      positions.andNot(DeletedRows.readRows(store, read).rowIndexes());
    }
    return positions;
  }
}
