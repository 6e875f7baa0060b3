package dev.keelson.connectors.table.format;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableCommands;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A table that a job writes, as the job declares it. */
public record TableTarget(
    ConnectorContext context,
    TableFormat format,
    TableLayout layout,
    SinkDefinition definition,
    List<Integer> keyIndexes,
    boolean skipsLostFiles) {

  public static final String CHANGE_DATA_DIRECTORY = "_change_data";
  private static final String REWRITE_PIN_SUFFIX = "#rewrite";
  private static final String VACUUM_PIN_SUFFIX = "#vacuum";

  /** A file's deletion time precedes its commit, and may come from another node's clock. */
  private static final Duration PIN_MARGIN = Duration.ofMinutes(10);

  public SinkDefinition.Mode mode() {
    return definition.getMode();
  }

  public ReadSet readSet() {
    return definition.getReadSet();
  }

  public static TableTarget createTarget(
      ConnectorContext context, TableFormat format, SinkDefinition sink, boolean skipsLostFiles) {
    TableDefinition table = sink.getTable();
    return new TableTarget(
        context,
        format,
        TableLayout.createLayout(table),
        sink,
        Ints.asList(TableColumns.findIndexes(table, table.getPrimaryKeyList())),
        skipsLostFiles);
  }

  public String getTableUri() {
    return format.getTableUri();
  }

  /** Returns the store of the table's files. The context has that of the job's directory. */
  public ObjectStore getStore() {
    return format.getStore();
  }

  public List<String> getKeyColumnNames() {
    return keyIndexes.stream().map(index -> layout.columns().get(index).name()).toList();
  }

  /** Returns the write format with which the job was planned. */
  public TableWriteFormat getPlannedFormat() {
    return Messages.parseMessage(TableWriteFormat.parser(), definition.getTable().getWriteFormat());
  }

  public String getStagingUri(String jobId) {
    return getTableUri() + "/job-" + jobId;
  }

  public String getChangeStagingUri(String jobId) {
    return getTableUri() + "/" + CHANGE_DATA_DIRECTORY + "/job-" + jobId;
  }

  public TableLog openLog() {
    return format.openLog(context::createMemoryReservation);
  }

  /** Names the pin that a job holds while it reads this table in order to overwrite it. */
  public String getRewritePinName() {
    return ObjectUris.resolveCanonicalUri(getTableUri()) + REWRITE_PIN_SUFFIX;
  }

  public boolean hasRewritePin() {
    return findOldestPinMillis(REWRITE_PIN_SUFFIX).isPresent();
  }

  /**
   * Names the pin that VACUUM holds in place of a reader's, which would keep what it must delete.
   */
  public String getVacuumPinName() {
    return ObjectUris.resolveCanonicalUri(getTableUri()) + VACUUM_PIN_SUFFIX;
  }

  public boolean hasVacuumPin() {
    return findOldestPinMillis(VACUUM_PIN_SUFFIX).isPresent();
  }

  /**
   * Returns the time after which removed files and commits must stay. An unfinished job reads the
   * files of its version, and checks the commits after it for conflicts.
   */
  public long getPinCutoffMillis() {
    return Math.min(getReaderCutoffMillis(), getCutoffMillis(VACUUM_PIN_SUFFIX));
  }

  /**
   * Returns the latest removal time of the files that the sink's VACUUM deletes at {@code
   * nowMillis}.
   */
  public long computeVacuumCutoffMillis(TableSnapshot snapshot, long nowMillis) {
    TableCommand.Vacuum vacuum =
        TableCommands.findVacuum(definition.getCommandsList()).orElseThrow();
    long retentionMillis =
        vacuum.hasRetentionMillis()
            ? vacuum.getRetentionMillis()
            : format
                .resolveRetention(snapshot)
                .fileRetention()
                .orElseThrow(
                    () ->
                        new KeelsonException(
                            ErrorCode.INVALID_OPTION,
                            "The %s of %s cannot be parsed; use VACUUM ... RETAIN n HOURS"
                                .formatted(
                                    format.getTerms().fileRetentionProperty(), getDisplayName())))
                .toMillis();
    // Without a retention, no other writer's clock must keep a file.
    return retentionMillis == 0 ? Long.MAX_VALUE : nowMillis - retentionMillis;
  }

  /** Like {@link #getPinCutoffMillis}, for the jobs other than VACUUM. */
  public long getReaderCutoffMillis() {
    return getCutoffMillis("");
  }

  private long getCutoffMillis(String suffix) {
    OptionalLong pinMillis = findOldestPinMillis(suffix);
    return pinMillis.isPresent() ? pinMillis.getAsLong() - PIN_MARGIN.toMillis() : Long.MAX_VALUE;
  }

  /** Jobs of earlier releases have pinned the table under the path that they declared. */
  private OptionalLong findOldestPinMillis(String suffix) {
    return Stream.of(getTableUri(), ObjectUris.resolveCanonicalUri(getTableUri()))
        .flatMapToLong(uri -> context.pins().findOldestPinMillis(uri + suffix).stream())
        .min();
  }

  public String getDisplayName() {
    return format.getDisplayName();
  }
}
