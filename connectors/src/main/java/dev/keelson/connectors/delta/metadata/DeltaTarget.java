package dev.keelson.connectors.delta.metadata;

import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A Delta table that a job writes, as the job declares it. */
public record DeltaTarget(
    ConnectorContext context,
    String tableUri,
    ParquetFormat format,
    TableLayout layout,
    SinkDefinition definition,
    List<Integer> keyIndexes,
    DeltaRetention retention,
    boolean skipsLostFiles) {
  private static final String REWRITE_PIN_SUFFIX = "#rewrite";

  /** A file's deletion time precedes its commit, and may come from another node's clock. */
  private static final Duration PIN_MARGIN = Duration.ofMinutes(10);

  public SinkDefinition.Mode mode() {
    return definition.getMode();
  }

  public ReadSet readSet() {
    return definition.getReadSet();
  }

  public ObjectStore getStore() {
    return context.objectStore();
  }

  public String getStagingUri(String jobId) {
    return tableUri + "/job-" + jobId;
  }

  public DeltaLog openLog() {
    return new DeltaLog(context, format, tableUri);
  }

  /** Names the pin that a job holds while it reads this table in order to overwrite it. */
  public String getRewritePinName() {
    return ObjectUris.resolveCanonicalUri(tableUri) + REWRITE_PIN_SUFFIX;
  }

  public boolean hasRewritePin() {
    return findOldestPinMillis(REWRITE_PIN_SUFFIX).isPresent();
  }

  /**
   * Returns the time after which removed files and commits must stay. An unfinished job reads the
   * files of its version, and checks the commits after it for conflicts.
   */
  public long getPinCutoffMillis() {
    return findOldestPinMillis("").orElse(Long.MAX_VALUE) - PIN_MARGIN.toMillis();
  }

  /** Jobs of earlier releases have pinned the table under the path that they declared. */
  private OptionalLong findOldestPinMillis(String suffix) {
    return Stream.of(tableUri, ObjectUris.resolveCanonicalUri(tableUri))
        .flatMapToLong(uri -> context.pins().findOldestPinMillis(uri + suffix).stream())
        .min();
  }

  public String getDisplayName() {
    return "Delta table " + tableUri;
  }
}
