package dev.keelson.planner.expression;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates queries of one expression over two edge values, which PostgreSQL can also parse. */
final class ExpressionGenerator {

  /** The texts of each type's values. The values of LITERAL are SQL. */
  private static final List<List<String>> VALUES =
      readLines("values.txt").stream().map(line -> List.of(line.split("\\|", -1))).toList();

  /** Expressions or queries over $a and $b, after the classes of their types. */
  private static final List<List<String>> TEMPLATES =
      readLines("templates.txt").stream().map(line -> List.of(line.split(": ", 2))).toList();

  private ExpressionGenerator() {}

  static List<String> readLines(String fileName) {
    try {
      return Files.readAllLines(Path.of("src/test/resources/differential", fileName)).stream()
          .filter(line -> !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Consecutive seeds use consecutive templates. */
  static String generateQuery(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> line = TEMPLATES.get(Math.floorMod(seed, TEMPLATES.size()));
    // One sample in five ignores the template's type classes, so every pair of types occurs.
    boolean isUnrestricted = random.nextInt(5) == 0;
    String[] typeClasses = line.getFirst().split(" ", 2);
    List<String> left = chooseType(random, isUnrestricted ? "." : typeClasses[0]);
    String similarClasses =
        left.getFirst().matches("[in]") ? "[lin]" : "[l" + left.getFirst() + "]";
    List<String> right =
        chooseType(random, isUnrestricted ? "." : typeClasses[1].replace("=", similarClasses));
    String template = line.getLast();
    String expression =
        Pattern.compile("\\{(.*?)}")
            .matcher(template)
            .replaceAll(
                choices ->
                    Matcher.quoteReplacement(
                        chooseElement(random, List.of(choices.group(1).split(";", -1)))));
    return (expression.startsWith("SELECT") ? expression : "SELECT " + expression + " FROM one")
        .replace("$a", generateOperand(random, left))
        .replace("$b", generateOperand(random, right));
  }

  private static List<String> chooseType(SplittableRandom random, String classPattern) {
    return chooseElement(
        random, VALUES.stream().filter(type -> type.getFirst().matches(classPattern)).toList());
  }

  /** Half of the operands depend on the column k of the view one, which prevents their folding. */
  private static String generateOperand(SplittableRandom random, List<String> type) {
    String text = chooseElement(random, type.subList(2, type.size()));
    if (type.get(1).equals("LITERAL")) {
      return text;
    }
    String value =
        "CAST(%s AS %s)"
            .formatted(random.nextInt(15) == 0 ? "NULL" : "'" + text + "'", type.get(1));
    return random.nextBoolean() ? value : "CASE WHEN k = 1 THEN " + value + " END";
  }

  private static <T> T chooseElement(SplittableRandom random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
