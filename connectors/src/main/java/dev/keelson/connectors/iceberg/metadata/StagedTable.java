package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.storage.ObjectStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;

/**
 * Lets the library apply changes to a table's metadata in memory, and write their manifests. It
 * reaches no catalog, so the library neither repeats a commit nor deletes the files of one.
 */
final class StagedTable implements TableOperations {
  private final FileIO files;
  private TableMetadata metadata;

  StagedTable(TableMetadata base, ObjectStore store) {
    metadata = base;
    files = new StoreFiles(new MetadataFiles(store));
  }

  Table openTable() {
    return new BaseTable(this, "staged");
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    metadata = updated;
  }

  @Override
  public FileIO io() {
    return files;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return MetadataFiles.getMetadataLocation(metadata) + "/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), Map.of());
  }

  private static final class StoreFiles implements FileIO {
    private static final long serialVersionUID = 1;

    private final transient MetadataFiles files;
    private final transient Set<String> writtenLocations = ConcurrentHashMap.newKeySet();

    /** The library reads the manifest list again after it has written it. */
    private transient volatile @Nullable InputFile lastWrittenFile;

    StoreFiles(MetadataFiles files) {
      this.files = files;
    }

    @Override
    public InputFile newInputFile(String location) {
      return lastWrittenFile instanceof InputFile file && file.location().equals(location)
          ? file
          : files.fetchAvroFile(location).newInputFile(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
      return new BufferedOutputFile(
          location,
          content -> {
            files.store().writeObject(MetadataFiles.resolveUri(location), content);
            writtenLocations.add(location);
            lastWrittenFile = new InMemoryInputFile(location, content);
          });
    }

    /** The library deletes the new manifests that it has merged into others. */
    @Override
    public void deleteFile(String location) {
      if (writtenLocations.remove(location)) {
        files.store().deleteObject(MetadataFiles.resolveUri(location));
      }
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }
}
