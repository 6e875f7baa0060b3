package dev.keelson.connectors.kafka.read;

import com.google.common.hash.Hashing;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.protocol.connector.KafkaRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tests whether each key after a range still has a record in it. Compaction removes a key's records
 * in the order of their offsets, so an earlier scan has then read the last one before the end.
 */
record LaterKeyProbe(KafkaTable table, Runnable cancellationCheck) {
  private static final int MAX_KEY_COUNT = 100_000;

  /**
   * {@code stableOffset} is that of the earlier scan's last response; compaction ends before it.
   */
  boolean hasAllLaterKeys(KafkaRange range, long stableOffset) {
    Set<Long> keyHashes = new HashSet<>();
    KafkaRange laterRange =
        range.toBuilder().setStartOffset(range.getEndOffset()).setEndOffset(stableOffset).build();
    try (RecordScanner scanner = new RecordScanner(table, List.of(laterRange))) {
      while (!scanner.isFinished()) {
        cancellationCheck.run();
        scanner.pollRecords(
            new RecordFilter(RawRecord::hasKey, record -> keyHashes.add(hashKey(record))));
        // A gap may have held a record that has replaced one in the range.
        if (keyHashes.size() > MAX_KEY_COUNT || !scanner.getGapEndOffsets().isEmpty()) {
          return false;
        }
      }
    }
    try (RecordScanner scanner = new RecordScanner(table, List.of(range))) {
      while (!scanner.isFinished() && !keyHashes.isEmpty()) {
        cancellationCheck.run();
        scanner.pollRecords(
            new RecordFilter(RawRecord::hasKey, record -> keyHashes.remove(hashKey(record))));
      }
    }
    return keyHashes.isEmpty();
  }

  private static long hashKey(RawRecord record) {
    return Hashing.murmur3_128()
        .hashBytes(record.bytes, record.keyStart, record.keyLength)
        .asLong();
  }
}
