package dev.keelson.master.state;

import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;

/** Numbers commits and garbage entries in log order. Only used while a record is applied. */
final class SequenceCounter implements StateComponent {
  private long lastNumber;

  long getLastNumber() {
    return lastNumber;
  }

  long allocateNumber() {
    return ++lastNumber;
  }

  @Override
  public void applyRecord(LogRecord record) {}

  @Override
  public void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.setLastSequenceNumber(lastNumber);
  }

  @Override
  public void restoreSnapshot(StateSnapshot snapshot) {
    lastNumber = snapshot.getLastSequenceNumber();
  }
}
