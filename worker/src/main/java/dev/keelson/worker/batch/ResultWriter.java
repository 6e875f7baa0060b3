package dev.keelson.worker.batch;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores a task's rows for the client: in the report if they are few, otherwise in storage. */
final class ResultWriter implements Operator {
  /** The rows that all tasks of a stage together send to the leader. */
  private static final int MAX_INLINE_STAGE_BYTES = 4 << 20;

  private static final int MIN_INLINE_TASK_BYTES = 256;
  private static final int MAX_INLINE_TASK_BYTES = 32 << 10;

  private final int resultIndex;
  private final int maxInlineBytes;
  private final ObjectStore objectStore;
  private final String uri;
  private final Consumer<ResultOutput> outputConsumer;
  private final ByteArrayOutputStream inlineContent = new ByteArrayOutputStream();
  private final ResultFile.Writer writer = new ResultFile.Writer(new Destination());
  private @Nullable ObjectUpload upload;

  ResultWriter(
      int resultIndex,
      int taskCount,
      ObjectStore objectStore,
      String uri,
      Consumer<ResultOutput> outputConsumer) {
    this.resultIndex = resultIndex;
    this.objectStore = objectStore;
    this.uri = uri;
    this.maxInlineBytes =
        Math.clamp(
            MAX_INLINE_STAGE_BYTES / taskCount, MIN_INLINE_TASK_BYTES, MAX_INLINE_TASK_BYTES);
    this.outputConsumer = outputConsumer;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    writer.addSmallBlocks(batch);
  }

  @Override
  public void finishInput(int inputIndex) {
    writer.finish();
    ResultOutput.Builder output =
        ResultOutput.newBuilder().setResultIndex(resultIndex).setRowCount(writer.getRowCount());
    if (upload == null) {
      output.setContent(ByteString.copyFrom(inlineContent.toByteArray()));
    } else {
      output.setUri(upload.completeUniqueName().uri());
    }
    outputConsumer.accept(output.build());
  }

  @Override
  public void close() {
    if (upload != null) {
      upload.close();
    }
  }

  private final class Destination extends OutputStream {
    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (upload == null && inlineContent.size() + length > maxInlineBytes) {
        upload = objectStore.createUpload(uri);
        upload.write(inlineContent.toByteArray(), 0, inlineContent.size());
      }
      if (upload == null) {
        inlineContent.write(bytes, offset, length);
      } else {
        upload.write(bytes, offset, length);
      }
    }
  }
}
