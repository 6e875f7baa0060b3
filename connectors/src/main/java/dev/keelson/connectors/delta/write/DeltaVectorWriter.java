package dev.keelson.connectors.delta.write;

import dev.keelson.connectors.delta.metadata.DeltaDeletionVectors;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.formats.parquet.DeletedRows;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the deletion vector files of Delta's protocol. */
public final class DeltaVectorWriter implements DeletionVectorWriter {
  private static final int FORMAT_VERSION = 1;

  /** The offset of a vector is a 32-bit integer. */
  private static final long MAX_FILE_BYTES = 256 << 20;

  private final ObjectStore store;
  private final String directoryUri;
  private final List<StagedFile> completedFiles = new ArrayList<>();
  private @Nullable ObjectUpload upload;
  private String uri = "";
  private long length;

  public DeltaVectorWriter(ObjectStore store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  @Override
  public DeletionVector addVector(String dataUri, RoaringBitmap positions) {
    if (upload == null) {
      uri = directoryUri + "/" + DeltaDeletionVectors.formatFileName(UUID.randomUUID());
      upload = store.createUpload(uri);
      upload.write(FORMAT_VERSION);
      length = 1;
    }
    positions.runOptimize();
    byte[] bytes = DeletedRows.encodeVector(positions);
    upload.write(bytes, 0, bytes.length);
    DeletionVector vector =
        DeletionVector.newBuilder()
            .setUri(uri)
            .setOffset(length)
            .setLength(bytes.length - 2 * Integer.BYTES)
            .setCardinality(positions.getLongCardinality())
            .build();
    length += bytes.length;
    if (length >= MAX_FILE_BYTES) {
      completeUpload();
    }
    return vector;
  }

  @Override
  public List<StagedFile> completeFiles() {
    completeUpload();
    return completedFiles;
  }

  @Override
  public void close() {
    if (upload != null) {
      upload.close();
      upload = null;
    }
  }

  private void completeUpload() {
    if (upload != null) {
      completedFiles.add(
          StagedFile.newBuilder()
              .setUri(uri)
              .setLength(upload.completeUniqueName().length())
              .setContent(StagedFile.Content.DELETION_VECTORS)
              .build());
      close();
    }
  }
}
