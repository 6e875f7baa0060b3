package dev.keelson.connectors.file.migration;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A reader without input. Plans that releases up to 6661d097 stored have several tasks for a
 * monitored directory, of which only the first one reads now.
 */
public final class IdleReader implements StreamReader {
  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    LockSupport.parkNanos(timeout.toNanos());
    return 0;
  }

  @Override
  public String getPartitionName(int rowIndex) {
    throw new IllegalStateException("An idle reader emits no rows");
  }

  @Override
  public Map<String, ByteString> getPositions() {
    return Map.of();
  }

  @Override
  public ReaderStatus pollStatus() {
    return new ReaderStatus(
        Map.of(),
        1,
        Long.MAX_VALUE,
        System.currentTimeMillis(),
        OptionalLong.of(0),
        true,
        Optional.empty());
  }

  @Override
  public void close() {}
}
