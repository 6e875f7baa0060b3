package dev.keelson.planner.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the queries of {@code cases.txt}. */
final class TrinoCases {
  private static final Pattern REFERENCE =
      Pattern.compile("(?<![\\w%\"}])(?<!\\(\\?):([a-z]+)(2?)\\b");
  private static final Pattern LINE = Pattern.compile("(?:@(\\S+) )?(.*)");
  private static final Splitter ITEMS = Splitter.on(" ; ");
  private static final int RANDOM_VALUE_COUNT = 7;

  /** {@code labels} names the last columns. The others are the indexes into {@code inputs}. */
  record Query(
      String line, String zone, String sql, List<String> labels, List<List<String>> inputs) {}

  private final Map<String, List<String>> valuesByName = new TreeMap<>();

  TrinoCases() {
    readLines("values.txt")
        .forEach(
            line ->
                putValues(
                    line.substring(0, line.indexOf(':')),
                    ITEMS.splitToStream(line.substring(line.indexOf(':') + 2))));
  }

  private void putValues(String name, Stream<String> values) {
    valuesByName.put(name, Stream.concat(values, Stream.of("NULL")).toList());
  }

  static List<String> readLines(String name) {
    try {
      return Resources.readLines(Resources.getResource("trino/" + name), UTF_8).stream()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the numbers, strings, times and arrays by random ones. */
  TrinoCases randomizeValues(long seed) {
    Random random = new Random(seed);
    Supplier<String> date =
        () ->
            LocalDate.of(random.nextInt(1965, 2035), random.nextInt(1, 13), 1)
                .plusDays(random.nextBoolean() ? random.nextInt(-3, 1) : random.nextInt(28))
                .toString();
    Supplier<String> time =
        () ->
            "%02d:%02d:%02d.%06d"
                .formatted(
                    random.nextInt(24),
                    random.nextInt(60),
                    random.nextInt(60),
                    random.nextInt(1_000_000));
    Map<String, Supplier<String>> generators = new TreeMap<>();
    generators.put("int", () -> Integer.toString(random.nextInt() >> random.nextInt(32)));
    generators.put("big", () -> "BIGINT '%d'".formatted(random.nextLong() >> random.nextInt(64)));
    generators.put(
        "dec", () -> BigDecimal.valueOf(random.nextInt(-999_999, 999_999), 3).toPlainString());
    generators.put(
        "cents",
        () -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(14, 64), 2).toPlainString());
    generators.put(
        "wide",
        () -> new BigDecimal(new BigInteger(random.nextInt(1, 84), random), 5).toPlainString());
    generators.put(
        "dbl",
        () ->
            "DOUBLE '%s'".formatted(random.nextGaussian() * Math.pow(10, random.nextInt(-4, 20))));
    generators.put(
        "real",
        () ->
            "REAL '%s'"
                .formatted((float) (random.nextGaussian() * Math.pow(10, random.nextInt(-3, 9)))));
    generators.put(
        "str",
        () ->
            random
                .ints(random.nextInt(9), 0, 10)
                .mapToObj(List.of("a", "b", "c", "B", ",", " ", "é", "😀", "%", "1")::get)
                .collect(Collectors.joining("", "'", "'")));
    generators.put("date", () -> "DATE '%s'".formatted(date.get()));
    generators.put("time", () -> "TIME '%s'".formatted(time.get()));
    generators.put("ts", () -> "TIMESTAMP '%s %s'".formatted(date.get(), time.get()));
    generators.put("tz", () -> "TIMESTAMP '%s %s UTC'".formatted(date.get(), time.get()));
    generators.put(
        "ints",
        () ->
            "CAST(ARRAY%s AS array(integer))"
                .formatted(
                    random
                        .ints(random.nextInt(6), -2, 4)
                        .mapToObj(value -> value == -2 ? "NULL" : Integer.toString(value))
                        .toList()));
    generators.forEach(
        (name, generator) -> putValues(name, Stream.generate(generator).limit(RANDOM_VALUE_COUNT)));
    return this;
  }

  List<Query> listQueries() {
    return readLines("cases.txt").stream().map(this::buildQuery).toList();
  }

  private Query buildQuery(String line) {
    MatchResult parts = LINE.matcher(line).results().findFirst().orElseThrow();
    String zone = Objects.requireNonNullElse(parts.group(1), "UTC");
    String text = parts.group(2);
    if (text.startsWith("SELECT") || text.startsWith("WITH")) {
      return new Query(
          line,
          zone,
          REFERENCE
              .matcher(text)
              .replaceAll(
                  reference ->
                      Matcher.quoteReplacement(formatValues(reference.group(1)) + " AS t(n, v)")),
          List.of(),
          List.of());
    }
    List<String> names =
        REFERENCE
            .matcher(text)
            .results()
            .map(reference -> reference.group().substring(1))
            .distinct()
            .toList();
    List<String> expressions = ITEMS.splitToList(text);
    // The array distinguishes NULL from an error.
    String outputs =
        Stream.concat(
                names.stream().map(name -> "n_" + name),
                expressions.stream()
                    .map(
                        expression ->
                            "TRY(ARRAY["
                                + REFERENCE.matcher(expression).replaceAll("v_$1$2")
                                + "])"))
            .collect(Collectors.joining(", "));
    String tables =
        names.stream()
            .map(name -> "%s AS t_%2$s(n_%2$s, v_%2$s)".formatted(formatValues(name), name))
            .collect(Collectors.joining(", "));
    String order = names.stream().map(name -> "n_" + name).collect(Collectors.joining(", "));
    return new Query(
        line,
        zone,
        "SELECT " + outputs + (names.isEmpty() ? "" : " FROM " + tables + " ORDER BY " + order),
        expressions,
        names.stream().map(this::getValues).toList());
  }

  private List<String> getValues(String name) {
    return Objects.requireNonNull(valuesByName.get(name.replace("2", "")), name);
  }

  private String formatValues(String name) {
    List<String> values = getValues(name);
    return IntStream.range(0, values.size())
        .mapToObj(index -> "(%d, %s)".formatted(index, values.get(index)))
        .collect(Collectors.joining(", ", "(VALUES ", ")"));
  }
}
