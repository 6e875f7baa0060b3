package dev.keelson.connectors.table;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.table.command.CommandSource;
import dev.keelson.connectors.table.command.CommandWriter;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.publish.TableCommitter;
import dev.keelson.connectors.table.write.RowInserter;
import dev.keelson.connectors.table.write.RowRemover;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.spi.write.TaskServices;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * Writes a table in any {@link TableFormat}. A subclass adds the format's checks of a job's plan.
 */
public abstract class TableFormatSink implements TableSink {
  protected final TableTarget target;

  protected TableFormatSink(TableTarget target) {
    this.target = target;
  }

  @Override
  public String getTableIdentity() {
    return target.getTableUri();
  }

  @Override
  public String resolveCanonicalIdentity() {
    return ObjectUris.resolveCanonicalUri(target.getTableUri());
  }

  /** An upsert finds the values of its omitted columns one hash partition at a time. */
  @Override
  public boolean keepsRowOrder() {
    return target.definition().getOmittedColumnsList().isEmpty();
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    // The committer merges the rows of an upsert into the table's files.
    return target.mode() == Mode.UPSERT
        ? new RowStagingWriter(target.context(), jobId, writerName)
        : new RowInserter(target, jobId, writerName, target.context()::createMemoryReservation);
  }

  @Override
  public SinkWriter createBatchWriter(
      SinkNode node, String jobId, String writerName, TaskServices task) {
    return switch (target.mode()) {
      case APPEND, CREATE, REPLACE, OVERWRITE, UPSERT -> createWriter(jobId, writerName);
      case ROW_CHANGES ->
          node.hasRowRemoval()
              ? new RowRemover(target, jobId, writerName, task)
              : new RowInserter(target, jobId, writerName, task.reservations());
      case COMMAND -> new CommandWriter(target, jobId, writerName, task);
      case UNRECOGNIZED -> throw SinkModes.createUnknownModeError();
    };
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new TableCommitter(target, token);
  }

  @Override
  public Optional<ReadSet.Scan> trackScan(TableSource source) {
    if (source instanceof CommandSource work && isTarget(work.tableUri())) {
      return Optional.of(pinVersion(work.snapshot().get()).build());
    }
    return source instanceof SnapshotSource table && !table.hasFixedVersion()
        ? trackCopiedScan(table)
        : Optional.empty();
  }

  @Override
  public Optional<ReadSet.Scan> trackCopiedScan(TableSource source) {
    return source instanceof SnapshotSource table && isTarget(table.getTableUri())
        ? Optional.of(
            pinVersion(
                    table.hasFixedVersion() ? table.resolveLatestSnapshot() : table.getSnapshot())
                .setIsQueryBesideCommand(target.mode() == Mode.COMMAND)
                .build())
        : Optional.empty();
  }

  private ReadSet.Scan.Builder pinVersion(TableSnapshot snapshot) {
    if (SinkModes.replacesRows(target.mode())
        || target.mode() == Mode.ROW_CHANGES
        || target.mode() == Mode.COMMAND) {
      target.context().pins().pinTable(target.getRewritePinName());
    }
    boolean isVacuum = TableCommands.findVacuum(target.definition().getCommandsList()).isPresent();
    target
        .context()
        .pins()
        .pinTable(isVacuum ? target.getVacuumPinName() : resolveCanonicalIdentity());
    return ReadSet.Scan.newBuilder()
        .setTableVersion(snapshot.getVersion())
        .setSchemaFingerprint(snapshot.getSchemaFingerprint());
  }

  @Override
  public List<String> listMissingColumns() {
    try (TableLog log = target.openLog()) {
      TableSnapshot snapshot = log.refreshSnapshot();
      return snapshot.exists()
          ? TableColumns.listMissingNames(
              target.layout().columns(),
              snapshot.getSchema().getFields().stream().map(Field::name).toList())
          : List.of();
    }
  }

  /** A symbolic link gives a table a second path. */
  private boolean isTarget(String uri) {
    if (!ObjectUris.isFileUri(uri) || !ObjectUris.isFileUri(target.getTableUri())) {
      return uri.equals(target.getTableUri());
    }
    try {
      return Files.isSameFile(ObjectUris.toPath(uri), ObjectUris.toPath(target.getTableUri()));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw LocalFiles.translateFailure("resolve", target.getTableUri(), e);
    }
  }
}
