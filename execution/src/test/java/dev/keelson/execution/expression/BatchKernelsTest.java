package dev.keelson.execution.expression;

import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createColumn;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.Expression;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the kernels that process a whole column of strings with models of one row. */
class BatchKernelsTest {
  private static final Expression TEXT = createColumn(0, DataType.VARCHAR);

  @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
  void likeMatchesWhatARegularExpressionMatches(@ForAll long seed) {
    Random random = new Random(seed);
    String pattern =
        generateText(random, 1, "%", "%", "a")
            + generateText(random, 7, "a", "a", "b", "b", "é", "%")
            + generateText(random, 2, "%", "%", "%", "_");
    Pattern model = Pattern.compile(pattern.replace("%", ".*").replace('_', '.'));
    assertSameResults(
        random,
        createCall("like", DataType.BOOLEAN, TEXT, createConstant(DataType.VARCHAR, pattern)),
        text -> model.matcher(text).matches());
  }

  @Property(tries = 60, seed = "2", shrinking = ShrinkingMode.OFF)
  void inFindsWhatAListContains(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> candidates = generateTexts(random, 1 + random.nextInt(12), 3);
    Expression[] arguments =
        Stream.concat(
                Stream.of(TEXT),
                candidates.stream().map(text -> createConstant(DataType.VARCHAR, text)))
            .toArray(Expression[]::new);
    Boolean missResult = candidates.contains(null) ? null : false;
    assertSameResults(
        random,
        createCall("in", DataType.BOOLEAN, arguments),
        text -> candidates.contains(text) ? (Boolean) true : missResult);
  }

  @Property(tries = 10, seed = "3", shrinking = ShrinkingMode.OFF)
  void md5OfEveryLengthEqualsThatOfTheJdk(@ForAll long seed) throws NoSuchAlgorithmException {
    Random random = new Random(seed);
    MessageDigest model = MessageDigest.getInstance("MD5");
    List<byte[]> values = new ArrayList<>();
    List<String> expectedDigests = new ArrayList<>();
    for (int row = 0; row < 1300; row++) {
      byte[] value = new byte[row % 513];
      random.nextBytes(value);
      boolean isNull = random.nextInt(10) == 0;
      values.add(isNull ? null : value);
      expectedDigests.add(isNull ? null : HexFormat.of().formatHex(model.digest(value)));
    }
    RowBatch batch =
        new RowBatch(values.size(), ColumnValues.createColumn(DataType.VARBINARY, values));
    int[] rows = random.ints(600, 0, values.size()).toArray();
    Expression digest = createCall("md5", DataType.VARCHAR, createColumn(0, DataType.VARBINARY));

    assertThat(TestExpressions.evaluateRows(digest, batch)).isEqualTo(expectedDigests);
    assertThat(TestExpressions.evaluateRows(digest, batch.gather(rows, 0, rows.length)))
        .isEqualTo(Arrays.stream(rows).mapToObj(expectedDigests::get).toList());
  }

  private static void assertSameResults(
      Random random, Expression condition, Function<String, Object> model) {
    List<String> texts =
        generateTexts(
            random, chooseElement(random, List.of(2, 400)), chooseElement(random, List.of(3, 25)));
    // The slice starts and ends within its data array.
    Column column =
        ColumnValues.createColumn(DataType.VARCHAR, texts).slice(1, texts.size() * 3 / 4);
    assertThat(TestExpressions.evaluateRows(condition, new RowBatch(column.getRowCount(), column)))
        .isEqualTo(
            texts.stream()
                .skip(1)
                .limit(column.getRowCount())
                .map(text -> text == null ? null : model.apply(text))
                .toList());
  }

  private static List<String> generateTexts(Random random, int count, int maxLength) {
    return Stream.generate(
            () -> random.nextInt(10) == 0 ? null : generateText(random, maxLength, "a", "b", "é"))
        .limit(count)
        .toList();
  }

  private static String generateText(Random random, int maxPartCount, String... parts) {
    return random
        .ints(random.nextInt(maxPartCount + 1), 0, parts.length)
        .mapToObj(index -> parts[index])
        .collect(Collectors.joining());
  }
}
