package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * A file's metadata. Callers do not modify {@code rowGroups}, because instances are shared.
 *
 * @param defaultValues gives the value, as one row, of a column that the file lacks, unless that is
 *     NULL
 */
record ParquetFooter(
    ObjectMetadata file,
    List<RowGroup> rowGroups,
    List<Long> midpoints,
    SchemaNode root,
    WriterTraits writer,
    Map<List<String>, String> durationUnits,
    Function<Field, Optional<Column>> defaultValues,
    int byteCount) {
  static final int MAGIC = 0x31524150; // "PAR1"
  private static final int TRAILER_BYTES = 8;
  private static final int FIRST_READ_BYTES = 16 * 1024;
  private static final int MAX_FOOTER_BYTES = 256 << 20;

  /**
   * Spares the splits of one file from each reading the footer, which grows about 10x when parsed.
   * Entries expire, or the footers of replaced files would fill the cache.
   */
  private static final Cache<CacheKey, ParquetFooter> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(Duration.ofMinutes(5))
          .maximumWeight(MemoryBudget.getProcessBudget().getFooterCacheBytes())
          .<CacheKey, ParquetFooter>weigher((_, footer) -> footer.byteCount())
          .build();

  private record CacheKey(ObjectMetadata file, Map<String, Object> localAttributes) {}

  static ParquetFooter readFooter(ObjectStore store, ObjectMetadata file) {
    CacheKey key = new CacheKey(file, LocalFiles.readChangeAttributes(file.uri()));
    ParquetFooter footer = CACHE.getIfPresent(key);
    if (footer == null) {
      footer = parseFooter(file, readFooterBytes(store, file));
      CACHE.put(key, footer);
    }
    return footer;
  }

  /** Returns {@code failure} with a message that names the file and the {@code location} in it. */
  static KeelsonException addLocation(
      ObjectMetadata file, String location, KeelsonException failure) {
    return new KeelsonException(
        failure.getErrorCode(),
        "Cannot read %s of Parquet file %s: %s"
            .formatted(location, file.uri(), failure.getMessage()),
        failure);
  }

  ColumnMetaData getChunk(int rowGroupIndex, SchemaNode leaf) {
    return requireNonNull(
        requireNonNull(rowGroups.get(rowGroupIndex).getColumns())
            .get(leaf.leafIndex())
            .getMeta_data());
  }

  List<ColumnMetaData> getChunks(int rowGroupIndex, List<Field> columns) {
    return columns.stream()
        .flatMap(column -> root.findChild(column.name()).stream())
        .flatMap(node -> node.getLeaves().stream())
        .map(leaf -> getChunk(rowGroupIndex, leaf))
        .toList();
  }

  /** Returns whether the statistics show that a flat column has no value. */
  boolean hasOnlyNulls(SchemaNode leaf) {
    return leaf.isFlat()
        && IntStream.range(0, rowGroups.size())
            .mapToObj(index -> getChunk(index, leaf))
            .allMatch(
                chunk ->
                    chunk.isSetStatistics()
                        && requireNonNull(chunk.getStatistics()).getNull_count()
                            == chunk.getNum_values());
  }

  /** Returns the size of the pages of {@code columns} after decompression. */
  long getUncompressedBytes(int rowGroupIndex, List<Field> columns) {
    return getChunks(rowGroupIndex, columns).stream()
        .mapToLong(ColumnMetaData::getTotal_uncompressed_size)
        .sum();
  }

  /** Returns the index, in the file, of a row group's first row. */
  long getFirstRow(int rowGroupIndex) {
    return rowGroups.subList(0, rowGroupIndex).stream().mapToLong(RowGroup::getNum_rows).sum();
  }

  /** Returns the position that assigns a row group to a range of the file. */
  long getMidpoint(int rowGroupIndex) {
    return midpoints.get(rowGroupIndex);
  }

  /** Returns the indexes of the row groups whose midpoints are in {@code [start, end)}. */
  List<Integer> findRowGroups(long start, long end) {
    return IntStream.range(0, rowGroups.size())
        .filter(index -> getMidpoint(index) >= start && getMidpoint(index) < end)
        .boxed()
        .toList();
  }

  static ByteRange getRange(ColumnMetaData chunk) {
    long start = chunk.getData_page_offset();
    long dictionaryStart = chunk.getDictionary_page_offset();
    // Some writers store 0 for an absent page.
    if (dictionaryStart > 0 && (start == 0 || dictionaryStart < start)) {
      start = dictionaryStart;
    }
    return new ByteRange(start, start + chunk.getTotal_compressed_size());
  }

  private static byte[] readFooterBytes(ObjectStore store, ObjectMetadata file) {
    byte[] tail = readTail(store, file, (int) Math.min(file.length(), FIRST_READ_BYTES));
    if (tail.length < Integer.BYTES + TRAILER_BYTES
        || LittleEndian.getInt(tail, tail.length - Integer.BYTES) != MAGIC) {
      throw createFooterError(
          file, "it does not end with PAR1, so it is truncated, encrypted or not Parquet");
    }
    int length = LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
    if (length < 0 || length > Math.min(MAX_FOOTER_BYTES, file.length() - TRAILER_BYTES)) {
      throw createFooterError(file, "its length is %d bytes".formatted(length));
    }
    if (length + TRAILER_BYTES > tail.length) {
      tail = readTail(store, file, length + TRAILER_BYTES);
    }
    return Arrays.copyOfRange(
        tail, tail.length - TRAILER_BYTES - length, tail.length - TRAILER_BYTES);
  }

  private static byte[] readTail(ObjectStore store, ObjectMetadata file, int length) {
    byte[] tail = new byte[length];
    store.readRange(file, file.length() - length, ByteBuffer.wrap(tail));
    return tail;
  }

  private static ParquetFooter parseFooter(ObjectMetadata file, byte[] bytes) {
    try {
      FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(bytes), bytes.length);
      SchemaNode root = SchemaNode.parseSchema(requireNonNull(metadata.getSchema()));
      SparkIntervals.annotateLeaves(metadata, root);
      List<SchemaNode> leaves = root.getLeaves();
      List<RowGroup> rowGroups =
          requireNonNull(metadata.getRow_groups()).stream()
              .filter(rowGroup -> rowGroup.getNum_rows() != 0)
              .toList();
      List<Long> midpoints = new ArrayList<>();
      long previousEnd = 0;
      for (RowGroup rowGroup : rowGroups) {
        // Summed sizes keep the midpoints distinct and inside the file, wherever the chunks are.
        long length = Math.max(1, measureRowGroup(file, rowGroup, leaves));
        midpoints.add(previousEnd + length / 2);
        previousEnd += length;
      }
      if (previousEnd > file.length()) {
        throw PageInput.createFormatError("the row groups are larger than the file");
      }
      return new ParquetFooter(
          file,
          rowGroups,
          midpoints,
          root,
          WriterTraits.parseTraits(metadata),
          ArrowDurations.parseUnits(metadata),
          _ -> Optional.empty(),
          bytes.length);
    } catch (IOException | RuntimeException e) {
      throw createFooterError(file, String.valueOf(e.getMessage()));
    }
  }

  /** Validates {@code rowGroup} and returns its compressed size. */
  private static long measureRowGroup(
      ObjectMetadata file, RowGroup rowGroup, List<SchemaNode> leaves) {
    if (rowGroup.getNum_rows() < 0 || rowGroup.getColumnsSize() != leaves.size()) {
      throw PageInput.createFormatError("a row group does not match the schema");
    }
    long length = 0;
    for (SchemaNode leaf : leaves) {
      ColumnChunk chunk = requireNonNull(rowGroup.getColumns()).get(leaf.leafIndex());
      if (!chunk.isSetMeta_data() || chunk.isSetCrypto_metadata()) {
        throw PageInput.createFormatError("column %s is encrypted".formatted(leaf.path()));
      }
      ByteRange range = getRange(requireNonNull(chunk.getMeta_data()));
      if (range.start() < 0
          || range.end() < range.start()
          || range.end() > file.length()
          || range.getLength() < 0) {
        throw PageInput.createFormatError("column %s is outside the file".formatted(leaf.path()));
      }
      length += range.getLength();
    }
    return length;
  }

  private static KeelsonException createFooterError(ObjectMetadata file, String reason) {
    return addLocation(file, "the footer", PageInput.createFormatError(reason));
  }
}
