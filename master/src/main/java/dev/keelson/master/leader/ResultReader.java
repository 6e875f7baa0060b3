package dev.keelson.master.leader;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.ResultPage;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.leader.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the result of a script's last query in pages. A page token names a result file and a batch
 * in it, so any leader can continue. Thread-safe; blocks on storage.
 */
public final class ResultReader {
  private static final int MAX_PAGE_CHARACTER_COUNT = 1 << 20;
  private static final int READ_AHEAD_BYTES = 1 << 20;
  private static final int MAX_CACHED_CURSOR_COUNT = 16;
  private static final Pattern PAGE_TOKEN = Pattern.compile("(\\d{1,9})-(\\d{1,9})");

  private final LeaderContext context;
  // The cursors at the ends of recent pages, so that the next page need not skip from the start.
  private final LinkedHashMap<String, Cursor> cursorsByJobAndToken = new LinkedHashMap<>();

  ResultReader(LeaderContext context) {
    this.context = context;
  }

  public ResultPage readPage(JobRecord job, @Nullable String pageToken) {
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
    Cursor cursor = openCursor(job, resultIndex, pageToken == null ? "0-0" : pageToken);
    List<List<@Nullable String>> rows = new ArrayList<>();
    String nextPageToken = null;
    long characterCount = 0;
    for (RowBatch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
      characterCount += appendRows(columns, batch, rows);
      if (characterCount >= MAX_PAGE_CHARACTER_COUNT) {
        nextPageToken = cursor.fileIndex + "-" + cursor.batchIndex;
        cacheCursor(job.getJobId() + "/" + nextPageToken, cursor);
        break;
      }
    }
    return new ResultPage(
        columns.stream()
            .map(column -> new ResultPage.ResultColumn(column.name(), column.type().toString()))
            .toList(),
        rows,
        nextPageToken);
  }

  private static long appendRows(
      List<Field> columns, RowBatch batch, List<List<@Nullable String>> rows) {
    long characterCount = 0;
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      List<@Nullable String> row = new ArrayList<>(columns.size());
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        String text =
            ColumnValues.getText(
                columns.get(columnIndex).type(), batch.getColumn(columnIndex), rowIndex);
        characterCount += text == null ? 1 : text.length() + 1;
        row.add(text);
      }
      rows.add(row);
    }
    return characterCount;
  }

  private Cursor openCursor(JobRecord job, int resultIndex, String pageToken) {
    Matcher position = PAGE_TOKEN.matcher(pageToken);
    if (!position.matches()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST, "pageToken is malformed; expected the nextPageToken of a page");
    }
    Cursor cursor = takeCursor(job.getJobId() + "/" + pageToken);
    if (cursor == null) {
      List<ResultOutput> files =
          context
              .blobs()
              .readBlob(job.getLastCommit().getContent(), BatchCommit.parser())
              .getResultsList()
              .stream()
              .filter(file -> file.getResultIndex() == resultIndex && file.getRowCount() > 0)
              .toList();
      cursor = new Cursor(files, Integer.parseInt(position.group(1)));
      int skippedBatchCount = Integer.parseInt(position.group(2));
      while (skippedBatchCount > 0 && cursor.readBatch() != null) {
        skippedBatchCount--;
      }
    }
    return cursor;
  }

  private synchronized @Nullable Cursor takeCursor(String key) {
    return cursorsByJobAndToken.remove(key);
  }

  private synchronized void cacheCursor(String key, Cursor cursor) {
    cursorsByJobAndToken.put(key, cursor);
    if (cursorsByJobAndToken.size() > MAX_CACHED_CURSOR_COUNT) {
      cursorsByJobAndToken.pollFirstEntry();
    }
  }

  /** A position in a sequence of result files. It holds a buffer and no open resource. */
  private final class Cursor {
    private final List<ResultOutput> files;
    private int fileIndex;
    private int batchIndex;
    private ResultFile.@Nullable Reader reader;

    Cursor(List<ResultOutput> files, int fileIndex) {
      this.files = files;
      this.fileIndex = fileIndex;
    }

    @Nullable RowBatch readBatch() {
      for (; fileIndex < files.size(); fileIndex++) {
        if (reader == null) {
          reader = new ResultFile.Reader(openFile(files.get(fileIndex)));
        }
        RowBatch batch = reader.readBatch();
        if (batch != null) {
          batchIndex++;
          return batch;
        }
        reader = null;
        batchIndex = 0;
      }
      return null;
    }

    private InputStream openFile(ResultOutput file) {
      if (!file.hasUri()) {
        return file.getContent().newInput();
      }
      ObjectStore store = context.connectorContext().objectStore();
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
