package dev.keelson.master.result;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.api.client.JobState;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.stall.LeaderOperations;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the result of a script's last query in pages, within {@link ResultMemory}. A page token
 * names a result file, a batch and a row, so any leader can continue. Thread-safe; blocks on
 * storage.
 */
public final class ResultReader {
  private static final int TARGET_PAGE_BYTES = 1 << 20;
  private static final int TARGET_CSV_PAGE_BYTES = 4 << 20;
  private static final int MIN_SEGMENT_ROW_COUNT = 50_000;
  private static final int TARGET_SEGMENT_COUNT = 1000;
  private static final int READ_AHEAD_BYTES = 1 << 20;
  private static final Pattern PAGE_TOKEN =
      Pattern.compile("(\\d{1,9})-(\\d{1,9})(?:-(\\d{1,9}))?");
  private static final JsonFactory JSON = new JsonFactory();

  // Estimates of heap bytes: per encoded byte of a block, whose buffers grow by doubling; per
  // decoded value; and per byte of a value that becomes text.
  private static final int BLOCK_EXPANSION = 4;
  private static final int DECODED_VALUE_BYTES = 17;
  private static final int STRING_EXPANSION = 4;

  /**
   * One response. {@code nextPageToken} is null after the last row.
   *
   * @param memoryReleaser must run when the caller no longer holds {@code content}
   */
  public record EncodedPage(
      ByteString content,
      @Nullable String nextPageToken,
      int segmentCount,
      Runnable memoryReleaser) {}

  /** With {@code segmentIndex}, the pages cover only that one of the result's consecutive parts. */
  public record PageRequest(
      String pageToken,
      PageFormat format,
      OptionalInt segmentIndex,
      Function<List<Field>, JsonPageWriter> jsonWriterFactory) {
    public static final String FIRST_TOKEN = "0-0";

    public PageRequest(String pageToken, PageFormat format, OptionalInt segmentIndex) {
      this(pageToken, format, segmentIndex, ResultPageWriter::new);
    }
  }

  public enum PageFormat {
    /** What the request's {@link JsonPageWriter} writes. */
    JSON,
    CSV,
    /** The column names, and then rows as in CSV. */
    CSV_HEADER
  }

  private final ObjectStore store;
  private final Function<JobRecord, BatchCommit> commitReader;
  private final Function<Callable<EncodedPage>, EncodedPage> readRunner;
  private final ResultMemory memory;
  private final ResultLeases leases = new ResultLeases(Ticker.systemTicker());
  // The cursors at the ends of recent pages, so that the next page need not skip from the start.
  private final Cache<String, Cursor> cursorsByJobAndToken;

  public ResultReader(LeaderContext context, LeaderOperations operations) {
    this(
        context.connectorContext().objectStore(),
        job -> context.blobs().readBlob(job.getLastCommit().getContent(), BatchCommit.parser()),
        read -> operations.callRequest("The read of a result", read),
        Runtime.getRuntime().maxMemory());
  }

  ResultReader(
      ObjectStore store,
      Function<JobRecord, BatchCommit> commitReader,
      Function<Callable<EncodedPage>, EncodedPage> readRunner,
      long heapBytes) {
    this.readRunner = readRunner;
    this.store = store;
    this.commitReader = commitReader;
    this.memory = new ResultMemory(heapBytes);
    this.cursorsByJobAndToken =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(heapBytes / 12)
            .<String, Cursor>weigher(
                (_, cursor) -> Ints.saturatedCast(cursor.estimateRetainedBytes()))
            .build();
  }

  public ResultLeases getLeases() {
    return leases;
  }

  /**
   * Returns how many rows the only statement of the succeeded batch {@code job} has inserted,
   * deleted or updated. A later sink is the dead-letter table.
   */
  public long readChangedRowCount(JobRecord job) {
    return commitReader.apply(job).getSinksList().stream()
        .filter(sink -> sink.getSinkIndex() == 0)
        .mapToLong(SinkWrites::getChangedRowCount)
        .sum();
  }

  public EncodedPage readPage(JobRecord job, PageRequest request) throws IOException {
    int resultIndex = job.getSubmission().getResultsCount() - 1;
    JobState state = JobRecords.getState(job);
    if (resultIndex < 0 || state != JobState.SUCCEEDED) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Job %s has no result: %s"
              .formatted(
                  job.getJobId(), resultIndex < 0 ? "its script has no query" : "it is " + state));
    }
    List<Field> columns =
        TypeCodec.decodeFields(job.getSubmission().getResults(resultIndex).getColumnsList());
    return readRunner.apply(() -> readPage(job, resultIndex, columns, request));
  }

  EncodedPage readPage(JobRecord job, int resultIndex, List<Field> columns, PageRequest request)
      throws IOException {
    String pageToken = request.pageToken();
    PageFormat format = request.format();
    String cacheKeyPrefix = job.getJobId() + "/" + request.segmentIndex().orElse(-1) + "/";
    Matcher position = PAGE_TOKEN.matcher(pageToken);
    if (!position.matches()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST, "pageToken is malformed; expected the nextPageToken of a page");
    }
    ResultMemory.Reservation reservation = memory.reserveRead();
    ByteString page = ByteString.EMPTY;
    try {
      Cursor cursor = cursorsByJobAndToken.asMap().remove(cacheKeyPrefix + pageToken);
      if (cursor == null) {
        List<ResultOutput> files =
            commitReader.apply(job).getResultsList().stream()
                .filter(file -> file.getResultIndex() == resultIndex && file.getRowCount() > 0)
                .toList();
        List<List<ResultOutput>> segments = splitIntoSegments(files);
        if (request.segmentIndex().orElse(0) >= segments.size()) {
          throw new RequestRefusedException(
              Reason.INVALID_REQUEST,
              "segment is too large; expected less than " + segments.size());
        }
        cursor =
            new Cursor(
                request.segmentIndex().isEmpty()
                    ? files
                    : segments.get(request.segmentIndex().getAsInt()),
                segments.size(),
                columns.size(),
                position);
      }
      PageBuffer buffer = new PageBuffer(reservation);
      if (format == PageFormat.JSON) {
        encodeJson(request.jsonWriterFactory().apply(columns), cursor, buffer);
      } else {
        encodeCsv(columns, format == PageFormat.CSV_HEADER, cursor, buffer);
      }
      String nextPageToken = cursor.formatToken();
      if (nextPageToken != null) {
        cursorsByJobAndToken.put(cacheKeyPrefix + nextPageToken, cursor);
      }
      if (nextPageToken != null || !pageToken.equals(PageRequest.FIRST_TOKEN)) {
        leases.renewLease(job.getJobId());
      }
      page = ByteString.copyFrom(buffer.chunks);
      return new EncodedPage(
          page, nextPageToken, cursor.segmentCount, () -> reservation.reduceCapacity(0));
    } finally {
      reservation.reduceCapacity(page.size());
    }
  }

  /**
   * Returns at least one segment. Every release must give the same ones, because a client can
   * change leaders.
   */
  private static List<List<ResultOutput>> splitIntoSegments(List<ResultOutput> files) {
    // The first page of each segment reads the list of all files.
    long minRowCount =
        Math.max(
            MIN_SEGMENT_ROW_COUNT,
            files.stream().mapToLong(ResultOutput::getRowCount).sum() / TARGET_SEGMENT_COUNT);
    List<List<ResultOutput>> segments = new ArrayList<>();
    segments.add(new ArrayList<>());
    long rowCount = 0;
    for (ResultOutput file : files) {
      if (rowCount >= minRowCount) {
        segments.add(new ArrayList<>());
        rowCount = 0;
      }
      segments.getLast().add(file);
      rowCount += file.getRowCount();
    }
    return segments;
  }

  private static void encodeCsv(
      List<Field> columns, boolean hasHeader, Cursor cursor, PageBuffer page) throws IOException {
    CsvRowWriter writer = new CsvRowWriter(page);
    if (hasHeader) {
      writer.writeHeader(columns);
    }
    DataType[] types = columns.stream().map(Field::type).toArray(DataType[]::new);
    RowBatch batch;
    while (page.byteCount < TARGET_CSV_PAGE_BYTES
        && (batch = cursor.findBatch(page.reservation)) != null) {
      page.setOtherBytes(cursor.blockBytes + estimateTextBytes(batch, cursor.rowIndex));
      writer.writeRow(types, batch, cursor.rowIndex);
      cursor.advanceRow();
    }
    writer.flushBuffer();
  }

  private static void encodeJson(JsonPageWriter writer, Cursor cursor, PageBuffer page)
      throws IOException {
    JsonGenerator json = JSON.createGenerator(page);
    writer.writeStart(json);
    long headerBytes = page.byteCount;
    RowBatch batch;
    while (page.byteCount < TARGET_PAGE_BYTES + headerBytes
        && (batch = cursor.findBatch(page.reservation)) != null) {
      page.setOtherBytes(cursor.blockBytes + estimateTextBytes(batch, cursor.rowIndex));
      json.writeStartArray();
      writer.writeValues(json, batch, cursor.rowIndex);
      json.writeEndArray();
      cursor.advanceRow();
    }
    writer.writeEnd(json, cursor.formatToken());
    json.close();
  }

  /** Returns the heap that formatting the largest value of a row takes. */
  private static long estimateTextBytes(RowBatch batch, int rowIndex) {
    long maxBytes = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      if (batch.getColumn(index) instanceof BytesColumn values && !values.isNull(rowIndex)) {
        maxBytes = Math.max(maxBytes, (long) STRING_EXPANSION * values.getLength(rowIndex));
      }
    }
    return maxBytes;
  }

  /** Collects a page in small chunks, and reserves the memory of each before it is allocated. */
  private static final class PageBuffer extends OutputStream {
    private final ResultMemory.Reservation reservation;
    private final List<ByteString> chunks = new ArrayList<>();
    private long byteCount;
    private long otherBytes;

    PageBuffer(ResultMemory.Reservation reservation) {
      this.reservation = reservation;
    }

    /** Reserves what the read holds besides the page. */
    void setOtherBytes(long newOtherBytes) {
      otherBytes = newOtherBytes;
      reservation.ensureCapacity(otherBytes + byteCount);
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount += length;
      reservation.ensureCapacity(otherBytes + byteCount);
      chunks.add(ByteString.copyFrom(bytes, offset, length));
    }
  }

  /** A position in a sequence of result files. It holds buffers and no open resource. */
  private final class Cursor {
    private final List<ResultOutput> files;
    private final int segmentCount;
    private final int columnCount;
    private int fileIndex;
    private int batchIndex;
    private int rowIndex;
    private ResultFile.@Nullable Reader reader;
    private int readBatchCount;
    private @Nullable RowBatch batch;
    private long blockBytes;

    Cursor(List<ResultOutput> files, int segmentCount, int columnCount, Matcher pageToken) {
      this.segmentCount = segmentCount;
      this.files = files;
      this.columnCount = columnCount;
      this.fileIndex = Integer.parseInt(pageToken.group(1));
      this.batchIndex = Integer.parseInt(pageToken.group(2));
      this.rowIndex = pageToken.group(3) == null ? 0 : Integer.parseInt(pageToken.group(3));
    }

    /** Returns null after the last file. */
    @Nullable String formatToken() {
      return fileIndex < files.size() ? fileIndex + "-" + batchIndex + "-" + rowIndex : null;
    }

    long estimateRetainedBytes() {
      return 2L * READ_AHEAD_BYTES
          + (batch == null ? 0 : batch.getRetainedBytes())
          + files.stream().mapToLong(ResultOutput::getSerializedSize).sum();
    }

    /** Returns the batch that has the row at {@link #rowIndex}, or null after the last row. */
    @Nullable RowBatch findBatch(ResultMemory.Reservation reservation) {
      while (batch == null && fileIndex < files.size()) {
        if (reader == null) {
          reader = new ResultFile.Reader(openFile(files.get(fileIndex)));
          readBatchCount = 0;
        }
        RowBatch nextBatch =
            reader.readBatch(
                (encodedBytes, rowCount) -> {
                  blockBytes =
                      BLOCK_EXPANSION * encodedBytes
                          + (long) DECODED_VALUE_BYTES * rowCount * columnCount;
                  reservation.ensureCapacity(blockBytes + TARGET_PAGE_BYTES);
                });
        if (nextBatch == null) {
          reader = null;
          fileIndex++;
          batchIndex = 0;
          rowIndex = 0;
        } else if (readBatchCount++ == batchIndex) {
          batch = nextBatch;
          releaseFinishedBatch();
        }
      }
      return batch;
    }

    void advanceRow() {
      rowIndex++;
      releaseFinishedBatch();
    }

    private void releaseFinishedBatch() {
      if (batch != null && rowIndex >= batch.getRowCount()) {
        batch = null;
        batchIndex++;
        rowIndex = 0;
      }
    }

    private InputStream openFile(ResultOutput file) {
      if (!file.hasUri()) {
        return file.getContent().newInput();
      }
      ObjectMetadata object =
          store
              .getMetadata(file.getUri())
              .orElseThrow(
                  () ->
                      new KeelsonException(
                          ErrorCode.PATH_NOT_FOUND,
                          "Result file %s does not exist".formatted(file.getUri())));
      return new RangeInput(store, object, 0, object.length(), READ_AHEAD_BYTES);
    }
  }
}
