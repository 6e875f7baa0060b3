package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Gives the library a table's metadata files, each by one request. Thread-safe. */
public record MetadataFiles(ObjectStore store) {
  /** Returns the storage URI of a location in the metadata, which is not percent-encoded. */
  public static String resolveUri(String location) {
    if (location.startsWith("/")) {
      return "file://" + location;
    }
    if (location.startsWith("file:")) {
      return "file:///" + CharMatcher.is('/').trimLeadingFrom(location.substring("file:".length()));
    }
    return location.startsWith("s3a:") || location.startsWith("s3n:")
        ? "s3" + location.substring("s3a".length())
        : location;
  }

  /** Reads the {@code metadata.json} file at {@code location}. */
  public org.apache.iceberg.TableMetadata readTableMetadata(String location) {
    FileIO file = new FetchedFile(location, readFile(location));
    return IcebergErrors.parseFile(location, () -> TableMetadataParser.read(file, location));
  }

  /** Reads a manifest or a manifest list, and returns a {@link FileIO} that has only it. */
  FileIO fetchAvroFile(String location) {
    byte[] content = readFile(location);
    // Avro's reader ends without an error at a truncated block, and so would omit files.
    if (!IcebergErrors.parseFile(location, () -> endsWithSyncMarker(content))) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "The Iceberg metadata file %s is truncated".formatted(location));
    }
    return new FetchedFile(location, content);
  }

  /** The header and each block end with the same marker. */
  private static boolean endsWithSyncMarker(byte[] content) {
    try (DataFileReader<?> reader =
        new DataFileReader<>(new SeekableByteArrayInput(content), new GenericDatumReader<>())) {
      int headerLength = (int) reader.previousSync();
      return Arrays.equals(
          content,
          headerLength - DataFileConstants.SYNC_SIZE,
          headerLength,
          content,
          content.length - DataFileConstants.SYNC_SIZE,
          content.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readFile(String location) {
    String uri = resolveUri(location);
    return store
        .readObject(uri)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INPUT_CHANGED,
                    "The Iceberg metadata file %s is missing; its snapshot may have expired"
                        .formatted(uri)));
  }

  private static final class FetchedFile implements FileIO {
    private static final long serialVersionUID = 1;

    private final String location;
    private final byte[] content;

    FetchedFile(String location, byte[] content) {
      this.location = location;
      this.content = content;
    }

    @Override
    public InputFile newInputFile(String path) {
      Preconditions.checkArgument(path.equals(location), "path is %s; expected %s", path, location);
      return new InMemoryInputFile(location, content);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      throw IcebergErrors.createWriteError(path);
    }

    @Override
    public void deleteFile(String path) {
      throw IcebergErrors.createWriteError(path);
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }
}
