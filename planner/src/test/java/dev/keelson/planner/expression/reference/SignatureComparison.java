package dev.keelson.planner.expression.reference;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.TypeCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the calls of one template on Keelson and on its reference engines. */
final class SignatureComparison {
  private static final int MAX_ROW_COUNT = 5;
  private static final Pattern TEXT_ARGUMENT = Pattern.compile("#(\\d)");

  /** The result of a query on Keelson; the value is undefined if there is an error. */
  private record Result(DataType type, @Nullable Object value, @Nullable RuntimeException error) {
    @Override
    public String toString() {
      return switch (error) {
        case null -> type + " " + ValueText.formatValue(value);
        case KeelsonException e when !isInternalError() -> "ERROR " + e.getMessage();
        default -> "INTERNAL_ERROR " + error;
      };
    }

    boolean isInternalError() {
      return error != null
          && (!(error instanceof KeelsonException)
              || error.getMessage().contains("cannot be planned"));
    }
  }

  private final CallTemplate template;
  private final List<DataType> types;
  private final ReferenceEngines engines;
  private final Path directory;
  private final SplittableRandom random;
  private final String signature;
  private int equalValueCount;

  SignatureComparison(
      CallTemplate template,
      List<DataType> types,
      ReferenceEngines engines,
      Path directory,
      long seed) {
    this.template = template;
    this.types = types;
    this.engines = engines;
    this.directory = directory;
    this.signature =
        CallTemplate.substituteArguments(
            template.expression(), types.stream().map(DataType::toString).toList());
    // A new template or type does not change the samples of the others.
    this.random = new SplittableRandom((seed << Integer.SIZE) + signature.hashCode());
  }

  /** Returns whether Keelson plans the call, with constant arguments that are not NULL. */
  boolean isAccepted() {
    List<String> arguments =
        IntStream.range(0, types.size())
            .mapToObj(
                index ->
                    Dialect.KEELSON.formatValue(
                        template
                            .parameters()
                            .get(index)
                            .drawNonNullValue(types.get(index), random)))
            .toList();
    try {
      var _ =
          LocalJobRunner.planScript(
              template.createQuery(template.expression(), List.of(arguments)), Map.of(), directory);
      return true;
    } catch (KeelsonException e) {
      return e.getErrorCode().getCategory() != ErrorCode.Category.REQUEST;
    }
  }

  /** Returns the number of samples for which both engines gave one value other than NULL. */
  int getEqualValueCount() {
    return equalValueCount;
  }

  /** Evaluates {@code call}, a spelling of the template, on new arguments. Describes a mismatch. */
  Optional<String> compareSample(String call) {
    List<List<SampleValue>> rows =
        Stream.generate(
                () ->
                    IntStream.range(0, types.size())
                        .mapToObj(
                            index ->
                                template
                                    .parameters()
                                    .get(index)
                                    .drawValue(types.get(index), random))
                        .toList())
            .limit(template.readsRows() ? 1 + random.nextInt(MAX_ROW_COUNT) : 1)
            .toList();
    Result actual =
        runQuery(template.createQuery(call, formatRows(rows, (_, value) -> formatOperand(value))));
    String expectation = "no reference";
    for (CallTemplate.Reference reference : template.references()) {
      Dialect dialect = reference.dialect();
      if (!reference.condition().matcher(signature).find()
          || !types.stream().allMatch(dialect::hasType)) {
        continue;
      }
      ReferenceEngines.Outcome expected = evaluateReference(reference, rows, actual.type());
      expectation = dialect + ": " + expected;
      if (expected instanceof ReferenceEngines.Value(JsonNode json)) {
        if (actual.error() == null
            && new ResultMatcher(dialect)
                .matchesValue(template, actual.type(), actual.value(), json)) {
          equalValueCount += json.isNull() ? 0 : 1;
          return Optional.empty();
        }
        return actual.error() != null && ResultMatcher.isOverflow(actual.toString(), json)
            ? Optional.empty()
            : Optional.of(describeMismatch(rows, actual, expectation));
      }
      if (expected instanceof ReferenceEngines.Failure failure && !failure.isRefusal()) {
        break;
      }
    }
    return actual.error() != null && !actual.isInternalError()
        ? Optional.empty()
        : Optional.of(describeMismatch(rows, actual, expectation));
  }

  private ReferenceEngines.Outcome evaluateReference(
      CallTemplate.Reference reference, List<List<SampleValue>> rows, DataType resultType) {
    // PostgreSQL would compute a REAL where Keelson computes a DOUBLE.
    boolean widensReals = resultType.toString().contains("DOUBLE");
    try {
      String expression =
          TEXT_ARGUMENT
              .matcher(reference.expression())
              .replaceAll(argument -> "\\$" + (types.size() + Integer.parseInt(argument.group(1))));
      List<List<String>> arguments =
          formatRows(
              rows,
              (parameter, value) ->
                  parameter.formatArgument(
                      widensReals ? value.widenReal() : value,
                      reference.dialect(),
                      this::castToText));
      if (!expression.equals(reference.expression())) {
        arguments =
            List.of(
                Stream.concat(
                        arguments.getFirst().stream(),
                        rows.getFirst().stream()
                            .map(this::castToText)
                            .map(reference.dialect()::formatValue))
                    .toList());
      }
      return engines.evaluateQuery(
          reference.dialect(), template.createQuery(expression, arguments));
    } catch (KeelsonException e) {
      return new ReferenceEngines.Failure(e.getMessage(), false);
    }
  }

  private String describeMismatch(List<List<SampleValue>> rows, Result actual, String expectation) {
    return "%s of %s KEELSON: %s %s"
        .formatted(
            signature, formatRows(rows, (_, value) -> describeValue(value)), actual, expectation)
        .replace("\n", "<LF>");
  }

  private static String describeValue(SampleValue value) {
    return value.components() == null
        ? Objects.requireNonNullElse(value.text(), "NULL")
        : value.components().stream().map(SignatureComparison::describeValue).toList().toString();
  }

  private List<List<String>> formatRows(
      List<List<SampleValue>> rows, BiFunction<Parameter, SampleValue, String> formatter) {
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        index -> formatter.apply(template.parameters().get(index), row.get(index)))
                    .toList())
        .toList();
  }

  /** Half of the operands of a scalar call depend on a column, which prevents their folding. */
  private String formatOperand(SampleValue value) {
    String sql = Dialect.KEELSON.formatValue(value);
    return template.readsRows() || random.nextBoolean()
        ? sql
        : "(CASE WHEN k = 1 THEN %s END)".formatted(sql);
  }

  /** Applies Keelson's conversion, which has templates of its own. */
  private SampleValue castToText(SampleValue value) {
    return value.isNull() || value.type().equals(DataType.VARCHAR)
        ? SampleValue.createScalar(DataType.VARCHAR, value.text())
        : SampleValue.createScalar(
            DataType.VARCHAR,
            (String)
                LocalJobRunner.runScript(
                        (value.components() == null
                                ? "SELECT CAST(%s AS VARCHAR)"
                                : "SELECT CONCAT(%s, '')")
                            .formatted(Dialect.KEELSON.formatValue(value)),
                        directory)
                    .getRows()
                    .getFirst()
                    .getFirst());
  }

  private Result runQuery(String query) {
    try {
      LocalJobRunner.JobResult job = LocalJobRunner.runScript(query, directory);
      return new Result(
          TypeCodec.decodeType(job.plan().getResults(0).getColumns(0).getType()),
          job.getRows().getFirst().getFirst(),
          null);
    } catch (RuntimeException e) {
      return new Result(DataType.BOOLEAN, null, e);
    }
  }
}
