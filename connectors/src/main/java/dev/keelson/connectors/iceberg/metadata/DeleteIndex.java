package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.keelson.columnar.MemoryReservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PartitionMap;

/**
 * Finds the delete files that apply to a data file, by the rules of Iceberg's specification. The
 * result does not depend on a scan's filter, unlike the library's, so it can identify a file's
 * rows.
 */
final class DeleteIndex implements AutoCloseable {
  /** The heap size of an entry without statistics, besides its paths. */
  private static final int FILE_OVERHEAD_BYTES = 500;

  private final Map<Integer, PartitionSpec> specsById;
  private final MemoryReservation memory;
  private final ListMultimap<String, DeleteFile> filesByDataPath = ArrayListMultimap.create();
  private final PartitionMap<List<DeleteFile>> filesByPartition;
  private final List<DeleteFile> globalFiles = new ArrayList<>();
  private long retainedBytes;

  /** Closing the index closes {@code memory}. */
  DeleteIndex(Map<Integer, PartitionSpec> specsById, MemoryReservation memory) {
    this.specsById = specsById;
    this.memory = memory;
    filesByPartition = PartitionMap.create(specsById);
  }

  /** {@code entry} must have the bounds of its column of paths, if it has any. */
  void addFile(DeleteFile entry) {
    String dataPath = ContentFileUtil.referencedDataFileLocation(entry);
    DeleteFile file = entry.copyWithoutStats();
    retainedBytes +=
        FILE_OVERHEAD_BYTES
            + file.location().length()
            + (dataPath == null ? 0 : 2L * dataPath.length());
    memory.resize(retainedBytes);
    if (dataPath != null) {
      filesByDataPath.put(dataPath, file);
    } else if (file.content() == FileContent.EQUALITY_DELETES
        && requireNonNull(specsById.get(file.specId())).isUnpartitioned()) {
      globalFiles.add(file);
    } else {
      filesByPartition.computeIfAbsent(file.specId(), file.partition(), ArrayList::new).add(file);
    }
  }

  /** Returns the delete files of {@code data}, ordered by their locations. */
  List<DeleteFile> listDeletes(DataFile data) {
    if (retainedBytes == 0) {
      return List.of();
    }
    List<DeleteFile> deletes =
        Stream.of(
                filesByDataPath.get(data.location()),
                Objects.requireNonNullElse(
                    filesByPartition.get(data.specId(), data.partition()), List.<DeleteFile>of()),
                globalFiles)
            .flatMap(List::stream)
            // An equality delete does not apply to the rows of its own commit.
            .filter(
                file ->
                    file.dataSequenceNumber()
                        >= data.dataSequenceNumber()
                            + (file.content() == FileContent.EQUALITY_DELETES ? 1 : 0))
            .sorted(Comparator.comparing(DeleteFile::location))
            .toList();
    // A vector includes the positions of all earlier position delete files.
    return deletes.stream().anyMatch(ContentFileUtil::isDV)
        ? deletes.stream()
            .filter(
                file ->
                    ContentFileUtil.isDV(file) || file.content() == FileContent.EQUALITY_DELETES)
            .toList()
        : deletes;
  }

  @Override
  public void close() {
    memory.close();
  }
}
