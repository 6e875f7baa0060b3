package dev.keelson.benchmarks;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A key set in RocksDB, for {@code journal/stream-state.md}. Filters are outside its memory limit.
 */
final class RocksDbBackend implements KeyedStateBenchmark.Backend {
  private static final byte[] EMPTY_VALUE = new byte[0];

  private final Path localDirectory;
  private final String durableUri;
  private final ObjectStore objectStore;
  private final RocksDB database;
  private final WriteOptions writeOptions;
  private Set<String> uploadedNames = Set.of();

  RocksDbBackend(Path directory, ObjectStore objectStore) throws RocksDBException {
    RocksDB.loadLibrary();
    this.localDirectory = directory.resolve("local");
    this.durableUri = ObjectUris.toUri(directory.resolve("durable"));
    this.objectStore = objectStore;
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setWriteBufferSize(KeyedStateBenchmark.MEMORY_BYTES / 2)
            .setMemtablePrefixBloomSizeRatio(0.05)
            .setMemtableWholeKeyFiltering(true)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(14))
                    .setBlockCache(new LRUCache(KeyedStateBenchmark.MEMORY_BYTES / 2)));
    database = RocksDB.open(options, localDirectory.toString());
    writeOptions = new WriteOptions().setDisableWAL(true);
  }

  @Override
  public int addKeys(RowBatch keys) throws RocksDBException {
    BytesColumn encoded = RowCodec.encodeRows(keys);
    long[] hashes = RowHasher.hashRows(keys, IntStream.range(0, keys.getColumnCount()).toArray());
    List<byte[]> prefixedKeys = new ArrayList<>();
    for (int index = 0; index < keys.getRowCount(); index++) {
      // The key group comes first, so that a restore at another parallelism reads ranges.
      prefixedKeys.add(
          ByteBuffer.allocate(Short.BYTES + encoded.getLength(index))
              .putShort(
                  (short) KeyGroupRange.getTaskIndex(hashes[index], KeyGroupRange.KEY_GROUP_COUNT))
              .put(encoded.getData(), encoded.getStart(index), encoded.getLength(index))
              .array());
    }
    List<byte[]> values = database.multiGetAsList(prefixedKeys);
    Set<Long> addedHashes = new HashSet<>();
    try (WriteBatch batch = new WriteBatch()) {
      for (int index = 0; index < values.size(); index++) {
        if (values.get(index) == null && addedHashes.add(hashes[index])) {
          batch.put(prefixedKeys.get(index), EMPTY_VALUE);
        }
      }
      database.write(writeOptions, batch);
    }
    return addedHashes.size();
  }

  @Override
  public long takeCheckpoint() throws RocksDBException, IOException {
    database.disableFileDeletions();
    Set<String> names =
        database.getLiveFiles(true).files.stream()
            .filter(name -> name.endsWith(".sst"))
            .collect(Collectors.toSet());
    long byteCount = 0;
    for (String name : names) {
      Path file = Path.of(localDirectory + name);
      byteCount += Files.size(file);
      if (!uploadedNames.contains(name)) {
        try (ObjectUpload upload = objectStore.createUpload(durableUri + name)) {
          Files.copy(file, upload);
          upload.complete();
        }
      }
    }
    database.enableFileDeletions();
    uploadedNames.stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> objectStore.deleteObject(durableUri + name));
    uploadedNames = names;
    return byteCount;
  }

  @Override
  public void close() {
    database.close();
  }
}
