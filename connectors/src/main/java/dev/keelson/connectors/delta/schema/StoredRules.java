package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.protocol.plan.RowCheck;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowRules;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The CHECK constraints, invariants, generated columns and column defaults of a Delta table. */
public final class StoredRules {
  private static final String CONSTRAINT_PREFIX = "delta.constraints.";
  private static final String INVARIANT = "delta.invariants";

  private enum Kind {
    CONDITION,
    GENERATED_VALUE,
    DEFAULT_VALUE,
    /** A writer must track the highest value of such a column, which Keelson does not. */
    IDENTITY
  }

  private record Rule(Kind kind, String name, String columnName, String expression) {
    String getDescription() {
      return expression.isEmpty() ? name : name + " (" + expression + ")";
    }
  }

  private final String tableUri;
  private final DeltaMetadata metadata;
  private final List<Rule> rules = new ArrayList<>();

  public StoredRules(String tableUri, DeltaMetadata metadata) {
    this.tableUri = tableUri;
    this.metadata = metadata;
    new TreeMap<>(Maps.filterKeys(metadata.getProperties(), StoredRules::isConstraintKey))
        .forEach(
            (key, expression) ->
                rules.add(
                    new Rule(
                        Kind.CONDITION,
                        "CHECK constraint " + key.substring(CONSTRAINT_PREFIX.length()),
                        "",
                        expression)));
    DeltaSchema.listFields(metadata.schema()).forEach(this::addFieldRules);
  }

  static boolean isConstraintKey(String key) {
    return key.regionMatches(true, 0, CONSTRAINT_PREFIX, 0, CONSTRAINT_PREFIX.length());
  }

  private void addFieldRules(JsonNode field) {
    String name = field.path("name").asText();
    JsonNode properties = field.path("metadata");
    if (properties.has(INVARIANT)) {
      JsonNode invariant =
          DeltaJson.parseJson(
              properties.path(INVARIANT).asText(),
              "Property %s of %s".formatted(INVARIANT, tableUri));
      rules.add(
          new Rule(
              Kind.CONDITION,
              INVARIANT + " of column " + name,
              name,
              invariant.at("/expression/expression").asText()));
    }
    properties
        .optional("delta.generationExpression")
        .ifPresent(
            text ->
                rules.add(
                    new Rule(
                        Kind.GENERATED_VALUE, "generated column " + name, name, text.asText())));
    properties
        .optional("CURRENT_DEFAULT")
        .ifPresent(
            text ->
                rules.add(
                    new Rule(
                        Kind.DEFAULT_VALUE, "default of column " + name, name, text.asText())));
    if (properties.has("delta.identity.start")) {
      rules.add(new Rule(Kind.IDENTITY, "identity column " + name, name, ""));
    }
  }

  public RowRules translateRules() {
    if (rules.isEmpty()) {
      return RowRules.NONE;
    }
    Map<String, Supplier<String>> conditions = new LinkedHashMap<>();
    Map<String, Supplier<String>> generatedValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, Supplier<String>> defaultValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Rule rule : rules) {
      Supplier<String> sql = () -> translateExpression(rule);
      switch (rule.kind) {
        case CONDITION, IDENTITY -> conditions.put(rule.getDescription(), sql);
        case DEFAULT_VALUE -> defaultValues.put(rule.columnName, sql);
        case GENERATED_VALUE -> {
          generatedValues.put(rule.columnName, sql);
          conditions.put(
              rule.getDescription(),
              () ->
                  SparkExpression.quoteName(rule.columnName)
                      + " IS NOT DISTINCT FROM ("
                      + sql.get()
                      + ")");
        }
      }
    }
    return new RowRules(metadata.getColumns(), conditions, generatedValues, defaultValues);
  }

  private String translateExpression(Rule rule) {
    if (rule.kind == Kind.IDENTITY) {
      throw DeltaProtocol.createFeatureError(tableUri, "add rows to", List.of(rule.name));
    }
    // Spark's assignment to an integer column drops the fraction.
    if (rule.kind == Kind.DEFAULT_VALUE
        && rule.expression.matches("[-+]?\\d*\\.\\d+")
        && metadata.getColumns().stream()
            .anyMatch(
                column ->
                    column.name().equals(rule.columnName)
                        && IntegerTypes.getBitWidth(column.type()) > 0)) {
      return new BigDecimal(rule.expression).toBigInteger().toString();
    }
    try {
      return new SparkExpression(rule.expression, metadata.getColumns()).translateExpression();
    } catch (KeelsonException e) {
      throw new KeelsonException(
          e.getErrorCode(),
          "Cannot add rows to Delta table %s: its %s %s"
              .formatted(tableUri, rule.getDescription(), e.getMessage()),
          e);
    }
  }

  /**
   * Throws if the table has a condition that the job, whose sink has {@code table}, does not check.
   */
  public void checkEnforced(TableDefinition table) {
    List<String> checkedRules = Lists.transform(table.getRowChecksList(), RowCheck::getDescription);
    for (Rule rule : rules) {
      if (rule.kind != Kind.DEFAULT_VALUE && !checkedRules.contains(rule.getDescription())) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "Delta table %s got its %s after the job's submission, so the job does not enforce it; run or resume the job again"
                .formatted(tableUri, rule.getDescription()));
      }
    }
  }

  /** Returns the description of a rule whose expression may read {@code columnName}. */
  Optional<String> findDependentRule(String columnName) {
    return rules.stream()
        .filter(rule -> rule.kind != Kind.DEFAULT_VALUE)
        .filter(rule -> new SparkExpression(rule.expression, List.of()).containsName(columnName))
        .map(Rule::getDescription)
        .findFirst();
  }
}
