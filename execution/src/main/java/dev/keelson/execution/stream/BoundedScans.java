package dev.keelson.execution.stream;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.BatchEncoder;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.bounded.CurrentScan;
import dev.keelson.execution.stream.bounded.TableAccess;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ScanCopy;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Reads the bounded tables of one stream task. The first task of a stage copies their rows to the
 * storage, and every checkpoint refers to those copies. A restore therefore reads the same rows,
 * also if the table's files have changed.
 *
 * <p>That task also copies each new version of a refreshed table. The copy is pending in one
 * checkpoint, and all tasks change to it at the next barrier, so each checkpoint has the version
 * for the events that follow it.
 */
public final class BoundedScans implements TableAccess {
  /** A copy is a series of chunks, each of which is its length as an int32, and whole blocks. */
  private static final int MIN_CHUNK_BYTES = 1 << 20;

  private final Stage stage;
  private final StateEnvironment environment;
  private final boolean writesCopies;
  private final ConnectorContext connectors;
  private final Map<String, Long> refreshNanosByDigest = new HashMap<>();
  private final Map<Integer, String> refreshedDigestsByNode = new TreeMap<>();
  private final Map<String, ScanCopy> copiesByDigest = new TreeMap<>();
  private final List<ScanCopy> pendingCopies = new ArrayList<>();

  public BoundedScans(
      Stage stage, int taskIndex, StateEnvironment environment, ConnectorContext connectors) {
    this.stage = stage;
    this.environment = environment;
    this.writesCopies = taskIndex == 0;
    this.connectors = connectors;
    for (int nodeIndex = 0; nodeIndex < stage.getFragment().getNodesCount(); nodeIndex++) {
      if (TableRefresh.isRefreshed(stage.getFragment().getNodes(nodeIndex).getScan().getTable())) {
        refreshedDigestsByNode.put(nodeIndex, computeScanDigest(stage, nodeIndex));
      }
    }
  }

  /** Returns the {@code ScanCopy.scan_digest} of the scan at {@code nodeIndex}. */
  public static String computeScanDigest(Stage stage, int nodeIndex) {
    ScanNode scan = stage.getFragment().getNodes(nodeIndex).getScan();
    TableDefinition.Builder table = TableDefinition.newBuilder().setName(scan.getTable().getName());
    scan.getColumnsList().forEach(column -> table.addColumns(scan.getTable().getColumns(column)));
    Hasher hasher = Hashing.sha256().newHasher().putBytes(table.build().toByteArray());
    for (ByteString split : listSplits(stage, nodeIndex)) {
      hasher.putInt(split.size()).putBytes(split.toByteArray());
    }
    return hasher.hash().toString();
  }

  private static List<ByteString> listSplits(Stage stage, int nodeIndex) {
    return stage.getTasks(0).getSplitsList().stream()
        .filter(split -> split.getNodeIndex() == nodeIndex)
        .map(ScanSplit::getSplit)
        .toList();
  }

  /** Returns the copies that this task adds to each checkpoint. */
  public List<ScanCopy> listCopies() {
    return writesCopies
        ? Stream.concat(copiesByDigest.values().stream(), pendingCopies.stream()).toList()
        : List.of();
  }

  /** Returns {@code Barrier.scan_copies} of the barrier after {@code checkpoint}. */
  public static List<ScanCopy> listBarrierCopies(StreamCheckpoint checkpoint) {
    return checkpoint.getScanCopiesList().stream().anyMatch(ScanCopy::getIsPending)
        ? checkpoint.getScanCopiesList()
        : List.of();
  }

  @Override
  public ConnectorContext getConnectors() {
    return connectors;
  }

  /** Changes to the pending copies of {@code barrier}, and returns the indexes of their scans. */
  Set<Integer> adoptCopies(Barrier barrier) {
    Set<Integer> nodeIndexes = new HashSet<>();
    for (int nodeIndex = 0;
        barrier.getScanCopiesCount() > 0 && nodeIndex < stage.getFragment().getNodesCount();
        nodeIndex++) {
      String digest =
          stage.getFragment().getNodes(nodeIndex).hasScan()
              ? computeScanDigest(stage, nodeIndex)
              : null;
      for (ScanCopy copy : barrier.getScanCopiesList()) {
        if (!copy.getScanDigest().equals(digest)) {
          continue;
        }
        if (!copy.getIsPending()) {
          // A join may read a pinned table again with a refreshed one, after its files are deleted.
          copiesByDigest.putIfAbsent(digest, copy);
        } else if (nodeIndexes.add(nodeIndex)) {
          copiesByDigest.put(digest, copy.toBuilder().clearIsPending().build());
        }
      }
    }
    return nodeIndexes;
  }

  /**
   * Copies the refreshed tables that are due and have changed. All are due at a task's first
   * barrier.
   */
  void copyNewVersions() {
    pendingCopies.clear();
    if (writesCopies) {
      refreshedDigestsByNode.forEach(this::copyIfDue);
    }
  }

  private void copyIfDue(int nodeIndex, String digest) {
    ScanNode scan = stage.getFragment().getNodes(nodeIndex).getScan();
    Duration interval =
        TableRefresh.parseInterval(new TableOptions(scan.getTable(), connectors)).orElseThrow();
    if (refreshNanosByDigest.get(digest) instanceof Long nanos
        && Duration.ofNanos(System.nanoTime() - nanos).compareTo(interval) < 0) {
      return;
    }
    refreshNanosByDigest.put(digest, System.nanoTime());
    CurrentScan current = new CurrentScan(connectors, scan, List.of());
    String version = current.hasFixedRows() ? current.readVersion() : "";
    if (version.isEmpty()
        || !version.equals(
            copiesByDigest.getOrDefault(digest, ScanCopy.getDefaultInstance()).getVersion())) {
      pendingCopies.add(
          writeCopy(current::emitRows, _ -> {})
              .setScanDigest(digest)
              .setVersion(version)
              .setIsPending(true)
              .build());
    }
  }

  @Override
  public void readLeaf(int nodeIndex, BatchConsumer output) {
    String digest = computeScanDigest(stage, nodeIndex);
    environment.checkpoint().getScanCopiesList().stream()
        .filter(restored -> restored.getScanDigest().equals(digest) && !restored.getIsPending())
        .findFirst()
        .ifPresent(restored -> copiesByDigest.putIfAbsent(digest, restored));
    ScanCopy copy = copiesByDigest.get(digest);
    if (copy != null) {
      readCopy(copy, output);
      return;
    }
    ScanNode scan = stage.getFragment().getNodes(nodeIndex).getScan();
    var table =
        (TableSource.Bounded) new ConnectorRegistry(connectors).createSource(scan.getTable());
    int[] columns = Ints.toArray(scan.getColumnsList());
    RowSource rows =
        consumer ->
            listSplits(stage, nodeIndex)
                .forEach(split -> table.readSplit(split, columns, consumer));
    // The splits of these tables determine their rows without any object that a user can change.
    boolean isImmutable =
        (table instanceof TableSource.Copied copied && copied.isAlwaysCopied())
            || Connectors.hasCapability(scan.getTable(), TableCapability.IS_IMMUTABLE);
    if (writesCopies && !isImmutable) {
      copiesByDigest.put(digest, writeCopy(rows, output).setScanDigest(digest).build());
    } else {
      rows.emitRows(output);
    }
  }

  /** Stores {@code rows} while it passes them to {@code output}. */
  private ScanCopy.Builder writeCopy(RowSource rows, BatchConsumer output) {
    String uri = environment.files().directoryUri() + "/" + UUID.randomUUID() + ".scan";
    try (ObjectUpload upload = environment.files().objectStore().createUpload(uri)) {
      BatchEncoder encoder = new BatchEncoder();
      ByteWriter chunk = new ByteWriter(1024);
      CRC32C checksum = new CRC32C();
      rows.emitRows(
          batch -> {
            encoder.writeBlock(batch, chunk);
            if (chunk.getSize() >= MIN_CHUNK_BYTES) {
              writeChunk(chunk, upload, checksum);
            }
            output.addBatch(batch);
          });
      if (chunk.getSize() > 0) {
        writeChunk(chunk, upload, checksum);
      }
      return ScanCopy.newBuilder()
          .setUri(uri)
          .setByteCount(upload.complete().length())
          .setCrc32C((int) checksum.getValue());
    }
  }

  private static void writeChunk(ByteWriter chunk, ObjectUpload upload, CRC32C checksum) {
    checksum.update(Ints.toByteArray(chunk.getSize()));
    checksum.update(chunk.getArray(), 0, chunk.getSize());
    upload.write(Ints.toByteArray(chunk.getSize()), 0, Integer.BYTES);
    upload.write(chunk.getArray(), 0, chunk.getSize());
    chunk.setSize(0);
  }

  private void readCopy(ScanCopy copy, BatchConsumer output) {
    ObjectMetadata object =
        environment
            .files()
            .objectStore()
            .getMetadata(copy.getUri())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND,
                        "The table copy %s of the checkpoint does not exist"
                            .formatted(copy.getUri())));
    BatchDecoder decoder = new BatchDecoder(0);
    for (long position = 0; position < copy.getByteCount(); ) {
      int byteCount = Ints.fromByteArray(readBytes(object, position, Integer.BYTES));
      ByteReader chunk = new ByteReader(readBytes(object, position + Integer.BYTES, byteCount));
      while (chunk.hasRemaining()) {
        try {
          decoder.readBlock(chunk);
        } catch (KeelsonException e) {
          // The leader repairs the file that a failure names.
          throw new KeelsonException(
              e.getErrorCode(),
              "Cannot read the table copy %s: %s".formatted(copy.getUri(), e.getMessage()),
              e);
        }
        output.addBatch(decoder.buildBatch());
      }
      position += Integer.BYTES + (long) byteCount;
    }
  }

  private byte[] readBytes(ObjectMetadata object, long position, int byteCount) {
    if (byteCount <= 0 || byteCount > object.length() - position) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "The table copy %s of %d bytes has no %d bytes at position %d"
              .formatted(object.uri(), object.length(), byteCount, position));
    }
    byte[] bytes = new byte[byteCount];
    environment.files().objectStore().readRange(object, position, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
