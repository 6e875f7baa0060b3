package dev.keelson.connectors.file.monitor;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableFormats;
import dev.keelson.connectors.file.migration.IdleReader;
import dev.keelson.formats.RecordFormat;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A directory of JSON Lines files that appear or grow. Each file has its own position. */
public record MonitoredDirectory(
    MonitoredPath path, RecordFormat format, List<Field> columns, List<String> partitionColumnNames)
    implements TableSource.Unbounded {
  @Override
  public List<Field> getColumns() {
    return columns;
  }

  /** Only a reader that has seen every file can recognize every copy and concatenation. */
  @Override
  public int getMaxParallelism() {
    return 1;
  }

  @Override
  public boolean hasGrowingPositions() {
    return true;
  }

  @Override
  public Map<String, ByteString> resolveStartPositions() {
    String uri = path.uri();
    List<ObjectMetadata> objects = path.store().listObjects(uri);
    TableFormats.rejectContainedTables(uri, objects);
    TableFormats.rejectEnclosingTable(path.store(), uri);
    // An S3 prefix does not exist before its first object, so only listing it can fail.
    if (objects.isEmpty() && ObjectUris.isFileUri(uri)) {
      DirectoryListing.checkEmptyDirectory(uri);
    }
    return Map.of();
  }

  @Override
  public StreamReader openReader(
      int[] columnIndexes,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler handler) {
    if (readerIndex > 0) {
      return new IdleReader();
    }
    return new DirectoryReader(
        path.uri(),
        PartitionPaths.parseAncestors(path.uri() + "/", partitionColumnNames),
        format,
        Arrays.stream(columnIndexes).mapToObj(columns::get).toList(),
        new ScannerThread(
            path, positions, new MonotonicClock(InstantSource.system(), Ticker.systemTicker())),
        handler);
  }
}
