package dev.keelson.master.migration.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumeTestSupport;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.migration.MeaningChanges;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose meaning an upgrade changes continues only after the user has accepted the change. */
final class PlannedResumeTest extends ResumeTestSupport {
  private static final String ROUNDED = "CAST(ROUND(x, 0) AS BIGINT)";
  private static final String LATEST_EVENTS =
      "(SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY t DESC) = 1)";

  private static final String TRINO_TABLES = "SET 'sql.dialect' = 'trino';" + TABLES;
  private static final String PARSED_YEAR = "year(parse_datetime(kind, 'yy'))";

  private record Successor(ResumedStream stream, Submission submission) {}

  @Test
  void runningJobStopsOnlyIfChangeSinceItsReleaseAffectsIt() {
    String script = TABLES + "SELECT k, SUM(%s) FROM events GROUP BY k".formatted(ROUNDED);

    assertThatThrownBy(() -> deployJob(storeJob(script, Release.FIRST)))
        .hasMessageContainingAll(
            "ROUND(x, 0)", "--resume previous -D stream.resume.accept-changes=round-ties\n");
    for (Predecessor job :
        List.of(storeJob(script, Release.SECOND), storeJob(SUMS, Release.FIRST))) {
      assertThat(deployJob(job)).isEqualTo(job.plan().orElseThrow());
    }
  }

  @Test
  void jobThatSecondReleaseHasRunHasItsMeaningExceptForRenamedFunctions() {
    Predecessor job =
        storeJob(
            TABLES
                + "SELECT k, SUM(LENGTH(DAYNAME(t)) + %s) FROM events GROUP BY k"
                    .formatted(ROUNDED),
            Release.FIRST);
    JobPlan plan = job.plan().orElseThrow();
    JobPlan stored =
        plan.toBuilder()
            .setStream(MeaningChanges.selectFormerKernels(plan.getStream(), List.of("day-names")))
            .build();

    assertThatThrownBy(
            () ->
                StoredStreams.createDeployedPlan(
                    job.job(), stored, job.checkpoint().toBuilder().setRecordLimit(1).build()))
        .hasMessageContaining("accept-changes=day-names\n");
  }

  @Test
  void acceptedJobGetsNewResultsAndLogsAcceptance() throws Exception {
    String script = TABLES + "SELECT k, SUM(%s) FROM events GROUP BY k".formatted(ROUNDED);

    Successor successor = acceptChanges(script, storeJob(script, Release.FIRST), "round-ties");

    assertThat(successor.stream().warnings())
        .singleElement()
        .asString()
        .startsWith("Accepted the change round-ties");
    assertThat(deployJob(stopJob(successor, true)).getStream())
        .isEqualTo(successor.stream().plan());
    assertThat(successor.submission().getSqlVersion()).isEqualTo(SqlVersions.CURRENT);
    assertThat(resumeJob(script, stopJob(successor, true), "").stream().warnings()).isEmpty();
  }

  @Test
  void retractingJobKeepsFormerResultsThroughLaterEdits() throws Exception {
    String script =
        TABLES + "SELECT k, SUM(%s) FROM %s GROUP BY k".formatted(ROUNDED, LATEST_EVENTS);
    Successor successor = acceptChanges(script, storeJob(script, Release.FIRST), "round-ties");

    Successor edited =
        resumeJob(script.replace("k, SUM(CAST", "k, 2 * SUM(CAST"), stopJob(successor, false), "");

    assertThat(deployJob(stopJob(edited, true)).toString()).contains("round_v0");
    assertThat(edited.stream().warnings()).singleElement().asString().contains("round-ties");
  }

  /** The expected failure of the known issue manuals-2. The edit should keep the century. */
  @Test
  void refusesEditIfStateDependsOnFormerCentury() {
    String script =
        TRINO_TABLES + "SELECT %s, 2 * COUNT(*) FROM events GROUP BY 1".formatted(PARSED_YEAR);
    for (List<Expression> firstYear :
        List.of(
            List.<Expression>of(), List.of(Expressions.createLiteral(1889, Expressions.BIGINT)))) {
      Predecessor job = storeJobWithFirstYear(script, firstYear).markEdited();

      assertThatThrownBy(
              () -> resumeJob(script.replace("2 *", "3 *"), job, "trino-two-digit-years"))
          .hasMessageContaining("the checkpoint has no state for it");
    }
  }

  @Test
  void unchangedScriptKeepsCenturyOfEarlierYear() throws Exception {
    String script =
        TRINO_TABLES + "SELECT %s, COUNT(*) FROM events GROUP BY 1".formatted(PARSED_YEAR);
    List<Expression> firstYear = List.of(Expressions.createLiteral(1889, Expressions.BIGINT));

    Successor resumed = resumeJob(script, storeJobWithFirstYear(script, firstYear), "");

    assertThat(collectFirstYears(deployJob(stopJob(resumed, true)).getStream()))
        .containsExactly(firstYear);
  }

  @Test
  void editGetsNewCenturyIfNoStateDependsOnIt() throws Exception {
    String script =
        TRINO_TABLES
            + "SELECT k, 2 * COUNT(*) FROM events WHERE %s > v GROUP BY k".formatted(PARSED_YEAR);

    Successor edited =
        acceptChanges(
            script.replace("2 *", "3 *"),
            storeJobWithFirstYear(script, List.of()).markEdited(),
            "trino-two-digit-years");

    assertThat(collectFirstYears(edited.stream().plan()))
        .isEqualTo(collectFirstYears(planScript(script).getStream()));
  }

  /** Returns the stopped job of an earlier year, or of e39a200f if {@code firstYear} is empty. */
  private Predecessor storeJobWithFirstYear(String script, List<Expression> firstYear) {
    Predecessor job = storeJob(script, firstYear.isEmpty() ? Release.FOURTH : Release.CURRENT);
    JobPlan plan = job.plan().orElseThrow();
    StreamPlan stream =
        rewriteParserCalls(
            plan.getStream(),
            call -> {
              Call.Builder result = call.getCall().toBuilder().removeArguments(2);
              firstYear.forEach(year -> result.addArguments(2, year));
              return call.toBuilder().setCall(result).build();
            });
    return job.withPlan(Optional.of(plan.toBuilder().setStream(stream).build()));
  }

  private static Set<List<Expression>> collectFirstYears(StreamPlan plan) {
    Set<List<Expression>> firstYears = new HashSet<>();
    var _ =
        rewriteParserCalls(
            plan,
            call -> {
              List<Expression> arguments = Expressions.getArguments(call);
              firstYears.add(arguments.subList(2, arguments.size() - 2));
              return call;
            });
    return firstYears;
  }

  private static StreamPlan rewriteParserCalls(
      StreamPlan plan, UnaryOperator<Expression> rewriter) {
    return PlanRewriter.createForCalls(
            call ->
                Expressions.isCall(call, BuiltInScalar.PATTERN_PARSE) ? rewriter.apply(call) : call,
            UnaryOperator.identity())
        .rewritePlan(plan);
  }

  @Test
  void stateThatFitsOnlyEarlierRulesStaysEditable() throws Exception {
    String script =
        TABLES + "SELECT k, %d * SUM(6 / v) FILTER (WHERE v > 0) FROM events GROUP BY k";
    Successor successor =
        acceptChanges(
            script.formatted(2), storeJob(script.formatted(2), Release.SECOND), "earlier-plan");

    assertThat(resumeJob(script.formatted(2), stopJob(successor, true), "").stream().warnings())
        .singleElement()
        .asString()
        .contains("can give other results");
    assertThat(
            acceptChanges(script.formatted(3), stopJob(successor, false), "earlier-plan").stream()
                .checkpoint())
        .isEqualTo(successor.stream().checkpoint());
  }

  @Test
  void unchangedScriptThatIsNowRefusedKeepsItsKernel() throws Exception {
    String script = TABLES + "SELECT k, COUNT(JSON_VALUE(kind, '$.size()')) FROM events GROUP BY k";

    Successor successor =
        acceptChanges(script, storeJob(script, Release.SECOND), "json-path-filters,earlier-plan");

    assertThat(successor.submission().getSuppressedChangeIdsList())
        .containsExactly("json-path-filters");
  }

  /** The edited text stands for the plan that another release derives from the same script. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, SUM(v) + %d FROM events GROUP BY k",
        "SELECT k, SUM(v) FROM events WHERE w > %d GROUP BY k"
      })
  void namesOtherConstantInPlanOfUnchangedScript(String query) throws Exception {
    String script = TABLES + query.formatted(2);

    assertThat(
            acceptChanges(
                    script,
                    storeJob(TABLES + query.formatted(1), Release.THIRD),
                    "replanned-expressions")
                .stream()
                .plan())
        .isEqualTo(planScript(script).getStream());
  }

  /**
   * The equivalent condition stands for the plan that another release derives from the same text.
   */
  @Test
  void jobWithReplannedConditionIsEditableOnceThatIsAccepted() throws Exception {
    String template = TABLES + "SELECT k, SUM(v) + %d FROM events GROUP BY k HAVING %s";
    Predecessor job = storeJob(template.formatted(1, "SUM(v) > 1"), Release.THIRD);
    String script = template.formatted(1, "SUM(v) - 1 > 0");
    assertThatThrownBy(() -> resumeJob(script, job, ""))
        .hasMessageContaining("accept replanned-conditions instead");
    assertThat(acceptChanges(script, job, "earlier-plan").stream().plan())
        .isEqualTo(job.plan().orElseThrow().getStream());

    Successor successor = resumeJob(script, job, "replanned-conditions");

    assertThat(
            resumeJob(template.formatted(2, "SUM(v) - 1 > 0"), stopJob(successor, false), "")
                .stream()
                .checkpoint())
        .isEqualTo(job.checkpoint());
    assertThatThrownBy(() -> resumeJob(script, job.markEdited(), "replanned-conditions"))
        .hasMessageContaining("stream.resume.allow-stale-rows");
  }

  @Test
  void refusedPatternMustBeCorrectedUnlessStateHoldsItsResults() throws Exception {
    String output = TABLES + "SELECT k, LENGTH(DATE_FORMAT(MAX(t), 'YYYY')) FROM events GROUP BY k";
    String stored =
        TABLES + "SELECT k, %d * SUM(LENGTH(DATE_FORMAT(t, 'YYYY'))) FROM events GROUP BY k";
    assertThatThrownBy(
            () -> resumeJob(output, storeJob(output, Release.THIRD), "foreign-date-patterns"))
        .hasMessageContaining("The pattern 'YYYY'");
    Successor corrected =
        acceptChanges(
            output.replace("YYYY", "yyyy"),
            storeJob(output, Release.THIRD).markEdited(),
            "foreign-date-patterns");
    assertThat(corrected.submission().getSuppressedChangeIdsList()).isEmpty();

    Successor successor =
        acceptChanges(
            stored.formatted(2),
            storeJob(stored.formatted(2), Release.THIRD),
            "foreign-date-patterns");

    assertThat(
            resumeJob(stored.formatted(3), stopJob(successor, false), "")
                .submission()
                .getSuppressedChangeIdsList())
        .containsExactly("foreign-date-patterns");
  }

  @Test
  void readsTableWhoseEarlierRowsAreUnknownOnlyAfterAcceptance() throws Exception {
    Predecessor job = storeJob(FILTERED, Release.FIRST).withPlan(Optional.empty());
    addRate(2);

    assertThat(countRateFiles(acceptChanges(FILTERED, job, "unrecorded-table-rows").stream()))
        .isEqualTo(2);
  }

  @Test
  void joinsChangedTableWithoutChecksumOnlyAfterAcceptance() throws Exception {
    String script = APPEND_TABLES + "SELECT k, v * rate FROM events JOIN rates USING (k)";
    Predecessor stored = storeJob(script, Release.THIRD);
    JobPlan.Builder plan = stored.plan().orElseThrow().toBuilder();
    plan.getStreamBuilder().getSettingsBuilder().clearHasAllTableChecksums();
    Predecessor job = stored.withPlan(Optional.of(plan.build()));
    assertThat(countRateFiles(resumeJob(script, job, "").stream())).isEqualTo(1);
    addRate(2);

    assertThat(countRateFiles(acceptChanges(script, job, "unrecorded-table-rows").stream()))
        .isEqualTo(2);
  }

  @Test
  void keepsTextOfConcatenatedArraysInKey() throws Exception {
    String script =
        TABLES.replace("sink (k BIGINT", "sink (k VARCHAR")
            + "SELECT CONCAT(ARRAY[k], ARRAY[id]), COUNT(*) FROM events GROUP BY 1";

    Successor successor = resumeJob(script, storeJob(script, Release.THIRD), "concat-arrays");

    assertThat(successor.submission().getSuppressedChangeIdsList())
        .containsExactly("concat-arrays");
  }

  @Test
  void namesRefreshAsRemedyForJobOfMaterializedView() {
    Predecessor job =
        storeJob(
            TABLES.replace("sink (k BIGINT", "sink (k VARCHAR")
                + "SELECT CONCAT(ARRAY[k], ARRAY[id]), COUNT(*) FROM events GROUP BY 1",
            Release.THIRD);
    JobRecord.Builder viewJob = job.job().toBuilder();
    viewJob.getSubmissionBuilder().getViewJobBuilder().setSchemaName("s").setTableName("v");

    assertThatThrownBy(() -> deployJob(job.withCheckpoint(viewJob.build(), job.checkpoint())))
        .hasMessageContainingAll(
            "REFRESH MATERIALIZED VIEW s.v with -D stream.resume.accept-changes=concat-arrays\n",
            "REFRESH MATERIALIZED VIEW s.v FULL")
        .hasMessageNotContaining("--resume");
  }

  @Test
  void namesFinalRowsThatEarlierResetMayHaveUncovered() {
    Predecessor job = storeJob(DAILY, Release.SECOND);
    JobRecord.Builder resumed = job.job().toBuilder();
    resumed.getSubmissionBuilder().setResumedJobId("earlier");

    assertThat(deployJob(job)).isEqualTo(job.plan().orElseThrow());
    assertThatThrownBy(
            () ->
                StoredStreams.createDeployedPlan(
                    resumed.build(), job.plan().orElseThrow(), job.checkpoint()))
        .hasMessageContaining("final-rows-after-reset");
  }

  @Test
  void namesUpsertThatOverwritesOmittedColumn() {
    String script =
        TABLES.replace("n BIGINT,", "n BIGINT, note VARCHAR,")
            + "(k, n) SELECT k, SUM(v) FROM events GROUP BY k";

    assertThatThrownBy(() -> deployJob(storeJob(script, Release.SECOND)))
        .hasMessageContaining("omitted-columns");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          COUNT(*) + COUNT(INITCAP(COALESCE(kind, ''))) | Write COUNT(*)
          CAST(SUM(v / 3.0) AS BIGINT) | other numeric types
          COUNT(DISTINCT COALESCE(v, '0')) | other numeric types
          """)
  void refusesMatchByPositionIfFirstReleaseMayHaveStoredOtherColumns(
      String value, String expectedMessage) {
    String script = TABLES + "SELECT k, %s FROM events GROUP BY k".formatted(value);

    assertThatThrownBy(() -> resumeJob(script, storeJobWithOtherIds(script), "unverified-plan"))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CASE WHEN COUNT(*) < 9 THEN MIN(v) WHEN MAX(w) > 9 THEN 1 END FROM events GROUP BY k | count/0 max/1 min/1
          SUM(MIN(v)) OVER (PARTITION BY k ORDER BY MAX(w)) FROM events GROUP BY k | sum/1 min/1 max/1
          COUNT(*) OVER () FROM (SELECT DISTINCT k FROM events) | count/0
          """)
  void successorOfFirstReleaseJobHasItsCallOrderAndArguments(String query, String expectedCalls)
      throws IOException {
    JobPlan plan = planScript(TABLES + "SELECT k, " + query, SqlVersions.FIRST_RELEASE);
    List<AggregateCall> calls = new ArrayList<>();
    for (StatefulOperator operator : StatefulOperator.listOperators(plan.getStream())) {
      for (PlanNode node :
          Fragment.parseFrom(operator.getNode().getStream().getIncremental().getBody())
              .getNodesList()) {
        calls.addAll(node.getAggregate().getCallsList());
        node.getWindow().getCallsList().forEach(call -> calls.add(call.getFunction()));
      }
    }

    assertThat(calls)
        .map(call -> call.getFunctionName() + "/" + call.getArgumentTypesCount())
        .containsExactly(expectedCalls.split(" "));
  }

  @Test
  void matchesByPositionAndKindOnlyAfterAcceptance() throws Exception {
    Predecessor job = storeJobWithOtherIds(SUMS);

    ResumedStream resumed = acceptChanges(SUMS, job, "unverified-plan").stream();

    assertThat(StatefulOperator.listIds(resumed.checkpoint()))
        .isEqualTo(StatefulOperator.listIds(resumed.plan()));
    assertThat(
            resumeJob(SUMS, storeJob(SUMS, Release.FIRST).withPlan(Optional.empty()), "").stream()
                .warnings())
        .isEmpty();
    assertThatThrownBy(
            () -> resumeJob(TABLES + "SELECT id, v FROM " + LATEST_EVENTS, job, "unverified-plan"))
        .hasMessageContaining("is new");
  }

  @Test
  void neverMatchesStateByPlainOperatorName() {
    Predecessor job = storeJob(SUMS, Release.CURRENT).withPlan(Optional.empty()).markEdited();

    assertThatThrownBy(
            () ->
                resumeJob(
                    SUMS.replace("SUM(v) - SUM(w)", "SUM(w) - SUM(v)"), job, "unverified-plan"))
        .hasMessageContaining("previous-encryption.keys");
  }

  @Test
  void convertsWatermarkThatIsDayNumber() throws Exception {
    String script = DAILY.replace("t TIMESTAMP(3)", "t DATE");

    Successor successor = resumeJob(script, setWatermark(storeJob(script, Release.SECOND), 2), "");

    assertThat(successor.stream().checkpoint().getEffectiveWatermarkMicros())
        .isEqualTo(TimeUnit.DAYS.toMicros(2));
  }

  @Test
  void verifiesAllBufferedRowsAfterResetUnderEarlierRelease() throws Exception {
    String resetting = "SET 'stream.watermark.reset-to' = '1970-01-01 00:00:00';" + DAILY;
    Predecessor job = setWatermark(storeJob(resetting, Release.SECOND), 100).markEdited();
    ResumedStream resumed = resumeJob(DAILY, job, "").stream();

    assertThat(
            getUnverifiedMicros(
                planScript(DAILY, SqlVersions.INITIAL).getStream(), job.checkpoint()))
        .isEqualTo(100);
    assertThat(getUnverifiedMicros(job.plan().orElseThrow().getStream(), job.checkpoint()))
        .isEqualTo(Long.MAX_VALUE);
    assertThat(getUnverifiedMicros(resumed.plan(), resumed.checkpoint())).isEqualTo(Long.MAX_VALUE);
  }

  private static long getUnverifiedMicros(StreamPlan plan, StreamCheckpoint checkpoint) {
    return StoredStreams.upgradeCheckpoint(
            JobPlan.newBuilder().setStream(plan).build(), checkpoint, Instant.ofEpochSecond(1))
        .getOperatorsList()
        .getLast()
        .getTimes()
        .getUnverifiedWatermarkMicros();
  }

  private static Predecessor setWatermark(Predecessor job, long watermark) {
    StreamCheckpoint.Builder checkpoint =
        job.checkpoint().toBuilder().setEffectiveWatermarkMicros(watermark);
    checkpoint.getExecutionBuilder().setJobId(job.job().getJobId());
    return new Predecessor(job.job(), job.plan(), checkpoint.build(), true);
  }

  /** Returns the job that {@code release} has stored for {@code script}. */
  private Predecessor storeJob(String script, Release release) {
    Submission.Builder submission =
        Submission.newBuilder()
            .setScriptDigest(release == Release.FIRST ? 0 : 1)
            .setSqlVersion(
                release.isBefore(Release.THIRD) ? SqlVersions.INITIAL : SqlVersions.CURRENT)
            .setReleaseNumber(release.isBefore(Release.FOURTH) ? 0 : release.getNumber());
    JobPlan plan =
        planScript(
            script, new PlanningRules(StoredStreams.getSqlVersion(submission.build()), release));
    Predecessor job = createPredecessor(plan, true);
    return new Predecessor(
        job.job().toBuilder().setSubmission(submission.addAllSinks(plan.getSinksList())).build(),
        job.plan(),
        job.checkpoint(),
        true);
  }

  private Predecessor storeJobWithOtherIds(String script) {
    Predecessor job = storeJob(script, Release.FIRST);
    StreamCheckpoint.Builder checkpoint = job.checkpoint().toBuilder();
    for (int index = 0; index < checkpoint.getOperatorsCount(); index++) {
      OperatorSnapshot.Builder store = checkpoint.getOperatorsBuilder(index);
      store.setOperatorId(
          store.getOperatorId().replaceFirst("\\p{XDigit}{16}", "%016x".formatted(index)));
    }
    return new Predecessor(job.job(), Optional.empty(), checkpoint.build(), true);
  }

  private static Predecessor stopJob(Successor job, boolean isScriptUnchanged) {
    return new Predecessor(
        JobRecord.newBuilder().setJobId("successor").setSubmission(job.submission()).build(),
        Optional.of(
            JobPlan.newBuilder()
                .setStream(job.stream().plan())
                .addAllSinks(job.submission().getSinksList())
                .build()),
        job.stream().checkpoint(),
        isScriptUnchanged);
  }

  private static JobPlan deployJob(Predecessor job) {
    return StoredStreams.createDeployedPlan(job.job(), job.plan().orElseThrow(), job.checkpoint());
  }

  /** Asserts that the resume needs exactly {@code expectedIds}, and accepts them. */
  private Successor acceptChanges(String script, Predecessor job, String expectedIds)
      throws Exception {
    assertThatThrownBy(() -> resumeJob(script, job, "another-change"))
        .hasMessageContaining("accept-changes=" + expectedIds + "\n");
    return resumeJob(script, job, expectedIds);
  }

  private Successor resumeJob(String script, Predecessor job, String acceptedIds) throws Exception {
    String option =
        acceptedIds.isEmpty()
            ? ""
            : "SET 'stream.resume.accept-changes' = '%s';".formatted(acceptedIds);
    PlannedResume resume =
        PlannedResume.planResume(job, (rules, _, _) -> planScript(option + script, rules));
    Submission.Builder submission =
        StoredJob.createSubmission().setScriptDigest(1).addAllSinks(resume.plan().getSinksList());
    return new Successor(resume.resumeJob(job, submission, Optional.empty()), submission.build());
  }
}
