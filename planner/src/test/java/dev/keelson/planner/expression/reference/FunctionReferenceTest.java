package dev.keelson.planner.expression.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import dev.keelson.columnar.DataType;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInFunction;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionDeclaration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares every function and operator with PostgreSQL, DuckDB or Spark, for each signature that
 * Keelson accepts. {@code src/test/resources/reference/README.md} describes the data files.
 */
class FunctionReferenceTest {
  private static final long SEED = Long.getLong("random.first-seed", 0);
  private static final int SAMPLES_PER_SIGNATURE = Integer.getInteger("reference.samples", 1);
  private static final int DEFAULT_SIGNATURE_WEIGHT = 8;
  private static final int MAX_EXTRA_SAMPLE_COUNT = 100;
  private static final Pattern SELECTED_CALLS =
      Pattern.compile(System.getProperty("reference.calls", ""));
  private static final Pattern FUNCTION_NAME = Pattern.compile("^\\w+(?=\\()");

  @TempDir Path directory;

  @Test
  void givesResultsOfReferenceEngines() throws IOException, SQLException {
    List<Pattern> differences =
        ReferenceFiles.readLines("differences.txt").stream()
            .filter(line -> !line.startsWith("> "))
            .map(Pattern::compile)
            .toList();
    try (ReferenceEngines engines = new ReferenceEngines()) {
      List<String> mismatches =
          CallTemplate.readTemplates().parallelStream()
              .filter(template -> SELECTED_CALLS.matcher(template.expression()).find())
              .flatMap(template -> compareTemplate(template, engines).stream())
              .filter(
                  mismatch ->
                      differences.stream()
                          .noneMatch(difference -> difference.matcher(mismatch).lookingAt()))
              .distinct()
              .toList();
      Path report = Files.write(Path.of("target/reference-mismatches.txt"), mismatches);
      assertThat(mismatches.stream().limit(20))
          .as("%d mismatches in %s", mismatches.size(), report.toAbsolutePath())
          .isEmpty();
    }
  }

  private List<String> compareTemplate(CallTemplate template, ReferenceEngines engines) {
    List<String> mismatches = new ArrayList<>();
    Iterator<String> spellings = Iterators.cycle(listSpellings(template.expression()));
    List<List<DataType>> signatures = template.listCandidateSignatures();
    for (List<DataType> types : signatures) {
      SignatureComparison comparison =
          new SignatureComparison(template, types, engines, directory, SEED);
      boolean isDefault = types.equals(signatures.getFirst());
      if (!isDefault && !comparison.isAccepted()) {
        continue;
      }
      int sampleCount = SAMPLES_PER_SIGNATURE * (isDefault ? DEFAULT_SIGNATURE_WEIGHT : 1);
      for (int index = 0;
          index < sampleCount
              || (isDefault
                  && comparison.getEqualValueCount() == 0
                  && index < MAX_EXTRA_SAMPLE_COUNT);
          index++) {
        comparison.compareSample(spellings.next()).ifPresent(mismatches::add);
      }
      if (isDefault && comparison.getEqualValueCount() == 0) {
        mismatches.add("No sample has a value in both engines: " + template.expression());
      }
    }
    return mismatches;
  }

  /** Returns {@code call} with each name that the registry has for its outermost function. */
  static List<String> listSpellings(String call) {
    Matcher name = FUNCTION_NAME.matcher(call);
    if (!name.find()) {
      return List.of(call);
    }
    return Stream.<BuiltInFunction>of(
            BuiltInScalar.getBySqlName(name.group()), BuiltInAggregate.getBySqlName(name.group()))
        .filter(
            function ->
                function.name().equals(name.group())
                    && function.getDeclaration().getSyntax() == FunctionDeclaration.Syntax.CALL)
        .findFirst()
        .map(
            function ->
                function.getSqlNames().stream()
                    .map(alias -> alias.toUpperCase(Locale.ROOT) + call.substring(name.end()))
                    .toList())
        .orElse(List.of(call));
  }
}
