package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import io.airlift.compress.v3.bzip2.BZip2HadoopStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads text files as other programs save them, and expects their rows or an error with the cause.
 */
class TextVariantsTest {
  private static final Field ID = new Field("id", DataType.INTEGER);
  private static final Field DEPOT = new Field("depot", DataType.VARCHAR);
  private static final String[] HEADER = {"csv.header", "true"};

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"1.234", "1.234 ", "\u22121.234"})
  void asksForDecimalSeparatorWithDeclaredSemicolon(String amount) {
    assertRefusal(
        "csv.decimal-separator",
        "1.csv",
        "1;" + amount,
        List.of(ID, new Field("amount", DataType.ofDecimal(10, 2))),
        "csv.field-delimiter",
        ";");
  }

  @Test
  void skipsTitleThatHasColumnName() {
    assertThat(
            readText(
                "1.csv",
                "Depot,Hamburg,,\nid,depot,amount,note\n1,HH,5,a\n",
                List.of(ID, DEPOT),
                HEADER))
        .isEqualTo("[[1, HH]]");
    assertRefusal(
        "csv.skip-lines", "1.csv", "Depot,Hamburg\nid,depot\n1,HH\n", List.of(ID, DEPOT), HEADER);
  }

  @Test
  void keepsRowThatRepeatsNameOfPaddedHeader() {
    for (String text : List.of("depot,\nHH,\ndepot,note\n", ",depot\n0,HH\n1,depot\n")) {
      assertThat(readText("1.csv", text, List.of(DEPOT), HEADER)).isEqualTo("[[HH], [depot]]");
    }
  }

  @Test
  void asksWhichOfTwoRecordsWithAllColumnsIsHeader() {
    String text = "Depot,Hamburg,,\nid,depot,amount,note\n1,HH,5,a\n";

    assertRefusal("csv.skip-lines", "1.csv", text, List.of(DEPOT), HEADER);
    assertThat(readText("1.csv", text, List.of(DEPOT), "csv.header", "true", "csv.skip-lines", "1"))
        .isEqualTo("[[HH]]");
    assertThat(readText("1.csv", text, List.of(DEPOT), "csv.header", "true", "csv.skip-lines", "0"))
        .isEqualTo("[[id], [1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Report,January\nid,depot\n", "Depot,Hamburg\nid,depot\n"})
  void refusesInferredFileThatDoesNotStartWithHeader(String firstLines) {
    readText("1.csv", "id,depot\n1,HH\n", List.of(), HEADER);

    assertRefusal("2.csv", "2.csv", firstLines + "2,B\n3,M\n", List.of(), HEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsOtherEventTypeThatNestsColumnName(int recordCount) {
    readText("2.json", "{'type':'scan','id':1}", List.of(ID));
    String text = "{'type':'heartbeat','host':{'id':'h1'}}\n".repeat(recordCount);

    assertThat(readText("1.json", text, List.of(ID))).startsWith("[[null]");
    assertThat(readText("1.json", text, List.of(ID, DEPOT))).startsWith("[[null, null]");
    assertRefusal(
        "UNNEST",
        "1.json",
        "{'op':'c','after':{'id':1,'depot':'HH'}}\n".repeat(recordCount),
        List.of(ID, DEPOT));
    assertRefusal(
        "UNNEST", "1.json", "{'page':1,'data':[{'id':1}]}\n".repeat(recordCount), List.of(ID));
  }

  @Test
  void infersDelimiterFromRecordsOrHint() {
    assertThat(readText("1.csv", "id;weight, kg\n1;2\n", List.of(), HEADER)).isEqualTo("[[1, 2]]");
    assertThat(readText("1.csv", "sep=;\nid;depot\n1;HH\n", List.of(), HEADER))
        .isEqualTo("[[1, HH]]");
    for (String hint : List.of("'sep=;'", "sep=;;")) {
      assertThat(readText("1.csv", hint + "\nid;depot\n1;HH\n", List.of(), HEADER))
          .isEqualTo("[[1, HH]]");
    }
    assertThat(readText("1.csv", "id,a|b|c\n1,x\n", List.of(), HEADER)).isEqualTo("[[1, x]]");
    assertRefusal("csv.field-delimiter", "1.csv", "id;weight, kg\n1;2,5\n", List.of(), HEADER);
  }

  @Test
  void asksWhatBlankLineOfSingleColumnMeans() {
    assertRefusal("csv.skip-empty-records", "1.csv", "1\n\n", List.of(ID));
    assertThat(readText("1.csv", "1\n\n", List.of(ID), "csv.skip-empty-records", "true"))
        .isEqualTo("[[1]]");
    assertThat(readText("1.csv", "1\n\n", List.of(ID), "csv.skip-empty-records", "false"))
        .isEqualTo("[[1], [null]]");
  }

  @Test
  void readsOwnOutputWithoutFurtherOptions() {
    String name = "part-s1-t0-e1-a1-r0-n2-0.csv";

    assertThat(readText(name, "a\n\n", List.of(DEPOT))).isEqualTo("[[a], [null]]");
    assertThat(readText(name, "id\n\n1\n", List.of(ID), HEADER)).isEqualTo("[[null], [1]]");
    assertThat(readText(name, "id,depot\n,\n", List.of(ID, DEPOT), HEADER))
        .isEqualTo("[[null, null]]");
    assertThat(
            readText(
                name,
                "1.125\n",
                List.of(new Field("amount", DataType.DOUBLE)),
                "csv.field-delimiter",
                ";"))
        .isEqualTo("[[1.125]]");
  }

  @Test
  void readsWrittenValuesThatResemblePadding() {
    TestTables tables = new TestTables(directory);
    Map.of(
            ID,
            List.of(createRow((Object) null), createRow(1)),
            DEPOT,
            List.of(createRow("\uFEFFa"), createRow(" ")))
        .forEach(
            (column, rows) -> {
              TableDefinition table =
                  TestTables.defineFiles(List.of(column), directory.resolve(column.name()), "csv");
              tables.writeRows(table, SinkDefinition.Mode.CREATE, rows);
              assertThat(tables.readRows(table)).isEqualTo(rows);
            });
  }

  @Test
  void readsInferredColumnThatOnlySomeFilesHave() {
    readText("1.csv", "id,depot\n1,HH\n", List.of(), HEADER);

    assertThat(readText("2.csv", "id,depot,note\n2,B,late\n", List.of(), HEADER))
        .isEqualTo("[[1, HH, null], [2, B, late]]");
  }

  @Test
  void refusesDateWithTimeOfDay() {
    List<Field> columns = List.of(ID, new Field("day", DataType.DATE));

    assertThat(readText("1.csv", "1,2027-01-31 00:00:00", columns)).isEqualTo("[[1, 2027-01-31]]");
    assertThat(readText("1.csv", "1,01.02.2027", columns, "csv.date-order", "month-first"))
        .isEqualTo("[[1, 2027-01-02]]");
    assertRefusal("midnight", "1.csv", "1,2027-01-31T23:30:00-05:00", columns);
  }

  @Test
  void refusesPartitionValueThatItsTypeWouldChange() {
    Map.of("2027-01-31 23:30:00", DataType.DATE, "0.125", DataType.ofDecimal(4, 2))
        .forEach(
            (text, type) ->
                assertFailure(
                    ErrorCode.MALFORMED_INPUT,
                    () ->
                        PartitionPaths.findConstant(
                            List.of(PartitionPaths.createValue("part", text)),
                            new Field("part", type)),
                    text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bz2", "deflate"})
  void readsAllConcatenatedStreamsOrFails(String suffix) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (OutputStream output =
        switch (suffix) {
          case "gz" -> new GZIPOutputStream(stream);
          case "bz2" -> new BZip2HadoopStreams().createOutputStream(stream);
          default -> new DeflaterOutputStream(stream);
        }) {
      output.write("7\n".getBytes(UTF_8));
    }
    Path file =
        Files.write(
            directory.resolve("1.csv." + suffix),
            Bytes.concat(stream.toByteArray(), stream.toByteArray()));
    TableDefinition table = TestTables.defineFiles(List.of(ID), file, "csv");
    assertThat(new TestTables(directory).readRows(table)).hasSize(2);

    Files.write(
        file,
        Bytes.concat(new byte[512], stream.toByteArray(), new byte[70_000], new byte[] {'\n'}),
        StandardOpenOption.APPEND);
    assertThat(new TestTables(directory).readRows(table)).hasSize(3);

    Files.writeString(file, "8\n", StandardOpenOption.APPEND);

    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> new TestTables(directory).readRows(table),
        file.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'columns':['id'],'data':[[1]]}",
        "{'0':{'id':1}}",
        "{'page':1,'columns':['id'],'data':{'row':[1]}}",
        "{'result':{'rows':[{'id':1}]}}",
        "{'data':[{'id':1}]}\n{'data':[{'id':2}]}"
      })
  void refusesEnvelope(String text) {
    assertRefusal("UNNEST", "1.json", text, List.of(ID));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'data':{'id':1}}", "{'_id':1}"})
  void refusesMisplacedColumnAmongPlainRecords(String record) {
    assertRefusal("line 2: ", "1.json", "{'id':5}\n" + record, List.of(ID));
  }

  @Test
  void readsRowsInEnvelopes() {
    assertThat(readText("1.json", "{'schema':null,'payload':{'id':1}}\n{'id':2}", List.of(ID)))
        .isEqualTo("[[1], [2]]");
    assertThat(
            readText(
                "1.json", "[{'data':{'id':1}},{'data':{}}]", List.of(ID), "json.row-path", "data"))
        .isEqualTo("[[1], [null]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'op':'edit','changed':['id']} | false",
        "{'op':'login','user':{'id':'ann'}} | false",
        "{'op':'login','user':{'id':7}} | true",
        "{'op':'edit','changed':['id'],'tags':[]} | true"
      })
  void readsFileOfOtherEventsOrNamesTheDeclarationThatDoes(String event, boolean isAmbiguous) {
    String text = event + "\n" + event;
    if (isAmbiguous) {
      assertRefusal("declare one of its own fields", "1.json", text, List.of(ID));
    } else {
      assertThat(readText("1.json", text, List.of(ID))).isEqualTo("[[null], [null]]");
    }

    assertThat(readText("1.json", text, List.of(ID, new Field("op", DataType.VARCHAR))))
        .matches("\\[\\[null, (edit|login)], \\[null, \\1]]");
  }

  @Test
  void keepsTextOfNestedValues() {
    Field values = new Field("a", DeltaSchema.createArrayType(DataType.VARCHAR));

    assertThat(readText("1.json", "{'x':1,'a':[0.00000050,1e3,-0.0,{'b':1e3}]}", List.of(values)))
        .isEqualTo("[[[0.00000050, 1e3, -0.0, {\"b\":1e3}]]]");
  }

  @Test
  void readsNestedNonFiniteNumbers() {
    Field values = new Field("a", DeltaSchema.createArrayType(DataType.DOUBLE));

    assertThat(readText("1.json", "{'x':{'y':NaN},'a':[1.5,NaN,-Infinity]}", List.of(values)))
        .isEqualTo("[[[1.5, NaN, -Infinity]]]");
  }

  @Test
  void matchesEachNestedMemberToOneField() {
    Field row =
        new Field(
            "r",
            new DataType(
                TypeKind.ROW,
                0,
                0,
                List.of(
                    ID,
                    new Field("ID", DataType.INTEGER),
                    DEPOT,
                    new Field("n", DataType.INTEGER))));

    assertThat(readText("1.json", "{'r':{'ID':3,'Depot':'HH','N':12}}", List.of(row)))
        .isEqualTo("[[[null, 3, HH, 12]]]");
    assertRefusal(
        "earlier one",
        "1.json",
        "{'m':{'1':1,'01':2}}",
        List.of(new Field("m", DeltaSchema.createMapType(DataType.INTEGER, DataType.INTEGER))));
  }

  @Test
  void readsWholeJsonNumberAsInteger() {
    assertThat(readText("1.json", "{'id':5.000}", List.of(ID))).isEqualTo("[[5]]");
    assertRefusal("5.000", "1.json", "{'id':'5.000'}", List.of(ID));
  }

  @Test
  void readsOnlyFilesThatSparkStreamHasCommitted() throws IOException {
    Path log = Files.createDirectory(directory.resolve("_spark_metadata"));
    Files.writeString(log.resolve("9.compact"), "v1\n{\"path\":\"file:///old/1.json\"}");
    Files.writeString(log.resolve("10"), "v1\n{\"path\":\"file:///old/3.json\"}");
    readText("1.json", "{'id':1}", List.of(ID));
    readText("2.json", "{'id':2}", List.of(ID));

    assertThat(readText("3.json", "{'id':3}", List.of(ID))).isEqualTo("[[1], [3]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Depot,\nJanuary,\ndepot,amount\nHH,\n",
        "depot,\nPrinted,2027\ndepot,note\nHH,late\n",
        ",Depot\nid,depot\n1,HH\n",
        "Depot,Hamburg\nid,depot\n1,HH\n",
        "depot,Hamburg\ndepot,amount\nHH,5\n",
        "Depot,Hamburg,\nid,depot,note\n1,HH,late\n",
        "depot,Hamburg\ndepot,note\nHH,late\nB,early\n",
        "depot,Hamburg\nmonth,January\ndepot,note\nHH,late\n",
        "Depot,Hamburg\nCount,2\nDepot,amount\nHH,5\nB,6\n",
        "Depot,Report\ndepot,2027-01-01T00:00\nHH,5\nB,6\n",
        "Depot,Report\ndepot,2027\nHH,5\nB,6\n",
        "Depot,Hamburg\n,depot\n0,HH\n",
        "Depot,Hamburg,North\ndepot,cents,1\nHH,5,6\nB,7,8\n",
        "depot\ndepot\nHH\n",
        "Depot\ndepot\nHH\n"
      })
  void asksWhetherRecordWithOnlyDeclaredNameIsTitle(String text) {
    assertRefusal("csv.skip-lines", "1.csv", text, List.of(DEPOT), HEADER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depot\nHH\ndepot\nB\n",
        "id,depot\n1,HH\n2,depot\n3,B\n",
        "depot,note,state\nHH,a,new\ndepot,b,old\nB,c,late\n",
        ",depot\n0,HH\n1,depot\n2,B\n",
        "depot,kind\nHH,hub\ndepot,hub\nB,depot\n",
        "depot,location,state\nHH,VAN,new\ndepot,HUB,old\nB,DEPOT,late\n"
      })
  void readsValueThatEqualsColumnName(String text) {
    assertThat(readText("1.csv", text, List.of(DEPOT), HEADER)).isEqualTo("[[HH], [depot], [B]]");
  }

  /** The known issue readers-4: the first two records could be a title. */
  @Test
  void readsColumnNameInEarlyRowOfWordsOnlyWithSkipLines() {
    String text = "depot,note\nHH,a\ndepot,b\nB,c\n";

    assertRefusal("csv.skip-lines", "1.csv", text, List.of(DEPOT), HEADER);
    assertThat(readText("1.csv", text, List.of(DEPOT), "csv.header", "true", "csv.skip-lines", "0"))
        .isEqualTo("[[HH], [depot], [B]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'page':1,'data':[{'id':1}]}\n", "{'op':'c','after':{'id':1}}\n"})
  void refusesFileThatHasColumnOnlyInNestedValues(String line) {
    assertRefusal("UNNEST", "1.json", line.repeat(2), List.of(ID, DEPOT));
    assertRefusal("UNNEST", "2.json", "{'id':5}", List.of(ID, DEPOT));
    Field envelope = new Field(line.contains("page") ? "data" : "after", DataType.VARCHAR);
    assertThat(readText("2.json", "{'id':5}", List.of(ID, envelope))).endsWith("[5, null]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{ 'id': 1,\r\n  'depot': 'HH' }\r\n", "{ 'id': 1\n, 'depot': 'HH'\n}\n"})
  void readsIndentedObjectsWithMemberOnFirstLine(String text) {
    assertThat(readText("1.json", text.repeat(2), List.of(ID, DEPOT)))
        .isEqualTo("[[1, HH], [1, HH]]");
  }

  @Test
  void asksWhetherBackslashInFileOfSparkIsEscape() {
    String text = "'C:\\\\dir, x'\n";
    String name = "part-00000-1a1f93aa-b769-4ba0-8800-559fb69f3efc-c000.csv";
    assertRefusal("csv.escape-character", name, text, List.of(DEPOT));
    assertThat(readText(name, text, List.of(DEPOT), "csv.escape-character", "\\"))
        .isEqualTo("[[C:\\dir, x]]");
    assertThat(readText(name, text, List.of(DEPOT), "csv.escape-character", "\""))
        .isEqualTo("[[C:\\\\dir, x]]");
    assertThat(readText(name, "a\\\\b\n", List.of(DEPOT))).isEqualTo("[[a\\\\b]]");
    assertThat(readText("1.csv", text, List.of(DEPOT))).startsWith("[[C:\\\\dir, x]");
  }

  @Test
  void keepsValuesOfUnnamedInferredColumn() {
    assertThat(readText("1.csv", ",id,depot,\nx,1,HH,\n", List.of(), HEADER))
        .isEqualTo("[[x, 1, HH]]");
    String text = "id,depot,\n" + "1,HH,\n".repeat(40) + "2,B,late\n";
    assertRefusal("_c2", "1.csv", text, List.of(), HEADER);
    assertThat(readText("1.csv", text, List.of(ID, new Field("_c2", DataType.VARCHAR)), HEADER))
        .endsWith("[2, late]]");
  }

  @Test
  void asksWhichLineOfGroupedInferredHeaderHasNames() {
    String text = "Details,,,Values\nid,depot,note,amount\n1,HH,late,5\n";
    assertRefusal("csv.skip-lines", "1.csv", text, List.of(), HEADER);
    assertThat(readText("1.csv", text, List.of(), "csv.header", "true", "csv.skip-lines", "0"))
        .startsWith("[[id,");
    assertThat(readText("1.csv", ",depot\n0,HH\n1,B\n", List.of(), HEADER))
        .isEqualTo("[[0, HH], [1, B]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\uFEFF"})
  void infersColumnsBesideFileWithoutRecords(String text) {
    assertFailure(
        ErrorCode.INVALID_SQL,
        () -> readText("1.csv", text, List.of(), HEADER),
        "needs a column list");
    assertThat(readText("2.csv", "id,depot\n1,HH\n", List.of(), HEADER)).isEqualTo("[[1, HH]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",Sales,,Cost\ndepot,2026,2027,total\nHH,1,2,3\n",
        "Sender,,Receiver,\nname,city,company,town\nAnn,Hamburg,Acme,Berlin\n",
        "Sender,,Receiver\nname,city,company\nAnn,Hamburg,Acme\n",
        "Sender,Receiver,\nname,company,city\nAnn,Acme,Hamburg\n",
        ",cents,city\ndepot,sum,first\nHH,10,Hamburg\n",
        ",cents,cents\n,sum,mean\ndepot,,\nHH,10,5\n",
        "Report,January\nid,depot\n1,HH\n2,B\n",
        "Report,January\n,\nid,depot\n1,HH\n2,B\n",
        "Depot,Report\ndepot,2027-01-01T00:00\nHH,5\nB,6\n",
        "Report\nname;city\nAnn;Rome\n",
        "Report,January,\nCount,2,\nname,amount,city\nAnn,5,Rome\nBob,6,Oslo\n",
        "Report,January\nDepot,Hamburg\nid,depot\n1,HH\n2,B\n",
        "Site,Actual,,Plan,\ndepot,2025,2026,2027,2028\nHH,500,600,700,\nB,510,610,710,\n",
        "Sender,,Receiver,\nname,city,company,depot\nAnn,Rome,Acme,hub\nBob,Oslo,Zeta,depot\n",
        ",Sales,,Cost\ndepot,1,2,3\nHH,500,600,700\n",
        "Report,January\nid,depot\n1,HH\n2,B\n3,M\nTotal,\n",
        "Report,Sales,EUR\ndepot,2026,2027\nHH,10,5\nB,11,6\n",
        "Report,January\ncity,PM2.5\nRome,5\nOslo,6\n",
        "Details,,Week,\nid,depot,1,2\n7,HH,5,6\n",
        ",Sales,Cost\ndepot,net,gross\nHH,1,2\n"
      })
  void refusesGroupLabelsAsInferredHeader(String text) {
    assertRefusal("csv.skip-lines", "1.csv", text, List.of(), HEADER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",weight\nHH,NA\nB,2\n",
        ",city\nHH,Hamburg\nB,Berlin\n",
        ",amount\nHH,2000\nB,5\nM,6\n",
        ",rate\nHH,1e-05\nB,0.5\n",
        ",city,postcode\nHH,London,SW1A 1AA\nB,Berlin,10115\n"
      })
  void infersHeaderWithUnnamedTextIndex(String text) {
    assertThat(readText("1.csv", text, List.of(), HEADER)).startsWith("[[HH,");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-01T10:00:00Z", "a@example.org"})
  void readsRowWithColumnNameBesideTimestampOrAddress(String value) {
    String text = "depot,location,detail\nHH,DEPOT,%s\n".formatted(value);
    assertThat(readText("1.csv", text, List.of(DEPOT), HEADER)).isEqualTo("[[HH]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,,city,\nHH,x,Rome,y\nB,x,Oslo,z\n",
        "depot,id,score\nHH,1,absent\nB,2,5\nM,3,6\n",
        "depot,score\nHH,1\nB,absent\nM,2\nK,3\nF,4\n",
        "depot,amount,\nHH,5,\nB,6,late\nM,7,checked\n",
        "depot,city,\nHH,Hamburg,\nB,Berlin,late\nM,Munich,\n",
        "depot,amount,\nHH,5,checked\nB,6,\n"
      })
  void infersHeaderAboveRecordThatResemblesRows(String text) {
    assertThat(readText("1.csv", text, List.of(), HEADER)).startsWith("[[HH,");
  }

  @Test
  void readsRandomTablesAndNeverTakesTheirTitlesForHeaders() {
    Random random = new Random(1);
    List<IntFunction<String>> generators =
        List.of(
            _ -> Integer.toString(random.nextInt(3000)),
            index -> "2027-01-" + (10 + index),
            _ -> random.nextInt(100) + ".5",
            index -> "name" + index,
            _ -> List.of("new", "old", "", "NA").get(random.nextInt(4)));
    for (int iteration = 0; iteration < 300; iteration++) {
      List<Field> columns = random.nextBoolean() ? List.of() : List.of(DEPOT);
      int width = 2 + random.nextInt(4);
      int[] kinds = random.ints(width, 0, generators.size()).toArray();
      // Without a column list, only a column of numbers or dates can show a title.
      kinds[1] = columns.isEmpty() ? kinds[1] % 3 : kinds[1];
      int depotIndex = random.nextInt(width);
      String delimiter = random.nextBoolean() ? "," : ";";
      int rowCount = 4 + random.nextInt(10);
      StringBuilder text = new StringBuilder();
      for (int row = 0; row <= rowCount; row++) {
        List<String> fields = new ArrayList<>(List.of(row == 0 ? "depot" : "D" + row));
        for (int index = 1; index < width; index++) {
          fields.add(row == 0 ? "c" + index : generators.get(kinds[index]).apply(row));
        }
        Collections.rotate(fields, depotIndex);
        text.append(String.join(delimiter, fields)).append('\n');
      }
      String expectedRows = readText("1.csv", text.toString(), columns, HEADER);
      assertThat(Splitter.on("], [").split(expectedRows)).as("%s", text).hasSize(rowCount);

      List<String> titles = Lists.newArrayList("Report", "Depot", "depot,Hamburg", "");
      // In an inferred table of two columns, a label with a value can have the form of a row.
      if (width > 2 || !columns.isEmpty()) {
        titles.addAll(List.of("Count,12", "Printed,2027-01-08"));
      }
      Collections.shuffle(titles, random);
      boolean isPadded = random.nextBoolean();
      for (String title : titles.subList(0, 1 + random.nextInt(3))) {
        int paddingCount = isPadded ? width - (title.contains(",") ? 2 : 1) : 0;
        text.insert(0, (title + ",".repeat(paddingCount) + "\n").replace(",", delimiter));
      }
      try {
        assertThat(readText("1.csv", text.toString(), columns, HEADER))
            .as("%s", text)
            .isEqualTo(expectedRows);
      } catch (KeelsonException e) {
        assertThat(e).as("%s", text).hasMessageContaining("'csv.");
      }
    }
  }

  @Test
  void infersHeaderThatAnotherFileSettles() {
    assertRefusal(
        "csv.skip-lines", "1.csv", "depot,score\nHH,absent\nB,5\nM,6\n", List.of(), HEADER);
    assertThat(readText("2.csv", "depot,score\nK,7\n", List.of(), HEADER))
        .isEqualTo("[[HH, absent], [B, 5], [M, 6], [K, 7]]");
  }

  @Test
  void reportsValueOfUnnamedFieldOnlyIfStarSelectsIt() throws IOException {
    for (int index = 100; index < 200; index++) {
      Files.writeString(
          directory.resolve(index + ".csv"), index == 101 ? ",id,depot\n0,1,HH" : "id,depot\n1,HH");
    }
    assertThat(countRows(_ -> {}, 0, 1)).isEqualTo(100);
    assertThat(countRows(TableSource::recordStar, 0)).isEqualTo(100);
    assertFailure(ErrorCode.MALFORMED_INPUT, () -> countRows(TableSource::recordStar, 0, 1), "_c0");
    assertFailure(
        ErrorCode.MALFORMED_INPUT, () -> countRows(TableSource::requireCompleteSchema, 0), "_c0");
  }

  @Test
  void omitsUnnamedFieldOfNullLiterals() {
    assertThat(
            readText(
                "1.csv",
                "a,b,\n1,2,NULL\n",
                List.of(),
                "csv.header",
                "true",
                "csv.null-literal",
                "NULL"))
        .isEqualTo("[[1, 2]]");
  }

  @Test
  void readsJsonColumnAfterFirstMebibyteOfNestedNames() {
    String text = "{'items':[" + "{'id':1},".repeat(200_000) + "{}],'id':5}\n";
    assertThat(readText("1.json", text, List.of(ID, DEPOT))).isEqualTo("[[5, null]]");
  }

  @Test
  void readsJsonColumnOfFileOutsideFirstSample() throws IOException {
    for (int index = 100; index < 200; index++) {
      Files.writeString(directory.resolve(index + ".json"), "{\"op\":1,\"changed\":[\"id\"]}\n");
    }
    assertThat(readText("101.json", "{'id':5}", List.of(ID, DEPOT))).contains("[5, null]");
  }

  @Test
  void readsEventsThatListColumnName() {
    assertThat(readText("1.json", "{'op':'edit','changed':['id']}", List.of(ID)))
        .isEqualTo("[[null]]");
  }

  @Test
  void plansJsonScanAfterSampledFileHasGrown() throws IOException {
    Path file = Files.writeString(directory.resolve("1.json"), "{\"id\":1}\n");
    TableSource.Bounded source =
        (TableSource.Bounded)
            new TestTables(directory)
                .createSource(TestTables.defineFiles(List.of(ID), directory, "json"));
    assertThat(source.listSplits(new int[] {0}, List.of())).hasSize(1);
    Files.writeString(file, "{\"id\":2}\n", StandardOpenOption.APPEND);
    assertThat(source.listSplits(new int[] {0}, List.of())).hasSize(1);
  }

  @Test
  void prefersByteOrderMarkToDeclaredEncoding() {
    assertThat(readText("1.csv", "\uFEFFKöln\n", List.of(DEPOT), "encoding", "windows-1252"))
        .isEqualTo("[[Köln]]");
  }

  @Test
  void neverReadsGzipDataAsText() throws IOException {
    Path file = directory.resolve("1.csv.gzip");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("7\n".getBytes(UTF_8));
    }
    TableDefinition table = TestTables.defineFiles(List.of(ID), directory, "csv");
    assertThat(new TestTables(directory).readRows(table)).hasToString("[[7]]");

    Files.move(file, directory.resolve("1.csv"));
    assertThat(new TestTables(directory).readRows(table)).hasToString("[[7]]");
  }

  @Test
  void escapesOnlyAsciiInPartitionDirectories() {
    List<PartitionValue> values = List.of(PartitionPaths.createValue("city", "München/東京 $1"));

    String directories = PartitionPaths.formatDirectories(values);

    assertThat(directories).isEqualTo("city=München%2F東京%20%241/");
    assertThat(PartitionPaths.parseDirectories(directories + "file")).isEqualTo(values);
  }

  /** Reads some columns of the inferred CSV table, after {@code preparation} of its source. */
  private int countRows(Consumer<TableSource> preparation, int... columnIndexes) {
    TestTables tables = new TestTables(directory);
    TableSource.Bounded planningSource =
        (TableSource.Bounded)
            tables.createSource(TestTables.defineFiles(List.of(), directory, "csv", HEADER));
    TableSource.Bounded workerSource =
        (TableSource.Bounded)
            tables.createSource(
                TestTables.defineFiles(planningSource.getColumns(), directory, "csv", HEADER));
    preparation.accept(planningSource);
    AtomicInteger rowCount = new AtomicInteger();
    for (Split split : planningSource.listSplits(columnIndexes, List.of())) {
      workerSource.readSplit(
          split.descriptor(), columnIndexes, batch -> rowCount.addAndGet(batch.getRowCount()));
    }
    return rowCount.get();
  }

  private void assertRefusal(
      String expectedFragment, String name, String text, List<Field> columns, String... options) {
    assertFailure(
        ErrorCode.MALFORMED_INPUT, () -> readText(name, text, columns, options), expectedFragment);
  }

  /** Writes a file with double quotes for single ones, and returns the rows of the directory. */
  private String readText(String name, String text, List<Field> columns, String... options) {
    new ObjectStores(Map.of())
        .writeObject(
            ObjectUris.toUri(directory.resolve(name)), text.replace('\'', '"').getBytes(UTF_8));
    return new TestTables(directory)
        .readRows(
            TestTables.defineFiles(
                columns, directory, name.substring(name.indexOf('.') + 1), options))
        .toString();
  }
}
