package dev.keelson.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderWarnings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No text reader drops or adds a row, or drops a digit, without a message. */
final class TextReaderWarningsTest {
  private static final List<String> NAMES = List.of("depot", "cents", "city", "note");
  private static final List<String> WORDS = List.of("Ann", "Rome", "Acme", "x3", "Oslo");
  private static final List<String> TITLE_TEXTS =
      List.of("Report", "January", "Depot", "2027", "final", "");

  private record Result(List<List<Object>> rows, List<String> warnings) {}

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesRowsOfCleanFileOrMessageAfterTitleOrSort(boolean declaresColumns) throws IOException {
    Random random = new Random(1);
    for (int caseIndex = 0; caseIndex < 1000; caseIndex++) {
      int fieldCount = 2 + random.nextInt(3);
      boolean hasNumbers = random.nextBoolean();
      List<String> lines = new ArrayList<>(List.of(String.join(",", NAMES.subList(0, fieldCount))));
      for (int rowCount = 1 + random.nextInt(4); rowCount > 0; rowCount--) {
        List<String> row =
            drawTexts(random, WORDS, fieldCount, random.nextBoolean() ? 2 : fieldCount);
        if (hasNumbers) {
          row.set(1, Integer.toString(random.nextInt(1000)));
        }
        lines.add(String.join(",", row));
      }
      List<Field> columns =
          NAMES.subList(0, declaresColumns ? 1 + random.nextInt(fieldCount) : 0).stream()
              .map(name -> new Field(name, DataType.VARCHAR))
              .toList();
      Result clean = readFile("csv", String.join("\n", lines), columns, "csv.header", "true");
      assertThat(clean.warnings.isEmpty()).as("%s", lines).isEqualTo(declaresColumns || hasNumbers);

      if (random.nextBoolean()) {
        Collections.sort(lines);
      } else {
        for (int titleCount = 1 + random.nextInt(2); titleCount > 0; titleCount--) {
          lines.addFirst(
              String.join(
                  ",",
                  drawTexts(
                      random,
                      TITLE_TEXTS,
                      random.nextBoolean() ? fieldCount : 1,
                      1 + random.nextInt(fieldCount))));
        }
      }
      try {
        Result changed = readFile("csv", String.join("\n", lines), columns, "csv.header", "true");
        if (changed.warnings.isEmpty()) {
          assertThat(changed.rows)
              .as("%s as %s", lines, columns)
              .containsExactlyInAnyOrderElementsOf(clean.rows);
        }
        assertThat(changed.warnings).allMatch(warning -> warning.contains("csv.skip-lines"));
      } catch (KeelsonException e) {
        assertThat(e).hasMessageFindingMatch("header|csv.skip-empty-records");
      }
    }
  }

  @Test
  void acceptsDeclaredHeaderLineWithoutWarning() throws IOException {
    assertThat(
            readFile(
                "csv",
                "Report,January\nname,city\nAnn,Rome\n",
                List.of(),
                "csv.header",
                "true",
                "csv.skip-lines",
                "1"))
        .isEqualTo(new Result(List.of(List.of("Ann", "Rome")), List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "0.005,true",
    "5e-3,true",
    "0.0500,false",
    "1e2,false",
    "2027-01-04 10:00:00.000000800,true",
    "2027-01-04 10:00:00.000800000,false"
  })
  void warnsOfRoundedValuesByColumn(String text, boolean isRounded) throws IOException {
    DataType type = text.contains(":") ? DataType.TIMESTAMP : DataType.ofDecimal(10, 2);
    List<Field> columns = List.of(new Field("v", type));

    for (Result result :
        List.of(
            readFile("csv", (text + "\n").repeat(3), columns),
            readFile("json", "{\"v\":\"%s\"}\n".formatted(text).repeat(100), columns),
            readFile(
                "json",
                "{\"v\":[null,\"%s\"]}".formatted(text),
                List.of(new Field("v", DataType.ofArray(type)))))) {
      assertThat(result.warnings)
          .hasSize(isRounded ? 1 : 0)
          .allMatch(warning -> warning.matches("Column v .* rounded.*"));
    }
  }

  private static List<String> drawTexts(
      Random random, List<String> choices, int fieldCount, int valueCount) {
    List<String> texts = new ArrayList<>();
    while (texts.size() < fieldCount) {
      texts.add(texts.size() < valueCount ? choices.get(random.nextInt(choices.size())) : "");
    }
    return texts;
  }

  private Result readFile(String format, String text, List<Field> columns, String... options)
      throws IOException {
    TestTables tables = new TestTables(directory);
    TableDefinition table =
        TestTables.defineFiles(
            columns, Files.writeString(directory.resolve("input"), text), format, options);
    TableSource.Bounded planningSource = (TableSource.Bounded) tables.createSource(table);
    assertThat(planningSource.getColumns()).isNotEmpty();
    Result result = new Result(new ArrayList<>(), new ArrayList<>(planningSource.listWarnings()));
    ReaderWarnings taskWarnings = new ReaderWarnings();
    taskWarnings.runTask(() -> result.rows.addAll(tables.readRows(table)));
    result.warnings.addAll(taskWarnings.listMessages());
    return result;
  }
}
