package dev.keelson.spi;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.VersionedReader;
import java.util.List;
import java.util.Map;

/**
 * An unbounded table that changes from one version to the next. No sink shows a state between two
 * versions, unless the table is finite.
 */
public interface VersionedStream extends TableSource.Unbounded {

  /** Returns the range with which a new job starts. It is logged before any read. */
  VersionRange resolveStartRange();

  /** Returns the rows of the version at the end of that range. */
  TableSource.Bounded getSnapshot();

  @Override
  default List<Field> getColumns() {
    return getSnapshot().getColumns();
  }

  @Override
  default int getMaxParallelism() {
    return VersionedReader.PARTITION_COUNT;
  }

  @Override
  default Map<String, ByteString> resolveStartPositions() {
    return Map.of();
  }

  @Override
  VersionedReader openReader(
      int[] columns,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler malformedRecordHandler);
}
