package dev.keelson.connectors.file.monitor;

import dev.keelson.spi.TableOptions;
import java.util.Locale;

/** What a monitored directory does with a new file that may be either a copy or new input. */
public enum RepeatedTextPolicy {
  FAIL,
  READ,
  /** Reads only what follows the repeated text. */
  SKIP;

  public static final String OPTION = "source.on-repeated-text";

  public static RepeatedTextPolicy parseOption(TableOptions options) {
    return valueOf(options.getChoice(OPTION, "fail", "read", "skip").toUpperCase(Locale.ROOT));
  }
}
