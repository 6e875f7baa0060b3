package dev.keelson.execution.join.page;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.protocol.plan.JoinPagesNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format of <em>join pages</em>, which hold fixed-width rows whose keys are 64-bit integers and
 * not NULL. The keys are the leading columns; the last of them is the <em>minor key</em>. A page
 * has rows that differ only in the low {@link #PAGE_SHIFT} bits of their minor keys, and is itself
 * a row:
 *
 * <pre>
 * page    = otherKey* firstMinorKey lastMinorKey repeatsKey content
 * content = block*                  one per 32 minor keys, from the first to the last
 * block   = keyBits:int32 [header rows]        without header and rows if keyBits is 0
 * header  = one byte per word: its bit width, plus HAS_NULLS
 * rows    = bit-packed in key order; for each word, its value minus its base, then its NULL bit
 * </pre>
 *
 * A <em>word</em> is a 64-bit payload column or half of a 128-bit one. A key that occurs again
 * starts another page, in which {@code repeatsKey} is 1. Immutable.
 */
public final class PageFormat {
  public static final int PAGE_SHIFT = 11;

  /** A block's header is read as one 64-bit value. */
  public static final int MAX_WORD_COUNT = Long.BYTES;

  static final int BLOCK_SHIFT = 5;
  static final int BLOCK_KEY_COUNT = 1 << BLOCK_SHIFT;
  static final int HAS_NULLS = 0x80;

  /** A wider value is stored in 64 bits. Any other is read with its NULL bit in one load. */
  static final int MAX_PACKED_WIDTH = 56;

  /** The bytes that must be readable after the last block. */
  static final int PADDING_BYTES = 2 * Long.BYTES;

  private static final int WIDTH_MASK = HAS_NULLS - 1;

  /** Receives a block with at least one key. */
  @FunctionalInterface
  interface BlockConsumer {
    /** {@code firstKey} is the minor key of bit 0 of {@code keyBits}. */
    void addBlock(long firstKey, int keyBits, int headerOffset);
  }

  final int keyCount;
  final int wordCount;
  private final List<DataType> rowTypes;
  private final long[] bases;

  /** The index of each payload column's first word. */
  private final int[] firstWords;

  public PageFormat(JoinPagesNode node, List<DataType> rowTypes) {
    this.keyCount = node.getKeyCount();
    this.wordCount = node.getBasesCount();
    this.rowTypes = rowTypes;
    this.bases = node.getBasesList().stream().mapToLong(Long::longValue).toArray();
    this.firstWords = new int[rowTypes.size()];
    for (int column = keyCount + 1; column < firstWords.length; column++) {
      firstWords[column] = firstWords[column - 1] + (isWide(column - 1) ? 2 : 1);
    }
  }

  /** Returns the column types of the pages of rows with {@code keyCount} keys. */
  public static List<DataType> listPageTypes(int keyCount) {
    List<DataType> types = new ArrayList<>(Collections.nCopies(keyCount + 2, DataType.BIGINT));
    types.add(DataType.VARBINARY);
    return types;
  }

  /** Returns whether one of the pages that {@code pageBounds} has seen repeats a key. */
  public static boolean hasRepeatedKey(RowBounds pageBounds, int keyCount) {
    return pageBounds.getMinimum(keyCount + 1) + pageBounds.getSpan(keyCount + 1) > 0;
  }

  private boolean isWide(int column) {
    return rowTypes.get(column).getLayout() == ColumnLayout.INT128;
  }

  long getBase(int word) {
    return bases[word];
  }

  int getColumnCount() {
    return rowTypes.size();
  }

  private BytesColumn getContents(RowBatch pages) {
    return pages.getBytesColumn(keyCount + 2);
  }

  /** Returns the bytes that {@link #copyBlocks} copies of all {@code pages}. */
  long countPayloadBytes(RowBatch pages) {
    long byteCount = getContents(pages).computeValueBytes();
    for (int page = 0; page < pages.getRowCount(); page++) {
      long firstBlock = pages.getLongColumn(keyCount - 1).getLong(page) >> BLOCK_SHIFT;
      long lastBlock = pages.getLongColumn(keyCount).getLong(page) >> BLOCK_SHIFT;
      byteCount -= Integer.BYTES * (lastBlock - firstBlock + 1);
    }
    return byteCount;
  }

  /**
   * Copies the headers and rows of row {@code page} of {@code pages} to {@code bytes} at {@code
   * offset}, and reports its blocks there. Returns the offset after them.
   */
  int copyBlocks(RowBatch pages, int page, byte[] bytes, int offset, BlockConsumer consumer) {
    BytesColumn contents = getContents(pages);
    byte[] content = contents.getData();
    int end = contents.getEnd(page);
    int targetOffset = offset;
    long firstKey = pages.getLongColumn(keyCount - 1).getLong(page) & -BLOCK_KEY_COUNT;
    for (int position = contents.getStart(page); position < end; firstKey += BLOCK_KEY_COUNT) {
      int keyBits = LittleEndian.getInt(content, position);
      position += Integer.BYTES;
      if (keyBits != 0) {
        int rowBitCount = 0;
        for (int word = 0; word < wordCount; word++) {
          rowBitCount += (int) getFieldBitCount(content[position + word]);
        }
        int length = wordCount + Math.ceilDiv(Integer.bitCount(keyBits) * rowBitCount, Byte.SIZE);
        System.arraycopy(content, position, bytes, targetOffset, length);
        consumer.addBlock(firstKey, keyBits, targetOffset);
        position += length;
        targetOffset += length;
      }
    }
    return targetOffset;
  }

  /** Returns the bits of a value and its NULL bit, given their header in the low byte. */
  private static long getFieldBitCount(long header) {
    return (header & WIDTH_MASK) + ((header >>> 7) & 1);
  }

  /**
   * Sets the elements of {@code columns} whose {@code columnIndexes} are payload columns.
   *
   * @param locations per row, the offset of its block's header in the high half, and its index in
   *     the block in the low half
   */
  void gatherPayload(
      byte[] bytes,
      long[] locations,
      int count,
      int[] columnIndexes,
      Column[] columns,
      ArrayArena arena) {
    ArrayArena scratch = ArrayArena.createReusing();
    long[] headers = scratch.allocateLongs(count);
    loadWords(bytes, locations, Integer.SIZE, count, headers);
    long[] rowPositions = scratch.allocateLongs(count);
    Arrays.fill(rowPositions, 0, count, 0);
    skipFields(headers, wordCount, count, rowPositions);
    long allHeaders = locateRows(locations, headers, count, wordCount, rowPositions);
    WordReader reader =
        new WordReader(
            bytes, headers, allHeaders, rowPositions, count, scratch.allocateLongs(count));
    for (int index = 0; index < columns.length; index++) {
      int column = columnIndexes[index];
      if (column >= keyCount) {
        columns[index] = reader.readColumn(column, arena);
      }
    }
    scratch.releaseArrays();
  }

  /** Loads that may miss the cache have a loop of their own, so that the misses overlap. */
  private static void loadWords(byte[] bytes, long[] offsets, int shift, int count, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = LittleEndian.getLong(bytes, (int) (offsets[row] >>> shift));
    }
  }

  /** Adds the bits of the first {@code fieldCount} fields of each row to {@code positions}. */
  private static void skipFields(long[] headers, int fieldCount, int count, long[] positions) {
    for (int field = 0; field < fieldCount; field++) {
      skipField(headers, Byte.SIZE * field, count, positions);
    }
  }

  private static void skipField(long[] headers, int headerShift, int count, long[] positions) {
    for (int row = 0; row < count; row++) {
      positions[row] += getFieldBitCount(headers[row] >>> headerShift);
    }
  }

  /** Replaces each row's bit count by its bit position. Returns the union of the headers. */
  private static long locateRows(
      long[] locations, long[] headers, int count, long headerBytes, long[] positions) {
    long allHeaders = 0;
    for (int row = 0; row < count; row++) {
      long start = ((locations[row] >>> Integer.SIZE) + headerBytes) << 3;
      positions[row] = start + positions[row] * (locations[row] & (BLOCK_KEY_COUNT - 1));
      allHeaders |= headers[row];
    }
    return allHeaders;
  }

  /** Reads the words of located rows. */
  private final class WordReader {
    private final byte[] bytes;
    private final long[] headers;
    private final long allHeaders;
    private final long[] rowPositions;
    private final int count;
    private final long[] positions;

    WordReader(
        byte[] bytes,
        long[] headers,
        long allHeaders,
        long[] rowPositions,
        int count,
        long[] scratch) {
      this.bytes = bytes;
      this.headers = headers;
      this.allHeaders = allHeaders;
      this.rowPositions = rowPositions;
      this.count = count;
      this.positions = scratch;
    }

    Column readColumn(int column, ArrayArena arena) {
      int word = firstWords[column];
      boolean[] nulls = hasFlag(word, HAS_NULLS) ? new boolean[count] : null;
      if (!isWide(column)) {
        return new LongColumn(count, readWord(word, arena.allocateLongs(count), nulls), nulls);
      }
      long[] highWords = readWord(word, new long[count], nulls);
      return new Int128Column(count, highWords, readWord(word + 1, new long[count], nulls), nulls);
    }

    private boolean hasFlag(int word, int flag) {
      return ((allHeaders >>> (Byte.SIZE * word)) & flag) != 0;
    }

    private long[] readWord(int word, long[] values, boolean @Nullable [] nulls) {
      System.arraycopy(rowPositions, 0, positions, 0, count);
      skipFields(headers, word, count, positions);
      loadWords(bytes, positions, 3, count, values);
      if (nulls == null && !hasFlag(word, Long.SIZE)) {
        extractValues(headers, Byte.SIZE * word, positions, bases[word], count, values);
        return values;
      }
      for (int row = 0; row < count; row++) {
        long header = headers[row] >>> (Byte.SIZE * word);
        int width = (int) header & WIDTH_MASK;
        int shift = (int) positions[row] & 7;
        long ninthByte = bytes[(int) (positions[row] >>> 3) + Long.BYTES];
        long bits = values[row] >>> shift | ninthByte << 1 << (Long.SIZE - 1 - shift);
        values[row] = bases[word] + (width == Long.SIZE ? bits : bits & ((1L << width) - 1));
        if (nulls != null && (header & HAS_NULLS) != 0 && getBit(positions[row] + width)) {
          nulls[row] = true;
          values[row] = 0;
        }
      }
      return values;
    }

    private boolean getBit(long position) {
      return ((bytes[(int) (position >>> 3)] >>> (position & 7)) & 1) != 0;
    }
  }

  private static void extractValues(
      long[] headers, int headerShift, long[] positions, long base, int count, long[] values) {
    for (int row = 0; row < count; row++) {
      // The shift uses only the low six bits of the header.
      long mask = (1L << (headers[row] >>> headerShift)) - 1;
      values[row] = base + ((values[row] >>> (positions[row] & 7)) & mask);
    }
  }
}
