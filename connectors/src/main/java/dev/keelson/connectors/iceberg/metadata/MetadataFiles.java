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
import org.apache.iceberg.TableProperties;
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

  /** Returns {@code uri} with the scheme by which the table's other engines reach its bucket. */
  static String formatLocation(String uri, String tableLocation) {
    return tableLocation.matches("(?s)s3[an]:.*") && uri.startsWith("s3:")
        ? tableLocation.substring(0, "s3a".length()) + uri.substring("s3".length())
        : uri;
  }

  public static String getDataLocation(org.apache.iceberg.TableMetadata table) {
    return getLocation(table, TableProperties.WRITE_DATA_LOCATION, "data");
  }

  public static String getMetadataLocation(org.apache.iceberg.TableMetadata table) {
    return getLocation(table, TableProperties.WRITE_METADATA_LOCATION, "metadata");
  }

  private static String getLocation(
      org.apache.iceberg.TableMetadata table, String property, String defaultDirectoryName) {
    CharMatcher slash = CharMatcher.is('/');
    return slash.trimTrailingFrom(
        table.property(
            property, slash.trimTrailingFrom(table.location()) + "/" + defaultDirectoryName));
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
      throw new UnsupportedOperationException(location + " is read-only");
    }

    @Override
    public void deleteFile(String path) {
      throw new UnsupportedOperationException(location + " is read-only");
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }
}
