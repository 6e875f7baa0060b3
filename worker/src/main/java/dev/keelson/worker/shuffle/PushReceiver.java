package dev.keelson.worker.shuffle;

import com.google.protobuf.Parser;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.protocol.shuffle.PushAcknowledgement;
import dev.keelson.protocol.shuffle.PushFrame;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionAcceptor;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.worker.runtime.LocalDisk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the partitions that other workers push to this one, in one temporary file per stage. It is
 * a cache: it may drop any message, since every map also stays on its own worker. Thread-safe.
 */
public final class PushReceiver implements ConnectionAcceptor {
  private static final Logger logger = LoggerFactory.getLogger(PushReceiver.class);

  /** The memory of a segment's index, besides its two offsets per partition. */
  private static final int SEGMENT_OVERHEAD_BYTES = 200;

  private final Path directory;
  private final AtomicLong availableIndexBytes;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong rangeCount = new AtomicLong();
  private final Map<StageKey, StageFile> stages = new ConcurrentHashMap<>();

  public PushReceiver(Path directory, long maxIndexBytes) {
    this.directory = directory;
    this.availableIndexBytes = new AtomicLong(maxIndexBytes);
  }

  public long getRangeCount() {
    return rangeCount.get();
  }

  /** Accepts the messages of {@code stage} until {@link #deleteStages} selects it. */
  public void expectStage(StageKey stage) {
    stages.computeIfAbsent(
        stage, _ -> new StageFile(directory.resolve("pushed-" + fileCount.incrementAndGet())));
  }

  public void deleteStages(Predicate<StageKey> condition) {
    for (StageKey key : stages.keySet().stream().filter(condition).toList()) {
      StageFile stage = stages.remove(key);
      if (stage != null) {
        stage.deleteFile();
      }
    }
  }

  /** Returns the maps of {@code read} of which this worker has all the requested partitions. */
  SliceData selectData(SliceRead read) {
    StageFile stage = stages.get(read.getStage());
    // A read with verification follows a run that found corrupt input, which may have been this.
    return stage == null || read.getVerifiesChecksums() || read.getIsWholeFile()
        ? new SliceData()
        : stage.selectData(read);
  }

  @Override
  public FrameHandler<?> acceptConnection(Connection connection) {
    return new SenderSession();
  }

  /** The partitions {@code [partitionStart, partitionEnd)} of one exchange of one map. */
  private record PushedRange(int partitionStart, int partitionEnd, List<Segment> segments) {}

  private final class StageFile {
    private final SharedFile file;
    private final Map<Integer, NavigableMap<Integer, PushedRange>> rangesByNode = new HashMap<>();
    private long fileBytes;
    private long indexBytes;

    StageFile(Path path) {
      file = new SharedFile(path);
    }

    /** Returns the position of {@code byteCount} unused bytes in the file. */
    synchronized long reserveBytes(long byteCount) {
      fileBytes += byteCount;
      return fileBytes - byteCount;
    }

    synchronized boolean tryWriteBytes(long position, ByteBuf payload) {
      if (file.isClosed()) {
        return false;
      }
      try (FileChannel channel =
          LocalDisk.openFile(file.getPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        long start = position - payload.readerIndex();
        while (payload.isReadable()) {
          payload.readBytes(channel, start + payload.readerIndex(), payload.readableBytes());
        }
        return true;
      } catch (IOException e) {
        logger.debug("Cannot write {}: {}", file.getPath(), e.toString());
        return false;
      }
    }

    /** Makes the ranges readable, whose bytes are in the file from {@code startPosition}. */
    synchronized void addRanges(List<PushFrame.Range> ranges, long startPosition) {
      long position = startPosition;
      for (PushFrame.Range range : ranges) {
        List<Segment> segments = new ArrayList<>();
        for (OutputFooter.Segment description : range.getSegmentsList()) {
          segments.add(new Segment(description, file, position));
          position += segments.getLast().getByteCount();
        }
        int partitionCount = segments.getFirst().getPartitionCount();
        long requiredBytes =
            segments.size() * (SEGMENT_OVERHEAD_BYTES + 2L * Integer.BYTES * partitionCount);
        if (file.isClosed() || availableIndexBytes.get() < requiredBytes) {
          return;
        }
        availableIndexBytes.addAndGet(-requiredBytes);
        indexBytes += requiredBytes;
        rangeCount.incrementAndGet();
        int start = range.getPartitionStart();
        rangesByNode
            .computeIfAbsent(segments.getFirst().getNodeIndex(), _ -> new TreeMap<>())
            .put(range.getMapIndex(), new PushedRange(start, start + partitionCount, segments));
      }
    }

    synchronized SliceData selectData(SliceRead read) {
      SliceData data = new SliceData();
      rangesByNode
          .getOrDefault(read.getNodeIndex(), new TreeMap<>())
          .subMap(read.getMapStart(), read.getMapEnd())
          .forEach(
              (mapIndex, range) -> {
                if (range.partitionStart() <= read.getPartitionStart()
                    && read.getPartitionEnd() <= range.partitionEnd()) {
                  for (Segment segment : range.segments()) {
                    segment.appendEntries(
                        read.getPartitionStart() - range.partitionStart(),
                        read.getPartitionEnd() - range.partitionStart(),
                        data);
                  }
                  data.finishGroup(mapIndex);
                }
              });
      return data;
    }

    synchronized void deleteFile() {
      availableIndexBytes.addAndGet(indexBytes);
      file.releaseFile();
    }
  }

  /** Assembles one sender's messages. Only the connection's I/O thread accesses it. */
  private final class SenderSession implements FrameHandler<PushFrame> {
    private PushFrame firstFrame = PushFrame.getDefaultInstance();
    // Null while a message is being dropped.
    private @Nullable StageFile stage;
    private long startPosition;
    private long receivedBytes;

    @Override
    public Parser<PushFrame> getHeaderParser() {
      return PushFrame.parser();
    }

    @Override
    public void handleFrame(Connection connection, PushFrame frame, ByteBuf payload) {
      if (frame.hasStage()) {
        firstFrame = frame;
        receivedBytes = 0;
        stage = stages.get(frame.getStage());
        startPosition = stage == null ? 0 : stage.reserveBytes(frame.getMessageBytes());
      }
      long position = startPosition + receivedBytes;
      receivedBytes += payload.readableBytes();
      if (stage != null && !stage.tryWriteBytes(position, payload)) {
        stage = null;
      }
      if (receivedBytes == firstFrame.getMessageBytes()) {
        if (stage != null) {
          stage.addRanges(firstFrame.getRangesList(), startPosition);
        }
        firstFrame = PushFrame.getDefaultInstance();
        stage = null;
        connection.send(PushAcknowledgement.getDefaultInstance());
      }
    }
  }
}
