package dev.keelson.connectors.file;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.connectors.file.read.DirectoryReader;
import dev.keelson.connectors.file.read.DirectoryScanner;
import dev.keelson.connectors.file.read.MonotonicClock;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A directory of JSON Lines files that appear or grow. Each file has its own position. */
record MonitoredDirectory(
    ObjectStore store,
    String uri,
    TextFiles files,
    List<Field> columns,
    Duration interval,
    DataLossPolicy dataLossPolicy,
    RepeatedTextPolicy repeatedTextPolicy)
    implements TableSource.Unbounded {
  /** Every reader lists the whole directory, so more readers cost more than they gain. */
  private static final int MAX_READER_COUNT = 16;

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public int getMaxParallelism() {
    return MAX_READER_COUNT;
  }

  /** Readers list the directory at different times. */
  @Override
  public int getMaxEventTimeParallelism() {
    return 1;
  }

  @Override
  public Map<String, ByteString> resolveStartPositions() {
    // An S3 prefix does not exist before its first object, so only listing it can fail.
    if (store.listObjects(uri).isEmpty() && ObjectUris.isFileUri(uri)) {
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

    return new DirectoryReader(
        uri,
        Arrays.stream(columnIndexes).mapToObj(columns::get).toList(),
        new DirectoryScanner(
            new MonitoredPath(store, uri, files, interval, dataLossPolicy, repeatedTextPolicy),
            readerIndex,
            readerCount,
            positions,
            new MonotonicClock(InstantSource.system(), Ticker.systemTicker())),
        handler);
  }
}
