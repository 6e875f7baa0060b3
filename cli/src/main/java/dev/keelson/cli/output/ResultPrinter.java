package dev.keelson.cli.output;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.ResultPage.ResultColumn;
import dev.keelson.cli.error.CommandException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints the pages of one query result, holding one page at a time. */
public final class ResultPrinter implements Consumer<ResultPage> {
  private static final Pattern NUMERIC_TYPE =
      Pattern.compile("TINYINT|SMALLINT|INT|INTEGER|BIGINT|REAL|FLOAT|DOUBLE|DECIMAL.*");
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?");
  private static final Pattern CSV_SPECIAL_CHARACTER = Pattern.compile("[\",\r\n]");

  private final OutputFormat format;
  private final PrintWriter output;
  private boolean isFirstPage = true;
  private long rowCount;

  public ResultPrinter(OutputFormat format, PrintWriter output) {
    this.format = format;
    this.output = output;
  }

  @Override
  public void accept(ResultPage page) {
    rowCount += page.rows().size();
    switch (format) {
      case ALIGNED -> printAligned(page);
      case CSV, CSV_HEADER -> printCsv(page);
      case JSON -> printJson(page);
    }
    isFirstPage = false;
    // The check also flushes.
    if (output.checkError()) {
      throw CommandException.createOutputFailure();
    }
  }

  private void printAligned(ResultPage page) {
    TextTable table =
        new TextTable(page.columns().stream().map(ResultColumn::name).toArray(String[]::new));
    IntStream.range(0, page.columns().size())
        .filter(index -> isNumeric(page.columns().get(index)))
        .forEach(table::alignRight);
    for (List<@Nullable String> row : page.rows()) {
      String[] cells = new String[row.size()];
      Arrays.setAll(cells, index -> Objects.toString(row.get(index), "NULL"));
      table.addRow(cells);
    }
    if (isFirstPage || !page.rows().isEmpty()) {
      table.print(output);
    }
    if (page.nextPageToken() == null) {
      output.println("(" + rowCount + (rowCount == 1 ? " row)" : " rows)"));
    }
  }

  private void printCsv(ResultPage page) {
    if (isFirstPage && format == OutputFormat.CSV_HEADER) {
      output.println(
          page.columns().stream()
              .map(column -> formatCsvField(column.name()))
              .collect(Collectors.joining(",")));
    }
    for (List<@Nullable String> row : page.rows()) {
      StringJoiner line = new StringJoiner(",");
      for (String value : row) {
        line.add(formatCsvField(value));
      }
      output.println(line);
    }
  }

  private void printJson(ResultPage page) {
    List<String> keys =
        page.columns().stream().map(column -> ApiJson.format(column.name()) + ":").toList();
    for (List<@Nullable String> row : page.rows()) {
      StringJoiner line = new StringJoiner(",", "{", "}");
      for (int index = 0; index < keys.size(); index++) {
        line.add(keys.get(index) + formatJsonValue(page.columns().get(index), row.get(index)));
      }
      output.println(line);
    }
  }

  private static String formatCsvField(@Nullable String value) {
    if (value == null) {
      return "";
    }
    return value.isEmpty() || CSV_SPECIAL_CHARACTER.matcher(value).find()
        ? '"' + value.replace("\"", "\"\"") + '"'
        : value;
  }

  /** NaN and the infinities are not JSON numbers, so they become strings. */
  private static String formatJsonValue(ResultColumn column, @Nullable String value) {
    if (value == null) {
      return "null";
    }
    if (column.type().equals("BOOLEAN")) {
      return Boolean.toString(Boolean.parseBoolean(value));
    }
    return isNumeric(column) && JSON_NUMBER.matcher(value).matches()
        ? value
        : ApiJson.format(value);
  }

  private static boolean isNumeric(ResultColumn column) {
    return NUMERIC_TYPE.matcher(column.type()).matches();
  }
}
