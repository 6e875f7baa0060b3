package dev.keelson.connectors.iceberg;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.iceberg.metadata.IcebergErrors;
import dev.keelson.connectors.iceberg.rest.RestCatalog;
import dev.keelson.protocol.connector.IcebergTarget;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Drops a schema, or drops or renames a table, once its job's commit is decided. The catalog's
 * state is the marker: the change is applied if the name no longer has the table's id. The REST
 * specification has no requirements for these requests, so they cannot be fenced.
 */
record NameChangeSink(RestTable subject, String identity) implements TableSink {
  @Override
  public String getTableIdentity() {
    return identity;
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return new SinkWriter() {
      @Override
      public void addBatch(RowBatch batch) {
        Preconditions.checkArgument(batch.getRowCount() == 0, "%s takes no rows", subject.name());
      }

      @Override
      public List<ByteString> prepareCommit() {
        return List.of();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new Committer();
  }

  private boolean isSchema() {
    return subject.target().getName().isEmpty();
  }

  private Optional<TableIdentifier> findNewName() {
    IcebergTarget target = subject.target();
    return target.getIsDropped()
        ? Optional.empty()
        : Optional.of(
            TableIdentifier.of(
                Namespace.of(target.getNewNamespaceList().toArray(String[]::new)),
                target.getNewName()));
  }

  private boolean isApplied() {
    if (isSchema()) {
      return subject.getCatalog().loadNamespace(subject.getNamespace()).isEmpty();
    }
    return findNewName()
        .map(name -> subject.loadAs(name).isPresent())
        .orElseGet(() -> subject.loadTable().isEmpty());
  }

  private void checkPreconditions() {
    RestCatalog catalog = subject.getCatalog();
    if (isSchema()
        && !(catalog.listTables(subject.getNamespace()).isEmpty()
            && catalog.listNamespaces(subject.getNamespace()).isEmpty())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Schema %s is not empty; drop its tables in an earlier script".formatted(subject.name()));
    }
    if (findNewName().orElse(null) instanceof TableIdentifier name
        && (subject.loadTable().isEmpty() || catalog.loadTable(name).isPresent())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Cannot rename %s to %s, because another client has changed one of the names"
              .formatted(subject.name(), name));
    }
  }

  private final class Committer implements SinkCommitter {
    @Override
    public void fenceTable() {}

    @Override
    public void verifyCommit(SinkCommit commit) {
      if (!isApplied()) {
        checkPreconditions();
      }
    }

    @Override
    public void publishCommit(SinkCommit commit) {
      if (isApplied()) {
        return;
      }
      checkPreconditions();
      commit.writeTracker().beginWrite();
      try {
        if (isSchema()) {
          subject.getCatalog().dropNamespace(subject.getNamespace());
        } else {
          findNewName()
              .ifPresentOrElse(
                  name -> subject.getCatalog().renameTable(subject.getIdentifier(), name),
                  () -> subject.getCatalog().dropTable(subject.getIdentifier()));
        }
      } catch (KeelsonException e) {
        if (!IcebergErrors.isRefusal(e)) {
          throw e;
        }
        // The delayed request of an earlier attempt may have caused the refusal.
        if (!isApplied()) {
          commit.writeTracker().reportFailedWrite();
          throw e;
        }
      }
    }

    @Override
    public boolean probeCommit(SinkCommit commit) {
      if (!isApplied()) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "%s still exists, but a request that was sent could still drop or rename it"
                .formatted(subject.name()));
      }
      return true;
    }

    @Override
    public boolean probeCommitWithoutPendingWrite(SinkCommit commit) {
      return isApplied();
    }

    @Override
    public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {}

    @Override
    public void close() {}
  }
}
