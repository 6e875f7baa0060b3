package dev.keelson.planner.catalog;

import com.google.common.collect.Lists;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogExportHeader;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.StorageMarker;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The copy of a cluster's catalog in the storage. The file with the greatest name is the latest. It
 * has either all entries, or their changes since a base file. Each method blocks on the storage.
 */
public record CatalogExport(ObjectStore store, String directoryUri) {
  private static final int FORMAT_VERSION = 2;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READ_ATTEMPT_COUNT = 5;
  private static final Pattern FILE_NAME = Pattern.compile("\\d{19}-\\d{19}-[\\w-]+\\.gz");
  private static final Pattern DIRECTORY_URI = Pattern.compile("(?s)(.+)/catalog/[^/]+");

  /** The exported state. */
  public record Content(CatalogSnapshot snapshot, List<DroppedTable> droppedTables) {}

  private record ExportFile(CatalogExportHeader header, List<CatalogEntry> entries) {}

  public static CatalogExport createForCluster(
      ObjectStore store, String storageUri, String clusterId) {
    return new CatalogExport(store, "%s/catalog/%s".formatted(storageUri, clusterId));
  }

  /** Returns the warehouse that holds the export's managed tables. */
  public Warehouse getWarehouse() {
    Matcher uri = DIRECTORY_URI.matcher(directoryUri);
    if (!uri.matches()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The export is at %s; expected STORAGE/catalog/CLUSTER_ID".formatted(directoryUri));
    }
    return new Warehouse(uri.group(1));
  }

  /** Returns the directory of the exporting cluster's objects that belong to no job. */
  public String getClusterDirectory() {
    return StorageMarker.getClusterDirectory(
        getWarehouse().storageUri(), directoryUri.substring(directoryUri.lastIndexOf('/') + 1));
  }

  /** Returns the names in ascending order. */
  public List<String> listFileNames() {
    return store.listObjects(directoryUri).stream()
        .map(object -> object.uri().substring(directoryUri.length() + 1))
        .filter(FILE_NAME.asMatchPredicate())
        .toList();
  }

  /**
   * Returns the name of the new file, which sorts by {@code epoch} and then by {@code
   * sequenceNumber}.
   */
  public String writeFile(
      long epoch,
      long sequenceNumber,
      CatalogExportHeader.Builder header,
      List<CatalogEntry> entries) {
    // A log that is restored from an older copy repeats epochs.
    String fileName = "%019d-%019d-%s.gz".formatted(epoch, sequenceNumber, UUID.randomUUID());
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (OutputStream output =
        new BufferedOutputStream(new GZIPOutputStream(content), BUFFER_BYTES)) {
      header.setFormatVersion(FORMAT_VERSION).build().writeDelimitedTo(output);
      for (CatalogEntry entry : entries) {
        entry.writeDelimitedTo(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store.writeObject(getUri(fileName), content.toByteArray());
    return fileName;
  }

  public void deleteFiles(List<String> fileNames) {
    store.deleteObjects(Lists.transform(fileNames, this::getUri));
  }

  public Content readContent() {
    // A running cluster deletes the files that a new one supersedes.
    for (int attemptCount = 0; attemptCount < MAX_READ_ATTEMPT_COUNT; attemptCount++) {
      Optional<Content> content =
          listFileNames().reversed().stream()
              .findFirst()
              .flatMap(this::readFile)
              .flatMap(this::applyToBase);
      if (content.isPresent()) {
        return content.get();
      }
    }
    throw new KeelsonException(
        ErrorCode.PATH_NOT_FOUND, directoryUri + " has no complete export of a catalog");
  }

  private Optional<Content> applyToBase(ExportFile file) {
    String baseName = file.header().getBaseFileName();
    Optional<List<CatalogEntry>> baseEntries =
        baseName.isEmpty()
            ? Optional.of(List.of())
            : Optional.of(baseName)
                .filter(FILE_NAME.asMatchPredicate())
                .flatMap(this::readFile)
                .map(ExportFile::entries);
    return baseEntries.map(
        entries ->
            new Content(
                CatalogSnapshot.EMPTY.applyChanges(entries).applyChanges(file.entries()),
                file.header().getDroppedTablesList()));
  }

  private Optional<ExportFile> readFile(String fileName) {
    return store.readObject(getUri(fileName)).map(content -> parseFile(getUri(fileName), content));
  }

  private static ExportFile parseFile(String uri, byte[] content) {
    try (InputStream input =
        new BufferedInputStream(
            new GZIPInputStream(new ByteArrayInputStream(content)), BUFFER_BYTES)) {
      CatalogExportHeader header = CatalogExportHeader.parseDelimitedFrom(input);
      if (header == null
          || header.getFormatVersion() < 1
          || header.getFormatVersion() > FORMAT_VERSION) {
        throw new IOException("this release reads only the format versions 1 to " + FORMAT_VERSION);
      }
      Map<TableName, CatalogEntry> entriesByName = new LinkedHashMap<>();
      while (CatalogEntry.parseDelimitedFrom(input) instanceof CatalogEntry entry) {
        Cancellation.checkInterrupt();
        entriesByName.put(TableName.ofEntry(entry), entry);
      }
      return new ExportFile(header, List.copyOf(entriesByName.values()));
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Cannot read the catalog export %s: %s".formatted(uri, e.getMessage()),
          e);
    }
  }

  private String getUri(String fileName) {
    return directoryUri + "/" + fileName;
  }
}
