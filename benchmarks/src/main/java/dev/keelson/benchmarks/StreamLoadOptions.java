package dev.keelson.benchmarks;

import picocli.CommandLine.Option;

/** The options of a benchmark's billing stream. */
final class StreamLoadOptions {
  @Option(names = "--events-per-second", paramLabel = "N", description = "The stream's rate.")
  int eventsPerSecond = 300_000;

  @Option(
      names = "--checkpoint-millis",
      paramLabel = "N",
      description = "The stream's checkpoint interval.")
  long checkpointMillis;

  StreamLoadOptions(long defaultCheckpointMillis) {
    checkpointMillis = defaultCheckpointMillis;
  }
}
