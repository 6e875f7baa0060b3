package dev.keelson.spi.read;

/** Decides what happens to a stream record that cannot be decoded. */
@FunctionalInterface
public interface MalformedRecordHandler {
  /** Returns if the record is accounted for and reading may continue; throws otherwise. */
  void handleRecord(String partition, long offset, byte[] record, String reason);

  /** Like {@link #handleRecord}, for input from {@code offset} that the source no longer has. */
  default void handleLostInput(String partition, long offset, String reason) {
    handleRecord(partition, offset, new byte[0], reason);
  }
}
