package dev.keelson.worker.publish;

import dev.keelson.spi.TablePins;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;

/** The pins that the leader sent with a publisher's latest request. Thread-safe. */
final class ReportedPins implements TablePins {
  /** A sink allows for pins that it does not know yet, with a margin that is longer than this. */
  private static final Duration MAX_REPORT_AGE = Duration.ofMinutes(1);

  private record PinReport(long timeMillis, Map<String, Long> pinMillisByTable) {}

  private volatile PinReport report = new PinReport(0, Map.of());

  void setPins(Map<String, Long> pinMillisByTable) {
    report = new PinReport(System.currentTimeMillis(), pinMillisByTable);
  }

  @Override
  public void pinTable(String tableIdentity) {
    throw new UnsupportedOperationException("A publisher cannot pin table " + tableIdentity);
  }

  @Override
  public OptionalLong findOldestPinMillis(String tableIdentity) {
    PinReport current = report;
    Long pinMillis = current.pinMillisByTable().get(tableIdentity);
    if (pinMillis != null) {
      return OptionalLong.of(pinMillis);
    }
    // During a long commit or a pause, a job may have pinned the table right after the report.
    return System.currentTimeMillis() - current.timeMillis() > MAX_REPORT_AGE.toMillis()
        ? OptionalLong.of(current.timeMillis())
        : OptionalLong.empty();
  }
}
