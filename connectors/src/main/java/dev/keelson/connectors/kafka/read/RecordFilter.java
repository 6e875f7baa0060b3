package dev.keelson.connectors.kafka.read;

import java.util.function.Predicate;

/** Passes on the records that satisfy {@code condition}, which is evaluated once for each. */
record RecordFilter(Predicate<RawRecord> condition, RecordConsumer output)
    implements RecordConsumer {
  @Override
  public void acceptRecord(RawRecord record) {
    if (condition.test(record)) {
      output.acceptRecord(record);
    }
  }

  @Override
  public void finishRecords() {
    output.finishRecords();
  }
}
