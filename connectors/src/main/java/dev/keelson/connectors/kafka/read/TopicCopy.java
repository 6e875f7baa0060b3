package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.protocol.connector.TableCopySplit;
import dev.keelson.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The copy of a topic in storage. Numbered files hold undecoded records. For each file and each
 * view, a selection has one bit per record, which is set if the record is a row of the view. Every
 * object ends with its CRC32C.
 */
public record TopicCopy(KafkaTable table, ObjectStore store, String uri) {
  static final int TARGET_FILE_BYTES = 2_000_000;

  /** Emits the rows of one split of the view {@code viewIndex}. */
  public void readSplit(
      TableCopySplit split,
      int viewIndex,
      RecordLayout layout,
      List<Field> columns,
      BatchConsumer output) {
    StrictDecoder values = new StrictDecoder(table, layout, columns, output);
    int fileCount = readObject("file-count").readInt();
    for (int fileIndex = split.getSplitIndex();
        fileIndex < fileCount;
        fileIndex += split.getSplitCount()) {
      ByteReader bits = readObject(getSelectionName(viewIndex, fileIndex));
      BitSet selection = BitSet.valueOf(bits.readBytes(bits.getRemainingBytes()));
      if (!selection.isEmpty()) {
        readRecords(fileIndex, selection::get, values);
      }
    }
    values.flushRows();
  }

  static void appendRecord(RawRecord record, ByteWriter file) {
    file.writeVarint(record.partition);
    file.writeVarint(record.offset);
    file.writeVarint(record.timestampMillis);
    file.writeVarint((long) record.end - record.getHeadersStart());
    file.writeVarint((long) record.keyLength - RawRecord.ABSENT);
    file.writeBytes(record.bytes, record.keyStart, Math.max(0, record.keyLength));
    file.writeVarint((long) record.valueLength - RawRecord.ABSENT);
    file.writeBytes(record.bytes, record.valueStart, record.end - record.valueStart);
  }

  /** Emits the records whose indexes in the file satisfy {@code isSelected}. */
  void readRecords(int fileIndex, IntPredicate isSelected, RecordConsumer output) {
    ByteReader input = readObject(fileIndex + ".records");
    RawRecord record = new RawRecord();
    for (int recordIndex = 0; input.hasRemaining(); recordIndex++) {
      int partition = input.readCount(Integer.MAX_VALUE);
      if (partition != record.partition) {
        output.finishRecords();
      }
      record.partition = partition;
      record.offset = input.readVarint();
      record.timestampMillis = input.readVarint();
      long headerBytes = input.readVarint();
      record.readKey(input, input.readVarint() + RawRecord.ABSENT);
      record.readValue(input, input.readVarint() + RawRecord.ABSENT);
      input.skipBytes(headerBytes);
      record.end = input.getPosition();
      if (isSelected.test(recordIndex)) {
        output.acceptRecord(record);
      }
    }
    output.finishRecords();
  }

  void writeRecords(int fileIndex, ByteWriter records) {
    writeObject(fileIndex + ".records", records.getArray(), records.getSize());
  }

  void writeSelection(int viewIndex, int fileIndex, BitSet selection) {
    byte[] bits = selection.toByteArray();
    writeObject(getSelectionName(viewIndex, fileIndex), bits, bits.length);
  }

  void writeFileCount(int fileCount) {
    ByteWriter content = new ByteWriter(Integer.BYTES);
    content.writeInt(fileCount);
    writeObject("file-count", content.getArray(), content.getSize());
  }

  private static String getSelectionName(int viewIndex, int fileIndex) {
    return fileIndex + ".selection-" + viewIndex;
  }

  private void writeObject(String name, byte[] bytes, int length) {
    ByteBuffer content = ByteBuffer.allocate(length + Integer.BYTES);
    content.put(bytes, 0, length).putInt(BatchCodec.computeChecksum(bytes, 0, length));
    store.writeObject(uri + "/" + name, content.array());
  }

  private ByteReader readObject(String name) {
    byte[] content =
        store
            .readObject(uri + "/" + name)
            .orElseThrow(() -> createFileError(ErrorCode.PATH_NOT_FOUND, name, "is missing"));
    int length = content.length - Integer.BYTES;
    if (length < 0
        || ByteBuffer.wrap(content).getInt(length)
            != BatchCodec.computeChecksum(content, 0, length)) {
      throw createFileError(ErrorCode.CORRUPT_DATA, name, "has a wrong checksum");
    }
    return new ByteReader(content, 0, length);
  }

  private KeelsonException createFileError(ErrorCode code, String name, String problem) {
    return new KeelsonException(
        code, "The file %s/%s of the copy of %s %s".formatted(uri, name, table, problem));
  }
}
