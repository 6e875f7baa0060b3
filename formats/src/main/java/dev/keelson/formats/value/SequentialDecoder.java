package dev.keelson.formats.value;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.TextValues;
import java.util.List;

/** Decodes one record at a time into the sinks of its columns. */
public abstract class SequentialDecoder implements RecordDecoder {
  private final BatchParser batch;
  private final List<ValueSink> sinks;

  protected SequentialDecoder(List<Field> columns) {

    batch = new BatchParser(columns);
    sinks = ValueSink.createSinks(batch);
  }

  protected final List<ValueSink> getSinks() {
    return sinks;
  }

  /** Writes a value to every sink, or throws {@code MALFORMED_INPUT}. The array is padded. */
  protected abstract void decodeRecord(byte[] bytes, int start, int end);

  /** As {@link #decodeRecord}; see {@link RecordGroup#markTombstoneKey}. */
  protected void decodeTombstoneKey(byte[] bytes, int start, int end) {
    throw TextValues.createRecordError("the record has no value");
  }

  @Override
  public final void decodeRecords(RecordGroup records) {
    records.ensurePadding();
    for (int index = 0; index < records.getRecordCount(); index++) {
      try {
        if (records.isTombstoneKey(index)) {
          decodeTombstoneKey(records.getBytes(), records.getStart(index), records.getEnd(index));
        } else {
          decodeRecord(records.getBytes(), records.getStart(index), records.getEnd(index));
        }
        batch.finishRow(records.getEnd(index) - records.getStart(index));
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
          throw e;
        }
        records.addError(index, 0, String.valueOf(e.getMessage()));
      }
    }
  }

  @Override
  public final void flushRows(BatchConsumer output) {
    batch.flushRows(output);
  }
}
