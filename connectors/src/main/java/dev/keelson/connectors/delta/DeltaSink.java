package dev.keelson.connectors.delta;

import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.publish.DeltaCommitter;
import dev.keelson.connectors.delta.write.DeltaWriterFactory;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;

/** Writes a Delta table. */
record DeltaSink(DeltaTarget target) implements TableSink {
  @Override
  public String getTableIdentity() {
    return target.tableUri();
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return new DeltaWriterFactory(target).createWriter(jobId, writerName);
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new DeltaCommitter(target, token);
  }
}
