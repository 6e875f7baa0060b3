package dev.keelson.connectors.iceberg.metadata;

import com.google.common.hash.HashCode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.EqualityDeletes;
import dev.keelson.protocol.connector.PartitionValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/**
 * A data file with the delete files that apply to it.
 *
 * @param codec that of the snapshot which has listed the file
 * @param snapshotMillis the time of that snapshot, or for a tombstone, of the one that removed it
 * @param stagedVector if not null, an uncommitted vector that includes the rows of {@code deletes}
 */
record IcebergFile(
    IcebergCodec codec,
    DataFile data,
    List<DeleteFile> deletes,
    long snapshotMillis,
    boolean isAdd,
    boolean changesData,
    @Nullable DeletionVector stagedVector)
    implements FileEntry {
  IcebergFile(
      IcebergCodec codec,
      DataFile data,
      List<DeleteFile> deletes,
      long snapshotMillis,
      boolean isAdd,
      boolean changesData) {
    this(codec, data, deletes, snapshotMillis, isAdd, changesData, null);
  }

  @Override
  public String getUri() {
    return MetadataFiles.resolveUri(data.location());
  }

  @Override
  public String getRecordedPath() {
    return data.location();
  }

  /** Every path is absolute. */
  @Override
  public boolean hasCanonicalPath() {
    return false;
  }

  @Override
  public HashCode getKey() {
    StringBuilder text = new StringBuilder(data.location());
    deletes.forEach(
        file -> text.append('\0').append(file.location()).append('@').append(file.contentOffset()));
    if (stagedVector != null) {
      text.append("\0staged").append(stagedVector.getUri()).append(stagedVector.getOffset());
    }
    return FingerprintMap.hashText(text.toString());
  }

  @Override
  public long getSize() {
    return data.fileSizeInBytes();
  }

  @Override
  public long getCreationOrder() {
    return Objects.requireNonNullElse(data.fileSequenceNumber(), Long.MAX_VALUE);
  }

  @Override
  public List<PartitionValue> getPartitionValues() {
    return codec.describePartition(data);
  }

  @Override
  public OptionalLong findRowCount() {
    return OptionalLong.of(data.recordCount());
  }

  /** Only the count of a vector is exact, because a delete file can apply to many data files. */
  @Override
  public long getDeletedRowCount() {
    if (stagedVector != null) {
      return stagedVector.getCardinality();
    }
    return Math.min(data.recordCount(), deletes.stream().mapToLong(DeleteFile::recordCount).sum());
  }

  @Override
  public Optional<DeletionVector> findDeletionVector() {
    if (stagedVector != null || deletes.isEmpty()) {
      return Optional.ofNullable(stagedVector);
    }
    DeletionVector.Builder vector = DeletionVector.newBuilder();
    Map<Set<Integer>, EqualityDeletes.Builder> deletesByKeyIds = new LinkedHashMap<>();
    for (DeleteFile file : deletes) {
      String uri = MetadataFiles.resolveUri(file.location());
      if (ContentFileUtil.isDV(file)) {
        if (!vector.getUri().isEmpty()) {
          throw new KeelsonException(
              ErrorCode.MALFORMED_INPUT,
              "The Iceberg data file %s has several deletion vectors; expected at most one"
                  .formatted(getUri()));
        }
        // The blob has the bitmap's length before it and its checksum after it.
        vector
            .setUri(uri)
            .setOffset(file.contentOffset())
            .setLength(Math.toIntExact(file.contentSizeInBytes() - 2 * Integer.BYTES));
      } else if (file.content() == FileContent.POSITION_DELETES) {
        vector
            .setDataPath(data.location())
            .addPositionFilesBuilder()
            .setUri(uri)
            .setLength(file.fileSizeInBytes());
      } else {
        deletesByKeyIds
            .computeIfAbsent(
                new TreeSet<>(file.equalityFieldIds()), ids -> codec.describeKey(ids, data))
            .addFilesBuilder()
            .setUri(uri)
            .setLength(file.fileSizeInBytes());
      }
    }
    deletesByKeyIds.values().forEach(vector::addEqualityDeletes);
    return Optional.of(vector.build());
  }

  @Override
  public List<String> listUris() {
    return Stream.concat(Stream.of(data.location()), deletes.stream().map(DeleteFile::location))
        .map(MetadataFiles::resolveUri)
        .toList();
  }

  @Override
  public TableFile withDeletionVector(DeletionVector vector, long rowCount) {
    return new IcebergFile(codec, data, deletes, snapshotMillis, true, true, vector);
  }

  @Override
  public TableFile withRowCount(long rowCount) {
    return this;
  }

  @Override
  public TableFile withoutStatistics() {
    return this;
  }

  @Override
  public long getDeletionMillis() {
    return snapshotMillis;
  }

  @Override
  public boolean isSuperseded() {
    return false;
  }
}
