package dev.keelson.connectors.iceberg.metadata;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.formats.io.ParallelRequests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.ContentFileUtil;

/** Lists the files of a snapshot in a fixed order, and retains only its delete files. */
record ManifestScanner(
    String tableName,
    MetadataFiles files,
    Map<Integer, PartitionSpec> specsById,
    Supplier<MemoryReservation> reservations) {
  // These bound the manifests that are fetched together.
  private static final int MAX_GROUP_FILE_COUNT = 32;
  private static final long MAX_GROUP_BYTES = 16 << 20;

  /** The library adds the statistics that a filter needs, and drops them afterwards. */
  private static final List<String> DATA_COLUMNS =
      List.of(
          "file_path",
          "file_format",
          "file_size_in_bytes",
          "record_count",
          "partition",
          "key_metadata");

  /** Emits each live file that may match {@code filter}, with the delete files that apply to it. */
  void forEachFile(
      Snapshot snapshot, Expression filter, BiConsumer<DataFile, List<DeleteFile>> output) {
    Map<ManifestContent, List<ManifestFile>> manifestsByContent =
        listManifests(snapshot, filter).stream()
            .collect(Collectors.groupingBy(ManifestFile::content));
    try (DeleteIndex deletes = new DeleteIndex(specsById, reservations.get())) {
      readManifests(
          manifestsByContent.getOrDefault(ManifestContent.DELETES, List.of()),
          (manifest, io) -> ManifestFiles.readDeleteManifest(manifest, io, specsById),
          deletes::addFile);
      readManifests(
          manifestsByContent.getOrDefault(ManifestContent.DATA, List.of()),
          (manifest, io) ->
              ManifestFiles.read(manifest, io, specsById).select(DATA_COLUMNS).filterRows(filter),
          file -> output.accept(file, deletes.listDeletes(file)));
    }
  }

  /** Emits the data files that {@code snapshot} has added. */
  void forEachAddedFile(Snapshot snapshot, Consumer<DataFile> output) {
    readManifests(
        listManifests(snapshot, Expressions.alwaysTrue()).stream()
            .filter(
                manifest ->
                    manifest.content() == ManifestContent.DATA
                        && manifest.hasAddedFiles()
                        && Objects.equals(manifest.snapshotId(), snapshot.snapshotId()))
            .toList(),
        (manifest, io) -> ManifestFiles.read(manifest, io, specsById).select(DATA_COLUMNS),
        file -> {
          if (file.fileSequenceNumber() == snapshot.sequenceNumber()) {
            output.accept(file);
          }
        });
  }

  /**
   * Emits each data and delete file of {@code snapshots} at least once, and reads each manifest
   * once.
   */
  void forEachReferencedFile(List<Snapshot> snapshots, Consumer<ContentFile<?>> output) {
    try (FingerprintMap visitedManifests = new FingerprintMap(reservations.get(), 0)) {
      for (List<Snapshot> group : Lists.partition(snapshots, MAX_GROUP_FILE_COUNT)) {
        List<ManifestFile> manifests =
            ParallelRequests.mapInParallel(
                    group, snapshot -> listManifests(snapshot, Expressions.alwaysTrue()))
                .stream()
                .flatMap(List::stream)
                .distinct()
                .filter(
                    manifest ->
                        !visitedManifests.containsKey(FingerprintMap.hashText(manifest.path())))
                .toList();
        manifests.forEach(
            manifest -> visitedManifests.addKey(FingerprintMap.hashText(manifest.path())));
        readManifests(
            manifests.stream()
                .filter(manifest -> manifest.content() == ManifestContent.DATA)
                .toList(),
            (manifest, io) -> ManifestFiles.read(manifest, io, specsById).select(DATA_COLUMNS),
            output::accept);
        readManifests(
            manifests.stream()
                .filter(manifest -> manifest.content() == ManifestContent.DELETES)
                .toList(),
            (manifest, io) -> ManifestFiles.readDeleteManifest(manifest, io, specsById),
            output::accept);
      }
    }
  }

  /** Returns the manifests whose partitions may match {@code filter}, oldest first. */
  private List<ManifestFile> listManifests(Snapshot snapshot, Expression filter) {
    String location = snapshot.manifestListLocation();
    if (location == null) {
      throw IcebergErrors.createFeatureError(tableName, "snapshot without a manifest list");
    }
    FileIO io = files.fetchAvroFile(location);
    Map<Integer, ManifestEvaluator> evaluatorsBySpecId = new HashMap<>();
    return IcebergErrors.parseFile(
        location,
        () ->
            snapshot.allManifests(io).reversed().stream()
                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                .filter(
                    manifest ->
                        evaluatorsBySpecId
                            .computeIfAbsent(
                                manifest.partitionSpecId(),
                                id ->
                                    ManifestEvaluator.forRowFilter(filter, specsById.get(id), true))
                            .eval(manifest))
                .toList());
  }

  private <F extends ContentFile<F>> void readManifests(
      List<ManifestFile> manifests,
      BiFunction<ManifestFile, FileIO, ManifestReader<F>> opener,
      Consumer<F> output) {
    for (int start = 0, end; start < manifests.size(); start = end) {
      long byteCount = manifests.get(start).length();
      for (end = start + 1;
          end < Math.min(manifests.size(), start + MAX_GROUP_FILE_COUNT)
              && byteCount + manifests.get(end).length() <= MAX_GROUP_BYTES;
          end++) {
        byteCount += manifests.get(end).length();
      }
      List<ManifestFile> group = manifests.subList(start, end);
      try (MemoryReservation memory = reservations.get()) {
        memory.resize(byteCount);
        Streams.forEachPair(
            group.stream(),
            ParallelRequests.mapInParallel(group, manifest -> files.fetchAvroFile(manifest.path()))
                .stream(),
            (manifest, io) ->
                readManifest(manifest.path(), () -> opener.apply(manifest, io), output));
      }
    }
  }

  private <F extends ContentFile<F>> void readManifest(
      String location, Supplier<ManifestReader<F>> opener, Consumer<F> output) {
    try (ManifestReader<F> reader = IcebergErrors.parseFile(location, opener)) {
      Iterator<F> entries = IcebergErrors.parseFile(location, reader::iterator);
      while (IcebergErrors.parseFile(location, entries::hasNext)) {
        Cancellation.checkInterrupt();
        F file = IcebergErrors.parseFile(location, entries::next);
        checkReadable(file);
        output.accept(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkReadable(ContentFile<?> file) {
    if (file.format() != FileFormat.PARQUET
        && !(file instanceof DeleteFile deletes && ContentFileUtil.isDV(deletes))) {
      throw IcebergErrors.createFeatureError(
          tableName, "%s files, such as %s".formatted(file.format(), file.location()));
    }
    if (file.keyMetadata() != null) {
      throw IcebergErrors.createFeatureError(tableName, "encryption, as of " + file.location());
    }
  }
}
