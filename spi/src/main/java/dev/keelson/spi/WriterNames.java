package dev.keelson.spi;

import java.util.HexFormat;
import java.util.UUID;

/** Creates the names for {@link TableSink#createWriter}. */
public final class WriterNames {
  private WriterNames() {}

  /**
   * Appends a random suffix to {@code attemptName}. A restored master log repeats epochs and
   * attempt numbers, and its tasks must not replace committed files.
   */
  public static String createUniqueName(String attemptName) {
    return attemptName
        + "-"
        + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), 12);
  }
}
