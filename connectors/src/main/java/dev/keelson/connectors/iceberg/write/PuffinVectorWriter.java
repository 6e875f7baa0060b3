package dev.keelson.connectors.iceberg.write;

import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.formats.parquet.DeletedRows;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinCompressionCodec;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the deletion vectors of format version 3 as Puffin files. */
public final class PuffinVectorWriter implements DeletionVectorWriter {
  /** A file is in memory until it is complete. */
  private static final long MAX_FILE_BYTES = 8 << 20;

  private record OpenFile(InMemoryOutputFile content, PuffinWriter writer) {}

  private final ObjectStore store;
  private final String directoryUri;
  private final List<StagedFile> completedFiles = new ArrayList<>();
  private @Nullable OpenFile openFile;

  public PuffinVectorWriter(ObjectStore store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  @Override
  public DeletionVector addVector(String dataUri, RoaringBitmap positions) {
    OpenFile file = openFile;
    if (file == null) {
      InMemoryOutputFile content =
          new InMemoryOutputFile(
              "%s/deletion_vector_%s.bin".formatted(directoryUri, UUID.randomUUID()));
      file =
          new OpenFile(content, Puffin.write(content).createdBy(CommitSummary.ENGINE_NAME).build());
      openFile = file;
    }
    positions.runOptimize();
    // The snapshot id and the sequence number are inherited from the manifest.
    BlobMetadata blob =
        file.writer()
            .write(
                new Blob(
                    StandardBlobTypes.DV_V1,
                    List.of(MetadataColumns.ROW_POSITION.fieldId()),
                    -1,
                    -1,
                    ByteBuffer.wrap(DeletedRows.encodeVector(positions)),
                    PuffinCompressionCodec.NONE,
                    Map.of(
                        "referenced-data-file",
                        dataUri,
                        "cardinality",
                        Long.toString(positions.getLongCardinality()))));
    if (blob.offset() + blob.length() >= MAX_FILE_BYTES) {
      completeOpenFile();
    }
    return DeletionVector.newBuilder()
        .setUri(file.content().location())
        .setOffset(blob.offset())
        .setLength(Math.toIntExact(blob.length() - 2 * Integer.BYTES))
        .setCardinality(positions.getLongCardinality())
        .build();
  }

  @Override
  public List<StagedFile> completeFiles() {
    completeOpenFile();
    return completedFiles;
  }

  @Override
  public void close() {
    openFile = null;
  }

  private void completeOpenFile() {
    if (openFile == null) {
      return;
    }
    try {
      openFile.writer().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] content = openFile.content().toByteArray();
    String uri = openFile.content().location();
    store.writeObject(uri, content);
    completedFiles.add(
        StagedFile.newBuilder()
            .setUri(uri)
            .setLength(content.length)
            .setContent(StagedFile.Content.DELETION_VECTORS)
            .build());
    close();
  }
}
