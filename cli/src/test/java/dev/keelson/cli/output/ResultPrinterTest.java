package dev.keelson.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.ResultPage.ResultColumn;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultPrinterTest {
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("name", "VARCHAR"), new ResultColumn("fee", "DOUBLE"));
  private static final List<List<String>> ROWS =
      List.of(
          List.of("a,\"b\"", "1.5"),
          List.of("", "NaN"),
          Arrays.asList(null, null),
          List.of("7\u001b", "-20"));

  @Test
  void alignsNumbersRightAndEscapesControlCharacters() {
    assertThat(formatPages(OutputFormat.ALIGNED, new ResultPage(COLUMNS, ROWS, null)).lines())
        .containsExactly(
            " name  |  fee",
            "-------+------",
            " a,\"b\" |  1.5",
            "       |  NaN",
            " NULL  | NULL",
            " 7\\x1b |  -20",
            "(4 rows)");
  }

  @Test
  void distinguishesNullFromEmptyStringInCsvAndPrintsHeaderOnce() {
    assertThat(
            formatPages(
                    OutputFormat.CSV_HEADER,
                    new ResultPage(COLUMNS, ROWS.subList(0, 1), "next"),
                    new ResultPage(COLUMNS, ROWS.subList(1, 3), null))
                .lines())
        .containsExactly("name,fee", "\"a,\"\"b\"\"\",1.5", "\"\",NaN", ",");
  }

  @Test
  void printsOneValidJsonObjectPerRow() {
    assertThat(formatPages(OutputFormat.JSON, new ResultPage(COLUMNS, ROWS, null)).lines())
        .containsExactly(
            "{\"name\":\"a,\\\"b\\\"\",\"fee\":1.5}",
            "{\"name\":\"\",\"fee\":\"NaN\"}",
            "{\"name\":null,\"fee\":null}",
            "{\"name\":\"7\\u001B\",\"fee\":-20}");
  }

  private static String formatPages(OutputFormat format, ResultPage... pages) {
    StringWriter output = new StringWriter();
    List.of(pages).forEach(new ResultPrinter(format, new PrintWriter(output)));
    return output.toString();
  }
}
