package dev.keelson.connectors.file.read;

import dev.keelson.connectors.file.read.ContentChecksums.Comparison;
import dev.keelson.protocol.connector.FilePosition;
import java.time.Duration;

/**
 * How a file without a position relates to an original whose text it repeats.
 *
 * @param key the key of {@code original}
 * @param timeout for how long the file waits for the original's deletion, or for more text, before
 *     {@code outcome} applies
 */
record Repetition(
    String key, FilePosition original, Comparison comparison, Outcome outcome, Duration timeout) {
  /** A deletion of the original within this time can be the second half of a move. */
  static final Duration MOVE_TIMEOUT = Duration.ofMinutes(1);

  /** The timeout for a file that is probably new input. It covers a rename on S3. */
  static final Duration RENAME_TIMEOUT = Duration.ofSeconds(2);

  /** Of two originals with one timeout, that with the later constant decides. */
  enum Outcome {
    NEW_INPUT,
    /** New input, unless the original is deleted within {@link #MOVE_TIMEOUT}. */
    UNCONFIRMED_INPUT,
    UNDECIDED,
    MOVED
  }
}
