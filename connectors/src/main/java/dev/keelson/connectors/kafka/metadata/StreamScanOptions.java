package dev.keelson.connectors.kafka.metadata;

import dev.keelson.spi.DataLossPolicy;
import java.time.Duration;

/**
 * The options of an unbounded read.
 *
 * @param skipsTombstones whether a tombstone is a dead letter instead of an error
 */
public record StreamScanOptions(
    OffsetSelector start,
    Duration discoveryInterval,
    DataLossPolicy dataLossPolicy,
    boolean skipsTombstones) {}
