package dev.keelson.master.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ResultPage;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectStores;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ResultReaderTest {
  private static final JobRecord JOB = JobRecord.getDefaultInstance();
  private static final List<Field> TEXT_COLUMN = List.of(new Field("text", DataType.VARCHAR));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitsWideBatchesIntoBoundedPages(boolean changesLeader) throws IOException {
    List<Integer> ids = IntStream.range(0, 4096).boxed().toList();
    List<Field> columns = Collections.nCopies(100, new Field("id", DataType.INTEGER));
    RowBatch batch =
        new RowBatch(
            ids.size(),
            Collections.nCopies(columns.size(), ColumnValues.createColumn(DataType.INTEGER, ids))
                .toArray(Column[]::new));
    byte[] file = ResultFile.encode(List.of(batch, batch));
    ResultReader reader = createReader(256, file, file);

    List<Integer> actualIds = new ArrayList<>();
    for (String token = "0-0"; token != null; ) {
      ResultReader.EncodedPage encoded =
          (changesLeader ? createReader(256, file, file) : reader)
              .readPage(JOB, 0, columns, createJsonRequest(token));
      assertThat(encoded.content().size()).isLessThan(1_100_000);
      ResultPage page = ApiJson.decode(encoded.content().toByteArray(), ResultPage.class);
      encoded.memoryReleaser().run();
      page.rows().forEach(row -> actualIds.add(Integer.valueOf(row.getLast())));
      token = page.nextPageToken();
    }

    assertThat(actualIds)
        .isEqualTo(Collections.nCopies(4, ids).stream().flatMap(List::stream).toList());
  }

  @Test
  void encodesCsvWithTheTextsOfJsonPagesAcrossLeaders() throws IOException {
    List<Field> columns =
        List.of(
            new Field("a,b", DataType.VARCHAR),
            new Field("d", DataType.DOUBLE),
            new Field("f", DataType.BOOLEAN),
            new Field("n", DataType.ofDecimal(30, 2)),
            new Field("l", DataType.ofArray(DataType.VARCHAR)));
    List<@Nullable String> texts =
        Arrays.asList(
            null, "", "a", "\"", "x\"\"y\"", ",", "\r", "\n", "\uD83D\uDE00".repeat(70_001));
    SplittableRandom random = new SplittableRandom(1);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      rows.add(
          Arrays.asList(
              texts.get(random.nextInt(texts.size())),
              random.nextInt(5) / (double) random.nextInt(4),
              random.nextBoolean(),
              BigDecimal.valueOf(random.nextLong(), 2),
              Collections.nCopies(random.nextInt(3), texts.get(random.nextInt(texts.size())))));
    }
    RowBatch batch = ColumnValues.createBatch(columns.stream().map(Field::type).toList(), rows);
    StringBuilder expected = new StringBuilder("\"a,b\",d,f,n,l\n");
    for (int row = 0; row < rows.size(); row++) {
      for (int index = 0; index < columns.size(); index++) {
        String text = ColumnValues.getText(columns.get(index).type(), batch.getColumn(index), row);
        expected
            .append(
                text == null
                    ? ""
                    : text.matches("[^\",\r\n]++") ? text : '"' + text.replace("\"", "\"\"") + '"')
            .append(index < 4 ? ',' : '\n');
      }
    }

    List<String> pages = new ArrayList<>();
    for (String token = "0-0"; token != null; ) {
      ResultReader.EncodedPage page =
          createReader(512, ResultFile.encode(List.of(batch)))
              .readPage(
                  JOB,
                  0,
                  columns,
                  new ResultReader.PageRequest(
                      token,
                      pages.isEmpty()
                          ? ResultReader.PageFormat.CSV_HEADER
                          : ResultReader.PageFormat.CSV,
                      OptionalInt.empty()));
      pages.add(page.content().toStringUtf8());
      token = page.nextPageToken();
    }

    assertThat(pages.size()).isGreaterThan(2);
    assertThat(
            Arrays.mismatch(
                String.join("", pages).toCharArray(), expected.toString().toCharArray()))
        .isEqualTo(-1);
  }

  @Test
  void refusesOnlySingleRowsThatExceedTheHeapAndReleasesTheirMemory() throws IOException {
    ResultReader reader = createReader(64, encodeText(1, 10 << 20), encodeText(400, 100 << 10));

    assertThatThrownBy(() -> reader.readPage(JOB, 0, TEXT_COLUMN, createJsonRequest("0-0")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
    assertThat(reader.readPage(JOB, 0, TEXT_COLUMN, createJsonRequest("1-0")).content().size())
        .isLessThan(2 << 20);
  }

  /** Asserts the known issue clients-5, with a block of the size that earlier releases wrote. */
  @Test
  void decodesDictionaryOfEarlierReleaseBeyondTheHeapLimit() throws IOException {
    int heapMebibytes = 16;
    Column column = ColumnValues.createConstant(DataType.VARCHAR, "x".repeat(40_000), 512);
    byte[] file = ResultFile.encode(List.of(new RowBatch(512, column)));
    assertThat(ResultFile.decode(file).getFirst().getRetainedBytes())
        .isGreaterThan(heapMebibytes << 20);

    ResultReader.EncodedPage page =
        createReader(heapMebibytes, file).readPage(JOB, 0, TEXT_COLUMN, createJsonRequest("0-0"));

    assertThat(ApiJson.decode(page.content().toByteArray(), ResultPage.class).rows()).isNotEmpty();
  }

  @Test
  void delaysReadUntilEarlierPageIsSent() throws Exception {
    ResultReader reader = createReader(64, encodeText(1, 10));
    ResultReader.EncodedPage firstPage =
        reader.readPage(JOB, 0, TEXT_COLUMN, createJsonRequest("0-0"));
    FutureTask<ResultReader.EncodedPage> secondPage =
        new FutureTask<>(() -> reader.readPage(JOB, 0, TEXT_COLUMN, createJsonRequest("0-0")));

    assertThat(Thread.ofPlatform().start(secondPage).join(Duration.ofMillis(200))).isFalse();
    firstPage.memoryReleaser().run();

    assertThat(secondPage.get().content().toStringUtf8())
        .isEqualTo(firstPage.content().toStringUtf8());
  }

  @Test
  void readsLargeArrayWithoutAnObjectPerElement() throws IOException {
    assertTextIsReadable(DataType.ofArray(DataType.BIGINT), Collections.nCopies(200_000, 7L));
  }

  @Test
  void escapesTextOfNestedValues() throws IOException {
    assertTextIsReadable(
        new DataType(
            TypeKind.MAP,
            0,
            0,
            List.of(
                new Field("key", DataType.VARCHAR),
                new Field("value", DataType.ofArray(DataType.VARCHAR)))),
        Map.of(
            "\"\\\n\0", Arrays.asList(null, "", "a\uD83D\uDE00".repeat(20_000)), "b", List.of()));
  }

  private static void assertTextIsReadable(DataType type, Object value) throws IOException {
    Column column = ColumnValues.createConstant(type, value, 1);
    ByteString json =
        createReader(64, ResultFile.encode(List.of(new RowBatch(1, column, column))))
            .readPage(
                JOB,
                0,
                List.of(new Field("a", type), new Field("b", type)),
                createJsonRequest("0-0"))
            .content();

    String expectedText = ColumnValues.getText(type, column, 0);
    assertThat(ApiJson.decode(json.toByteArray(), ResultPage.class).rows().getFirst())
        .containsExactly(expectedText, expectedText);
  }

  private static byte[] encodeText(int rowCount, int valueLength) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ResultFile.Writer writer = new ResultFile.Writer(file);
    writer.addSmallBlocks(
        new RowBatch(
            rowCount,
            ColumnValues.createConstant(DataType.VARCHAR, "x".repeat(valueLength), rowCount)));
    writer.finish();
    return file.toByteArray();
  }

  private static ResultReader createReader(long heapMebibytes, byte[]... files) {
    BatchCommit.Builder commit = BatchCommit.newBuilder();
    for (byte[] file : files) {
      commit.addResultsBuilder().setRowCount(1).setContent(ByteString.copyFrom(file));
    }
    return new ResultReader(
        new ObjectStores(Map.of()),
        _ -> commit.build(),
        read -> BackgroundThreads.getResult(MoreExecutors.newDirectExecutorService().submit(read)),
        heapMebibytes << 20);
  }

  private static ResultReader.PageRequest createJsonRequest(String token) {
    return new ResultReader.PageRequest(token, ResultReader.PageFormat.JSON, OptionalInt.empty());
  }
}
