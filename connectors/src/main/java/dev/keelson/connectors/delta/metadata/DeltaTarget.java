package dev.keelson.connectors.delta.metadata;

import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.List;

/** A Delta table that a job writes, as the job declares it. */
public record DeltaTarget(
    ConnectorContext context,
    String tableUri,
    ParquetFormat format,
    TableLayout layout,
    SinkDefinition.Mode mode,
    List<Integer> keyIndexes,
    List<Integer> omittedIndexes,
    List<String> notNullColumns,
    DeltaRetention retention,
    ReadSet readSet,
    boolean skipsLostFiles) {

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
    return tableUri + "#rewrite";
  }

  public String getDisplayName() {
    return "Delta table " + tableUri;
  }
}
