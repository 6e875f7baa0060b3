package dev.keelson.connectors.jdbc;

import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.publish.PostgresCommitter;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import java.util.Optional;

/** Writes a PostgreSQL table. Tasks stage rows, and one transaction applies each commit. */
record PostgresSink(PostgresSinkDefinition definition) implements TableSink {
  @Override
  public String getTableIdentity() {
    return definition.getTableIdentity();
  }

  @Override
  public String resolveCanonicalIdentity() {
    return definition
        .database()
        .runQuery(
            "write " + getTableIdentity(),
            session ->
                TableName.resolveName(session, definition.tableName())
                    .readCanonicalIdentity(session));
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return new RowStagingWriter(definition.context(), jobId, writerName);
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new PostgresCommitter(definition, token);
  }

  /** An append overwrites nothing, so it needs no conflict detection. */
  @Override
  public Optional<ReadSet.Scan> trackScan(TableSource source) {
    if (definition.mode() == Mode.APPEND || !(source instanceof PostgresSource input)) {
      return Optional.empty();
    }
    return definition
        .database()
        .runQuery(
            "write " + getTableIdentity(),
            session -> {
              TableName name = TableName.resolveName(session, definition.tableName());
              return input.trackTable(name, name.readCanonicalIdentity(session));
            })
        .map(uri -> ReadSet.Scan.newBuilder().setFingerprintUri(uri).build());
  }
}
