package dev.keelson.formats.parquet;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.RowKeys;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.DeleteFile;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.EqualityDeletes;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Converts Iceberg's position and equality delete files into the positions of rows, so that scans,
 * row ids and changes treat them like a deletion vector.
 *
 * @param deletedPositions gets the result, as indexes in the file of {@code read}
 */
record DeleteFileReader(ObjectStore store, FileRead read, RoaringBitmap deletedPositions) {
  private static final Field PATH = new Field("file_path", DataType.VARBINARY);
  private static final Field POSITION = new Field("pos", DataType.BIGINT);

  /** Iceberg's specification reserves these ids. */
  private static final FieldIdMapping POSITION_FILE_IDS =
      FieldIdMapping.newBuilder()
          .addEntries(
              FieldIdMapping.Entry.newBuilder().setId(Integer.MAX_VALUE - 101).setName(PATH.name()))
          .addEntries(
              FieldIdMapping.Entry.newBuilder()
                  .setId(Integer.MAX_VALUE - 102)
                  .setName(POSITION.name()))
          .build();

  /**
   * Bounds the heap of a set of keys. Each further set costs a pass over the data's key columns.
   */
  private static final long MAX_KEY_SET_BYTES = 8 << 20;

  private static final int KEY_OVERHEAD_BYTES = 90;

  void addDeletedRows(DeletionVector vector) {
    if (vector.getPositionFilesCount() > 0) {
      addPositions(vector.getPositionFilesList(), vector.getDataPathBytes().toByteArray());
    }
    vector.getEqualityDeletesList().forEach(this::addEqualRows);
  }

  private void addPositions(List<DeleteFile> files, byte[] dataPath) {
    ParquetFormat format = ParquetFormat.createReadFormat(store, POSITION_FILE_IDS);
    RangeFilter filter =
        ranges ->
            !(ranges.apply(PATH).bounds() instanceof BytesColumn bounds)
                || (Arrays.compareUnsigned(bounds.getBytes(0), dataPath) <= 0
                    && Arrays.compareUnsigned(bounds.getBytes(1), dataPath) >= 0);
    List<Field> columns = List.of(PATH, POSITION);
    List<FileRead> reads =
        ParallelRequests.mapInParallel(
                files,
                file -> {
                  ObjectMetadata object = describeObject(file);
                  return Lists.transform(
                      format.listRanges(object, columns, filter),
                      range ->
                          new FileRead(
                              object, range.start(), range.end(), columns, Optional.empty()));
                })
            .stream()
            .flatMap(List::stream)
            .toList();
    readRows(
        format,
        reads,
        batch -> {
          BytesColumn paths = batch.getBytesColumn(0);
          for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            if (paths.isNull(rowIndex) || batch.getColumn(1).isNull(rowIndex)) {
              throw PageInput.createFormatError(
                  "a position delete file of %s has a row without file_path or pos"
                      .formatted(read.file().uri()));
            }
            long position = batch.getLongColumn(1).getLong(rowIndex);
            // No row that a reader can number has another position.
            if (position >= 0
                && position <= Integer.MAX_VALUE
                && Arrays.equals(
                    dataPath,
                    0,
                    dataPath.length,
                    paths.getData(),
                    paths.getStart(rowIndex),
                    paths.getEnd(rowIndex))) {
              deletedPositions.add((int) position);
            }
          }
        });
  }

  private void addEqualRows(EqualityDeletes deletes) {
    ParquetFormat format = ParquetFormat.createReadFormat(store, deletes.getFieldIds());
    List<Field> columns = TypeCodec.decodeFields(deletes.getColumnsList());
    RowKeys encoder = new RowKeys(IntStream.range(0, columns.size()).toArray());
    Set<ByteString> keys = new HashSet<>();
    AtomicLong keyBytes = new AtomicLong();
    readRows(
        format,
        deletes.getFilesList().stream()
            .map(
                file ->
                    new FileRead(
                        describeObject(file), 0, Long.MAX_VALUE, columns, Optional.empty()))
            .toList(),
        batch -> {
          for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            ByteString key = encoder.encodeKey(batch, rowIndex);
            keyBytes.addAndGet(keys.add(key) ? KEY_OVERHEAD_BYTES + key.size() : 0);
          }
          if (keyBytes.get() >= MAX_KEY_SET_BYTES) {
            addMatches(format, columns, encoder, keys);
            keys.clear();
            keyBytes.set(0);
          }
        });
    if (!keys.isEmpty()) {
      addMatches(format, columns, encoder, keys);
    }
  }

  private void addMatches(
      ParquetFormat format, List<Field> columns, RowKeys encoder, Set<ByteString> keys) {
    FileRead keyRead =
        new FileRead(read.file(), read.start(), read.end(), columns, Optional.empty());
    PeekableIntIterator positions = RowPositions.listPositions(store, keyRead).getIntIterator();
    readRows(
        format,
        List.of(keyRead),
        batch -> {
          for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            int position = positions.next();
            if (keys.contains(encoder.encodeKey(batch, rowIndex))) {
              deletedPositions.add(position);
            }
          }
        });
  }

  private static void readRows(ParquetFormat format, List<FileRead> reads, BatchConsumer output) {
    try (SplitReader reader = format.openReader(reads, new FixedReservation())) {
      reads.forEach(_ -> reader.readNextSplit(output));
    }
  }

  /** A delete file is never rewritten. */
  private static ObjectMetadata describeObject(DeleteFile file) {
    return new ObjectMetadata(file.getUri(), file.getLength(), "").ignoreVersion();
  }
}
