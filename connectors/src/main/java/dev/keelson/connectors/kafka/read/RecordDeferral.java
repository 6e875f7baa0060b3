package dev.keelson.connectors.kafka.read;

/**
 * Thrown by a {@link RecordConsumer} that cannot accept its current record yet. The next read
 * starts at that record.
 */
final class RecordDeferral extends RuntimeException {
  private static final long serialVersionUID = 1;

  RecordDeferral() {
    super(null, null, false, false);
  }
}
