package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.LineageCheckpointUris;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.StoredOutput;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Copies whole output files, for lineage checkpoints and for draining. Its methods block. */
public final class OutputCopier {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int DOWNLOAD_RANGE_BYTES = 4 << 20;

  private final OutputStore outputs;
  private final ConnectorContext storage;

  public OutputCopier(OutputStore outputs, ConnectorContext storage) {
    this.outputs = outputs;
    this.storage = storage;
  }

  /** Returns the read of the output file of the task of {@code attempt}. */
  public static SliceRead createFileRead(AttemptId attempt) {
    return SliceRead.newBuilder()
        .setStage(attempt.getStage())
        .setMapStart(attempt.getTaskIndex())
        .setMapEnd(attempt.getTaskIndex() + 1)
        .setIsWholeFile(true)
        .setIncludesCopies(true)
        .setIsBackground(true)
        .build();
  }

  /** Stores the complete {@code input} of {@link #createFileRead} as an output of this worker. */
  public MapOutput storeReplica(Assignment assignment, ExchangeInput input) {
    try (OutputFileWriter file = outputs.createWriter(assignment.getAttempt(), false)) {
      readChunks(input.data, file::appendBytes);
      return file.finishCopy(createResult(assignment));
    }
  }

  /** Writes the intact ones of the assignment's outputs to one object, one after another. */
  public AttemptResult uploadOutputs(Assignment assignment) {
    AttemptId attempt = assignment.getAttempt();
    String uri = getObjectUri(attempt.getStage(), attempt.getEpoch(), attempt.getSequenceNumber());
    AttemptResult.Builder result = createResult(assignment);
    long startNanos = System.nanoTime();
    try (ObjectUpload upload = storage.objectStore().createUpload(uri)) {
      long position = 0;
      for (int taskIndex : assignment.getUploadTaskIndexesList()) {
        SliceRead read = createFileRead(attempt.toBuilder().setTaskIndex(taskIndex).build());
        SliceData data = outputs.selectData(read.toBuilder().setVerifiesChecksums(true).build());
        if (data.getMapCount() > 0) {
          readChunks(data, (bytes, start, end) -> upload.write(bytes, start, end - start));
          result
              .addStoredOutputsBuilder()
              .setTaskIndex(taskIndex)
              .setEpoch(attempt.getEpoch())
              .setSequenceNumber(attempt.getSequenceNumber())
              .setPosition(position)
              .setLength(data.getByteCount());
          position += data.getByteCount();
        }
      }
      if (position == 0) {
        throw new KeelsonException(
            ErrorCode.PATH_NOT_FOUND, "This worker holds no intact output to upload to " + uri);
      }
      upload.complete();
    }
    return result
        .setRunTimeMicros(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos))
        .build();
  }

  public MapOutput downloadOutput(Assignment assignment) {
    StoredOutput stored = assignment.getStoredOutput();
    String uri =
        getObjectUri(
            assignment.getAttempt().getStage(), stored.getEpoch(), stored.getSequenceNumber());
    long end = stored.getPosition() + stored.getLength();
    ObjectMetadata object =
        storage
            .objectStore()
            .getMetadata(uri)
            .filter(metadata -> metadata.length() >= end)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND,
                        "Lineage checkpoint %s does not exist or has fewer than %d bytes"
                            .formatted(uri, end)));
    byte[] buffer = new byte[(int) Math.min(stored.getLength(), DOWNLOAD_RANGE_BYTES)];
    try (OutputFileWriter file = outputs.createWriter(assignment.getAttempt(), false)) {
      for (long position = stored.getPosition(); position < end; position += buffer.length) {
        int count = (int) Math.min(buffer.length, end - position);
        storage.objectStore().readRange(object, position, ByteBuffer.wrap(buffer, 0, count));
        file.appendBytes(buffer, 0, count);
      }
      return file.finishCopy(createResult(assignment));
    }
  }

  private static void readChunks(SliceData data, Chunk.PieceConsumer consumer) {
    byte[] buffer = new byte[(int) Math.min(data.getByteCount(), BUFFER_BYTES)];
    try {
      for (Chunk chunk : data.getChunks()) {
        chunk.readBytes(buffer, consumer);
      }
    } catch (IOException e) {
      throw new InvalidInputException(e.toString(), e);
    }
  }

  private static AttemptResult.Builder createResult(Assignment assignment) {
    return AttemptResult.newBuilder()
        .setAttempt(assignment.getAttempt())
        .setKind(assignment.getKind());
  }

  private String getObjectUri(StageKey stage, long epoch, long sequenceNumber) {
    return LineageCheckpointUris.getObjectUri(
        storage.getJobDirectory(stage.getJobId()), stage, epoch, sequenceNumber);
  }
}
