package dev.keelson.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans that store the same values have the same identity, and no others do. */
final class StateDescriberTest {
  private static final String TABLES =
      """
      CREATE TABLE events (k INT, a INT, b INT, s VARCHAR, d DECIMAL(9, 2), f DOUBLE, t TIMESTAMP)
        WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events', 'source.monitor-interval' = '1 s');
      CREATE TABLE sink (k INT PRIMARY KEY, n BIGINT) WITH ('connector' = 'delta', 'path' = 'sink');
      INSERT INTO sink
      """;

  /** The condition is in an input filter, an aggregate's argument and a filter of updated rows. */
  private static final String QUERY =
      """
      SELECT l.k, SUM(l.n) FROM (
        SELECT k, SUM(a) AS x, SUM(b) AS y, COUNT_IF(%1$s) AS n FROM events WHERE %1$s OR s = '' GROUP BY k, s) l
      JOIN events r ON l.k = r.k AND l.x < r.a WHERE %2$s GROUP BY l.k""";

  @TempDir Path directory;

  @BeforeEach
  void createSource() throws IOException {
    Files.createDirectory(directory.resolve("events"));
  }

  @Test
  void ignoresPlannerHintsAndUnknownFields() {
    StreamPlan plan = planCondition("a > 1 AND b < 5");
    UnknownFieldSet newField =
        UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    StreamPlan annotated =
        PlanRewriter.createForCalls(
                call ->
                    call.toBuilder()
                        .setType(call.getType().toBuilder().setUnknownFields(newField))
                        .setCall(call.getCall().toBuilder().setSelectivity(0.5))
                        .build(),
                call ->
                    call.toBuilder()
                        .setFunction(
                            call.getFunction().toBuilder()
                                .setSqlVersion(9)
                                .setUnknownFields(newField))
                        .build())
            .rewritePlan(plan);

    assertSameIdentity(plan, annotated);
  }

  @Test
  void ignoresRuleThatRewritesExpressions() {
    StreamPlan plan = planCondition("a + b > 1 AND a <> b");

    StreamPlan optimized =
        PlanRewriter.createForCalls(StateDescriberTest::mirrorCall, UnaryOperator.identity())
            .rewritePlan(plan);

    assertSameIdentity(plan, optimized);
  }

  private static Expression mirrorCall(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call).reversed();
    BuiltInScalar function = BuiltInScalar.getFunction(call.getCall());
    return switch (function) {
      case GREATER -> Expressions.createCall(BuiltInScalar.LESS, call.getType(), arguments);
      case ADD, AND, OR -> Expressions.createCall(function, call.getType(), arguments);
      case NOT_EQUAL ->
          Expressions.createCall(
              BuiltInScalar.NOT,
              call.getType(),
              Expressions.createCall(BuiltInScalar.EQUAL, call.getType(), arguments));
      default -> call;
    };
  }

  @Test
  void ignoresRuleThatSplitsFiltersAndReordersIntermediateColumns() {
    StreamPlan plan = planCondition("a > 1 AND b < 5");
    StreamPlan.Builder optimized = plan.toBuilder();
    List<List<Integer>> newIndexesByStage = new ArrayList<>();
    for (Stage.Builder stage : optimized.getStagesBuilderList()) {
      Fragment.Builder fragment = Fragment.newBuilder();
      List<Integer> newIndexes = new ArrayList<>();
      for (PlanNode original : stage.getFragment().getNodesList()) {
        PlanNode.Builder node = original.toBuilder().clearInputNodes();
        original.getInputNodesList().forEach(input -> node.addInputNodes(newIndexes.get(input)));
        if (node.hasExchangeRead()) {
          ExchangeId.Builder exchange = node.getExchangeReadBuilder().getExchangeBuilder();
          exchange.setNodeIndex(
              newIndexesByStage.get(exchange.getStageId()).get(exchange.getNodeIndex()));
        }
        for (Expression conjunct : Nodes.listConjuncts(node.getProject())) {
          insertProjection(fragment, node, UnaryOperator.identity()).setCondition(conjunct);
          node.getProjectBuilder().clearCondition();
        }
        if (node.hasAggregate()) {
          int lastColumn =
              insertProjection(fragment, node, List::reversed).getProjectionsCount() - 1;
          AggregateNode.Builder aggregate =
              node.getAggregateBuilder().clearKeyColumns().clearCalls();
          original
              .getAggregate()
              .getKeyColumnsList()
              .forEach(key -> aggregate.addKeyColumns(lastColumn - key));
          original
              .getAggregate()
              .getCallsList()
              .forEach(
                  call -> aggregate.addCalls(Nodes.remapCall(call, column -> lastColumn - column)));
        }
        newIndexes.add(fragment.addNodes(node).getNodesCount() - 1);
      }
      stage.setFragment(fragment);
      newIndexesByStage.add(newIndexes);
    }

    assertSameIdentity(plan, optimized.build());
  }

  /** Makes {@code consumer} read the columns of its input through a new projection. */
  private static ProjectNode.Builder insertProjection(
      Fragment.Builder fragment,
      PlanNode.Builder consumer,
      UnaryOperator<List<Integer>> orderColumns) {
    PlanNode input = fragment.getNodes(consumer.getInputNodes(0));
    PlanNode.Builder node = fragment.addNodesBuilder().addInputNodes(consumer.getInputNodes(0));
    for (int column : orderColumns.apply(Nodes.listRange(0, input.getOutputTypesCount()))) {
      node.addOutputTypes(input.getOutputTypes(column))
          .getProjectBuilder()
          .addProjections(Expressions.createColumn(column, input.getOutputTypes(column)));
    }
    consumer.setInputNodes(0, fragment.getNodesCount() - 1);
    return node.getProjectBuilder();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a NOT IN (1, 2) | 2 <> a AND a <> 1
          a IN (1, 2) | a IN (2, 1)
          a * b >= 3 | 3 <= b * a
          """)
  void ignoresFormOfCondition(String condition, String equivalentCondition) {
    assertSameIdentity(planCondition(condition), planCondition(equivalentCondition));
  }

  /** The variants of each query store other values, mostly in columns of the same types. */
  @ParameterizedTest
  @CsvFileSource(
      resources = "/stream/distinct_states.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void variantsWithOtherStoredValuesHaveOtherIdentity(String query, String variants) {
    Map<List<String>, String> variantsByDigests = new HashMap<>();
    for (String variant : variants.split(" ; ", -1)) {
      List<String> digests =
          StateDescriber.describePlan(planQuery(query.formatted(variant)))
              .getOperatorsList()
              .stream()
              .map(StateDescription.Operator::getDigest)
              .toList();

      assertThat(variantsByDigests.put(digests, variant))
          .as("another variant with the identity of %s", variant)
          .isNull();
    }
  }

  @Test
  void randomKeysWithEqualIdentityHaveEqualValues() {
    Random random = new Random(1);
    List<String> conditions =
        Stream.generate(() -> generateCondition(random, 2)).distinct().limit(400).toList();
    List<List<Object>> rows =
        LocalJobRunner.runScript(
                "SELECT %s FROM (VALUES (1), (2), (3), (NULL)) l(a), (VALUES (1), (2), (3), (NULL)) r(b)"
                    .formatted(String.join(", ", conditions)),
                directory)
            .getRows();
    Map<String, Integer> firstIndexesByDigest = new HashMap<>();

    for (int index = 0; index < conditions.size(); index++) {
      StreamPlan plan =
          planQuery(
              "SELECT 1, COUNT(*) FROM (SELECT DISTINCT %s FROM events)"
                  .formatted(conditions.get(index)));
      int firstIndex =
          firstIndexesByDigest.merge(
              StateDescriber.describePlan(plan).getOperators(0).getDigest(), index, Math::min);
      for (List<Object> row : rows) {
        assertThat(row.get(index))
            .as("%s and %s", conditions.get(index), conditions.get(firstIndex))
            .isEqualTo(row.get(firstIndex));
      }
    }
    assertThat(firstIndexesByDigest).hasSizeBetween(50, 350);
  }

  private static String generateCondition(Random random, int depth) {
    List<String> values = List.of("a", "b", "1", "a", "b", "a + b", "b + a", "a - b", "b - a");
    List<String> comparisons = List.of("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM");
    List<String> tests =
        List.of("IS NULL", "IS NOT NULL", "IN (1, 2)", "NOT IN (2, 1)", "NOT IN (1, NULL)");
    return switch (random.nextInt(depth == 0 ? 2 : 5)) {
      case 0 ->
          "(%s %s %s)"
              .formatted(
                  chooseElement(values, random),
                  chooseElement(comparisons, random),
                  chooseElement(values.subList(0, 3), random));
      case 1 -> "(%s %s)".formatted(chooseElement(values, random), chooseElement(tests, random));
      case 2 ->
          "(%s %s %s)"
              .formatted(
                  generateCondition(random, 0),
                  random.nextBoolean() ? "AND" : "OR",
                  generateCondition(random, 0));
      default -> "(NOT %s)".formatted(generateCondition(random, depth - 1));
    };
  }

  private static String chooseElement(List<String> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static void assertSameIdentity(StreamPlan plan, StreamPlan otherPlan) {
    assertThat(otherPlan.getStagesList()).isNotEqualTo(plan.getStagesList());
    assertThat(StateDescriber.describePlan(otherPlan)).isEqualTo(StateDescriber.describePlan(plan));
  }

  private StreamPlan planCondition(String condition) {
    return planQuery(QUERY.formatted(condition, condition.replace('a', 'x').replace('b', 'y')));
  }

  private StreamPlan planQuery(String query) {
    return LocalJobRunner.planScript(TABLES + query, Map.of(), directory).getStream();
  }
}
