package dev.keelson.spi.read;

import java.util.Optional;

/** Tells where the rows of the batch that {@link StreamReader#pollRecords} is emitting are from. */
@FunctionalInterface
public interface RowOrigins {
  String getPartitionName(int rowIndex);

  /**
   * Returns when a row was appended to the table, as its record timestamp or its file's
   * modification time states, or {@link ReaderStatus#UNKNOWN_TIME}.
   */
  default long getArrivalTimeMillis(int rowIndex) {
    return ReaderStatus.UNKNOWN_TIME;
  }

  /** Locates a row, if the source can tell. */
  default Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.empty();
  }
}
