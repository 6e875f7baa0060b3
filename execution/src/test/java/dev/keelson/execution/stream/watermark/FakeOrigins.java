package dev.keelson.execution.stream.watermark;

import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.RowOrigins;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** Rows of one partition, whose offsets are their row indexes. */
record FakeOrigins(String partition, IntToLongFunction arrivalTimesMillis) implements RowOrigins {
  @Override
  public String getPartitionName(int rowIndex) {
    return partition;
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return arrivalTimesMillis.applyAsLong(rowIndex);
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(new RecordLocation(partition, rowIndex));
  }
}
