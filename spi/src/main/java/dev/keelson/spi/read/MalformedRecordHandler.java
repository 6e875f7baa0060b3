package dev.keelson.spi.read;

/** Decides what happens to a stream record that cannot be decoded. */
@FunctionalInterface
public interface MalformedRecordHandler {
  /** Returns if the record is accounted for and reading may continue; throws otherwise. */
  void handleRecord(String partition, long offset, byte[] record, String reason);

  /**
   * Like {@link #handleRecord}, for a record that deletes earlier rows. An error gives {@code
   * advice}, because setting the record aside would leave those rows in the results.
   */
  default void handleDeletion(String partition, long offset, String reason, String advice) {
    handleRecord(partition, offset, new byte[0], reason);
  }

  /** Like {@link #handleRecord}, for input from {@code offset} that the source no longer has. */
  default void handleLostInput(String partition, long offset, String reason) {
    handleRecord(partition, offset, new byte[0], reason);
  }
}
