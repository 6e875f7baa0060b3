package dev.keelson.columnar;

import java.util.zip.CRC32C;

/**
 * The encoding of rows on disk and on the network. {@link BatchEncoder} and {@link BatchDecoder}
 * reuse their buffers; the methods here are for single batches.
 *
 * <pre>
 * block   = payloadLength:int32 payload crc32c(payload):int32
 * payload = rowCount:varint columnCount:varint columnHeader:byte* layout rows column*
 * layout  = ([entryCount:varint strings] field+)* (columnIndex:varint referenceIndex:varint factor:varint)*
 * column  = values | valueCount:varint [rowIndexes values]
 * values  = [nullBitmap] (integers | highWords lowWords | strings | entryCount:varint strings indexes)
 *           | runCount:varint integers lengths
 * rows    = the first 64 bits of every row, then the next 64, ..., then the bit-packed remainders
 * strings = lengths bytes
 * </pre>
 *
 * Integers, words, lengths and indexes use {@link IntegerCodec}. A NULL row has only its bit, and
 * in a dictionary column an index. Blocks can be concatenated. The container of the blocks carries
 * the format version.
 *
 * <p>The layout and the rows are empty unless {@link PackedBlockEncoder} wrote the block. The
 * {@link RowLayout} describes each inline column, which has no further bytes: its fields are the
 * headers of {@link PackedField}s, whose codes are the next bits of each row. Then come the {@link
 * ColumnPrediction}s, which count as the last columns and have their own column headers. The second
 * form of a column is for one that is mostly NULL, and for the remainders of a prediction's
 * outliers.
 */
public final class BatchCodec {
  /** The size of a block's length and checksum. */
  public static final int FRAMING_BYTES = 2 * Integer.BYTES;

  public static final int MAX_BLOCK_ROW_COUNT = 1 << 24;

  // A column header is one of these encodings, plus flags.
  static final int LONG_ENCODING = 0;
  static final int INT128_ENCODING = 1;
  static final int PLAIN_BYTES_ENCODING = 2;
  static final int DICTIONARY_ENCODING = 3;
  static final int RUN_LENGTH_ENCODING = 4;
  static final int ENCODING_MASK = 0x0F;
  static final int IS_PREDICTION = 0x10;
  static final int IS_SPARSE = 0x20;
  static final int IS_INLINE = 0x40;
  static final int HAS_NULLS = 0x80;

  private BatchCodec() {}

  /** Returns {@code batch} as one block. */
  public static byte[] encode(RowBatch batch) {
    ByteWriter output = new ByteWriter(64 + 2 * batch.getRowCount() * batch.getColumnCount());
    new BatchEncoder().writeBlock(batch, output);
    return output.toByteArray();
  }

  /**
   * Returns the rows of the one or more blocks in {@code bytes}.
   *
   * @throws KeelsonException with {@code CORRUPT_DATA} if a checksum or a length is wrong
   */
  public static RowBatch decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    BatchDecoder decoder = new BatchDecoder(0);
    do {
      decoder.readBlock(input);
    } while (input.hasRemaining());
    return decoder.buildBatch();
  }

  /** Returns the CRC32C of {@code bytes[offset..offset + length)}. */
  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
