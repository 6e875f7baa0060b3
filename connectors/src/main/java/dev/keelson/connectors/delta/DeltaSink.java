package dev.keelson.connectors.delta;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.delta.integrity.DetachedCommits;
import dev.keelson.connectors.delta.metadata.DeltaCompatibility;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.publish.DeltaCommitter;
import dev.keelson.connectors.delta.schema.ColumnNameCheck;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.StoredPrimaryKey;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.connectors.delta.write.DeltaWriterFactory;
import dev.keelson.connectors.delta.write.RowRemover;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.SinkModes;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Writes a Delta table. */
record DeltaSink(DeltaTarget target, List<String> ignoredProperties) implements TableSink {
  @Override
  public String getTableIdentity() {
    return target.tableUri();
  }

  @Override
  public String resolveCanonicalIdentity() {
    return ObjectUris.resolveCanonicalUri(target.tableUri());
  }

  /** An upsert finds the values of its omitted columns one hash partition at a time. */
  @Override
  public boolean keepsRowOrder() {
    return target.definition().getOmittedColumnsList().isEmpty();
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return DeltaWriterFactory.createWriter(target, jobId, writerName);
  }

  @Override
  public SinkWriter createRowRemover(String jobId, String writerName, TaskServices task) {
    return new RowRemover(target, jobId, writerName, task);
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new DeltaCommitter(target, token);
  }

  @Override
  public Optional<ReadSet.Scan> trackScan(TableSource source) {
    if (!(source instanceof DeltaSource table) || !isTarget(table.getTableUri())) {
      return Optional.empty();
    }
    if (SinkModes.replacesRows(target.mode()) || target.mode() == Mode.ROW_CHANGES) {
      target.context().pins().pinTable(target.getRewritePinName());
    }
    target.context().pins().pinTable(resolveCanonicalIdentity());
    DeltaSnapshot snapshot = table.getSnapshot();
    return Optional.of(
        ReadSet.Scan.newBuilder()
            .setTableVersion(snapshot.getVersion())
            .setSchemaFingerprint(snapshot.getSchemaFingerprint())
            .build());
  }

  @Override
  public TableDefinition resolveColumnNames(TableDefinition table) {
    try (DeltaLog log = target.openLog()) {
      DeltaSnapshot snapshot = log.refreshSnapshot();
      DeltaProtocol.checkWritable(snapshot);
      TablePropertyCheck.checkProperties(snapshot, ignoredProperties);
      JsonNode schema = snapshot.getSchema();
      TableDefinition resolved = table;
      if (SinkModes.definesSchema(target.mode()) || !snapshot.exists()) {
        ColumnNameCheck.checkNames(target, schema);
        schema = ColumnProperties.createSchema(target, schema);
      } else {
        StoredPrimaryKey.checkDeclaredKey(target, snapshot);
        resolved = DeltaCompatibility.adoptStoredNames(snapshot, table);
      }
      ColumnProperties.checkNestedConstraints(schema, target);
      return ColumnProperties.adoptLengths(schema, resolved);
    }
  }

  /** Refuses, without I/O, a definition from which no table can be created. */
  void validateCreation() {
    ColumnNameCheck.checkNames(target, DeltaSchema.encodeColumns(List.of()));
  }

  @Override
  public List<String> listWarnings() {
    try (DeltaLog log = target.openLog()) {
      List<String> warnings = new ArrayList<>(DetachedCommits.listWarnings(log.getFiles()));
      if (target.mode() == Mode.REPLACE && target.layout().partitionIndexes().isEmpty()) {
        List<String> names = log.refreshSnapshot().getPartitionColumnNames();
        if (!names.isEmpty()) {
          warnings.add(
              "%s will no longer be partitioned; to keep its partitioning, add PARTITIONED BY (%s)"
                  .formatted(target.getDisplayName(), String.join(", ", names)));
        }
      }
      return warnings;
    }
  }

  /** A symbolic link gives a table a second path. */
  private boolean isTarget(String uri) {
    if (!ObjectUris.isFileUri(uri) || !ObjectUris.isFileUri(target.tableUri())) {
      return uri.equals(target.tableUri());
    }
    try {
      return Files.isSameFile(ObjectUris.toPath(uri), ObjectUris.toPath(target.tableUri()));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw LocalFiles.translateFailure("resolve", target.tableUri(), e);
    }
  }
}
