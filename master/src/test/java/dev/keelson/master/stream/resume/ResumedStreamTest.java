package dev.keelson.master.stream.resume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.keelson.execution.stream.BoundedScans;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.control.ScanCopy;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes the plans of real scripts. */
final class ResumedStreamTest extends ResumeTestSupport {
  @Test
  void refusesExchangedJoinInputsThatDifferOnlyInFilters() {
    assertRefusal(
        BALANCES.replace("charges c JOIN refunds r", "refunds r JOIN charges c"),
        createPredecessor(BALANCES, false),
        "cannot be identified");
    String selfJoin =
        APPEND_TABLES
            + "SELECT a.k, a.v - b.v FROM events a JOIN events b ON a.k = b.k WHERE a.kind = '%s' AND b.kind = '%s'";
    assertRefusal(
        selfJoin.formatted("b", "a"),
        createPredecessor(selfJoin.formatted("a", "b"), false),
        "cannot be identified");
    assertRefusal(
        BALANCES.replace("kind =", "kind <>"),
        createPredecessor(BALANCES, false),
        "cannot be identified");
  }

  @Test
  void refusesFilterThatAnotherOperatorHad() {
    String script =
        APPEND_TABLES
            + "SELECT DISTINCT k, v FROM events WHERE v >= %d UNION ALL SELECT DISTINCT k, v FROM events WHERE v >= %d";

    assertRefusal(
        script.formatted(500, 1000),
        createPredecessor(script.formatted(100, 500), false),
        "cannot be identified");
  }

  @Test
  void exactCastContinuesStateOfPlainCast() throws Exception {
    JobPlan plain = planScript(TABLES + "SELECT k, SUM(CAST(x AS BIGINT)) FROM events GROUP BY k");
    JobPlan exact =
        TextFormat.parse(
            TextFormat.printer().printToString(plain).replace("\"cast\"", "\"exact_cast\""),
            JobPlan.class);

    assertThat(resumePlan(exact, createPredecessor(plain, false)).plan())
        .isEqualTo(exact.getStream())
        .isNotEqualTo(plain.getStream());
  }

  @Test
  void acceptsEditOfOneFilterOrOfCommonFilter() throws Exception {
    Predecessor predecessor = createPredecessor(BALANCES, false);

    for (String script :
        List.of(
            BALANCES.replace("= 'refund'", "IN ('refund', 'credit')"),
            BALANCES.replace("WHERE", "WHERE id > 0 AND"))) {
      assertThat(resumeJob(script, predecessor).checkpoint()).isEqualTo(predecessor.checkpoint());
    }
  }

  @Test
  void remainingOperatorKeepsItsOwnState() throws Exception {
    String script = APPEND_TABLES + "%s SELECT DISTINCT k, v FROM events WHERE kind = 'refund'";

    ResumedStream resumed =
        resumeJob(
            script.formatted(""),
            createPredecessor(
                script.formatted(
                    "SELECT DISTINCT k, v FROM events WHERE kind = 'charge' UNION ALL"),
                false));

    String id = StatefulOperator.listIds(resumed.plan()).getFirst();
    assertThat(resumed.checkpoint().getOperatorsList())
        .filteredOn(store -> store.getOperatorId().equals(id + "/0"))
        .map(store -> store.getFiles(0).getUri())
        .containsExactly(id + "-2");
  }

  @Test
  void refusesChangedSourceOperatorSinkKeyOrEventTime() {
    Predecessor sums = createPredecessor(SUMS, false);
    assertRefusal(SUMS.replaceAll("events(?!')", "clicks"), sums, "[clicks]");
    assertRefusal(SUMS.replace("SUM(w)", "MAX(w)"), sums, "is new");
    String keys = TABLES + "SELECT %s, n FROM (SELECT COUNT(*) AS n FROM events)";
    assertRefusal(
        keys.formatted("2"),
        createPredecessor(keys.formatted("1"), false),
        "primary key of table sink");
    Predecessor daily = createPredecessor(DAILY, false);
    assertRefusal(DAILY.replace("FOR t AS t", "FOR u AS u"), daily, "on column u; expected t");
    String copy = APPEND_TABLES + "SELECT k, v FROM events WHERE t > u";
    assertRefusal(copy, daily, "retention");
    assertRefusal("SET 'stream.state.retention' = '1 h';" + copy, daily, "not yet final");
  }

  /** The edited text stands for the plan that another release derives from the same script. */
  @Test
  void unchangedScriptKeepsPlanWithOtherColumnOrderAtEveryResume() throws Exception {
    JobPlan replanned =
        planScript(
            "SET 'stream.watermark.reset-to' = '1970-01-01 00:00:01';"
                + SUMS.replace("SUM(v) - SUM(w)", "-SUM(w) + SUM(v)"));
    JobPlan.Builder stored = planScript(SUMS).toBuilder();
    // 272d3c3b gave the old plan the new ids at the first resume.
    stored
        .getStreamBuilder()
        .getStagesBuilder(1)
        .getFragmentBuilder()
        .getNodesBuilder(1)
        .getStreamBuilder()
        .setOperatorId(StatefulOperator.listIds(replanned.getStream()).getFirst());

    StreamPlan resumed = resumePlan(replanned, createPredecessor(stored.build(), true)).plan();

    assertThat(resumed.getStagesList()).isEqualTo(stored.getStream().getStagesList());
    assertThat(resumed.getSettings().getWatermarkResetMicros()).isEqualTo(1_000_000);
  }

  @Test
  void keptPlanGetsEventTimeOptionsAndKeepsSinkColumns() throws Exception {
    Predecessor predecessor = createPredecessor(DAILY, true);
    String retyped =
        "SET 'table.exec.source.idle-timeout' = '5 ms'; SET 'stream.watermark.max-clock-skew' = '6 ms';"
            + DAILY.replace("n BIGINT", "n DECIMAL(38, 0)");
    JobPlan replanned = planScript(retyped.replace("SUM(v)", "SUM(v + 1)"));

    SourceNode source =
        resumePlan(replanned, predecessor)
            .plan()
            .getStages(0)
            .getFragment()
            .getNodes(0)
            .getStream()
            .getSource();

    assertThat(List.of(source.getIdleTimeoutMillis(), source.getMaxClockSkewMillis()))
        .containsExactly(5L, 6L);
    assertThat(ResumedStream.keepSinkColumns(replanned, predecessor).getSinksList())
        .isEqualTo(planScript(DAILY).getSinksList());
    assertThat(ResumedStream.keepSinkColumns(planScript(retyped), predecessor).getSinksList())
        .isEqualTo(replanned.getSinksList());
  }

  @Test
  void keyedSinkRetainsTableThatDecidesItsRows() throws Exception {
    Predecessor inner = createPredecessor(PRICED, false);
    String keyedByStream = PRICED.replace("KEY (k, n)", "KEY (k)");
    Predecessor filtered = createPredecessor(keyedByStream, false);
    addRate(2);

    assertThat(countRateFiles(resumeJob(PRICED, inner))).isEqualTo(1);
    assertThat(countRateFiles(resumeJob(keyedByStream, filtered))).isEqualTo(1);
  }

  @Test
  void refusesChangedFileOfCheckpointWithoutCopy() throws Exception {
    Predecessor predecessor = createPredecessor(FILTERED, true);
    Predecessor edited = createPredecessor(FILTERED.replace("n * rate", "n"), false);
    addRate(2);
    Files.delete(directory.resolve("rates/rate-1"));

    assertRefusal(FILTERED, predecessor, "kept no copy");
    assertRefusal(FILTERED, edited, "needs its current rows");
    assertThat(
            resumeJob("SET 'stream.resume.reload-tables' = 'true';" + FILTERED, predecessor)
                .plan()
                .toString())
        .contains("rate-2");
  }

  @Test
  void retainsCopyOfFileThatFiltersKeyedSink() throws Exception {
    Predecessor predecessor = createPredecessorWithCopy(FILTERED);
    String reloading = "SET 'stream.resume.reload-tables' = 'true';";
    String narrower = FILTERED.replace("n * rate", "n");
    assertThat(
            resumeJob(reloading + FILTERED, predecessor)
                .checkpoint()
                .getScanCopies(0)
                .getScanDigest())
        .isEmpty();
    assertThat(countRateFiles(resumeJob(narrower, predecessor))).isEqualTo(1);
    addRate(2);

    ResumedStream resumed = resumeJob(FILTERED, predecessor);
    assertThat(countRateFiles(resumed)).isEqualTo(1);
    assertThat(resumed.checkpoint().getScanCopies(0).getScanDigest())
        .isEqualTo(computeScanDigest(resumed.plan()));
    assertRefusal(narrower, predecessor, "needs its current rows");
    assertThat(countRateFiles(resumeJob(reloading + narrower, predecessor))).isEqualTo(2);
  }

  @Test
  void refusesNewPathOfRetainedTable() throws Exception {
    Files.writeString(directory.resolve("new-rates"), "{\"k\":1,\"rate\":2}");

    assertRefusal(
        FILTERED.replace("'path' = 'rates'", "'path' = 'new-rates'"),
        createPredecessorWithCopy(FILTERED),
        "another path");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n FROM charges WHERE k IN (SELECT k FROM rates ORDER BY rate LIMIT %s) | 3 | 2 | false
          n FROM charges WHERE k IN (SELECT %s FROM rates) | k | k + 1 | false
          n FROM charges c WHERE NOT EXISTS (SELECT 1 FROM rates WHERE k = c.k AND %s) | rate > 1 | TRUE | false
          %s FROM charges LEFT JOIN (SELECT k, MAX(rate) AS a, MIN(rate) AS b FROM rates GROUP BY k) USING (k) WHERE n * a > 0 | a | a + b | true
          n FROM charges c WHERE EXISTS (SELECT 1 FROM rates WHERE k = c.k AND n > rate AND %s) | n < 9 * rate | TRUE | true
          n FROM charges c WHERE NOT EXISTS (SELECT 1 FROM rates WHERE k = c.k AND n > rate AND %s) | n < 9 * rate | TRUE | false
          n FROM charges WHERE k IN (SELECT k FROM rates WHERE rate > 1 %s rate < 5) | ) AND k IN (SELECT k FROM rates WHERE | AND | false
          n FROM charges WHERE k IN (SELECT k FROM rates WHERE rate > 1) AND n IN (SELECT rate FROM rates WHERE %s) | TRUE | rate > 1 | false
          %s FROM charges JOIN (SELECT *, -rate AS fee FROM rates QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY rate / 2) = 1) USING (k) | n | n + fee | true
          %s FROM charges JOIN (SELECT * FROM prices ORDER BY k LIMIT 3) USING (k) | n | n + rate | true
          %s FROM charges JOIN (SELECT *, RANK() OVER (ORDER BY rate) AS r FROM prices) USING (k) | n | n + r | true
          %s FROM charges JOIN (SELECT * FROM (SELECT -rate AS fee, k FROM prices) ORDER BY k / 9 LIMIT 3) USING (k) | n | n + fee | false
          %s FROM charges JOIN (SELECT k, MAX(rate) AS a FROM (SELECT * FROM rates UNION ALL VALUES (7, 8)) GROUP BY k) USING (k) | n | n + a | true
          n FROM charges JOIN (SELECT k FROM rates WHERE %s GROUP BY k) USING (k) | rate > 1 | TRUE | true
          n FROM charges JOIN (SELECT k FROM rates WHERE %s GROUP BY k HAVING COUNT(*) = 1) USING (k) | rate > 1 | TRUE | false
          n FROM charges JOIN (SELECT k FROM rates GROUP BY k HAVING %s) USING (k) | COUNT(*) = 1 | TRUE | true
          n FROM charges WHERE k IN (SELECT k FROM rates WHERE %s ORDER BY k LIMIT 3) | rate > 1 | TRUE | false
          n FROM charges WHERE k IN (SELECT k FROM rates WHERE %s QUALIFY COUNT(*) OVER () < 3) | rate > 1 | TRUE | false
          n FROM charges WHERE k IN (SELECT k FROM prices LEFT JOIN (SELECT * FROM rates WHERE %s) r USING (k) WHERE r.rate IS NULL) | rate > 1 | TRUE | false
          n FROM charges JOIN prices p USING (k) WHERE p.rate IN (SELECT rate FROM rates) AND %s | n > 1 | TRUE | true
          n FROM charges WHERE k IN (SELECT r.k FROM (SELECT * FROM rates WHERE %s) l FULL JOIN rates r ON l.k = r.k WHERE l.k IS NULL) | rate > 1 | TRUE | false
          n FROM charges WHERE k NOT IN (SELECT k FROM (SELECT * FROM rates WHERE %s QUALIFY RANK() OVER (ORDER BY rate) < 3) WHERE rate > 1) | TRUE | rate > 1 | false
          """)
  void comparesConditionsOnBoundedTables(
      String query, String original, String edited, boolean isAccepted) throws Exception {
    String script = TABLES + "SELECT k, " + query;
    Predecessor predecessor = createPredecessor(script.formatted(original), false);

    if (isAccepted) {
      assertThat(resumeJob(script.formatted(edited), predecessor).checkpoint())
          .isEqualTo(predecessor.checkpoint());
    } else {
      assertRefusal(script.formatted(edited), predecessor, "stream.resume.allow-stale-rows");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(v) FROM events WHERE %s GROUP BY k HAVING %s",
        "COUNT(DISTINCT v) + SUM(w) FROM events WHERE %s GROUP BY k HAVING %s",
        "n FROM (SELECT id / 9 AS k, SUM(v) AS n FROM events WHERE %s GROUP BY id / 9) WHERE %s",
        "SUM(v) FROM (SELECT * FROM events UNION ALL SELECT * FROM events) WHERE %s GROUP BY k HAVING %s",
        "SUM(v) FROM (SELECT a.k, a.w, b.v FROM events a JOIN events b USING (id)) WHERE %s GROUP BY k HAVING %s",
        "SUM(v) FROM (SELECT rate AS k, v, w FROM events JOIN rates USING (k)) WHERE %s GROUP BY k HAVING %s",
        "v FROM events WHERE %s QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY t) = 1 AND (%s)",
        "COUNT(*) FROM (SELECT SUM(v) AS k FROM events e WHERE %s GROUP BY e.k HAVING e.%s) GROUP BY k",
        "SUM(v) FROM (SELECT COALESCE(rate, 0) / 9 AS k, v, w FROM events JOIN rates USING (k)) WHERE %s GROUP BY k HAVING %s",
        "1 FROM (SELECT k FROM events WHERE %s EXCEPT SELECT id FROM events) WHERE %s",
        "SUM(v) FROM events WHERE %s GROUP BY k, CAST(t AS DATE) HAVING %s"
      })
  void refusesEditedConditionOnKeys(String query) throws Exception {
    String template = (query.contains("DATE") ? APPEND_TABLES : TABLES) + "SELECT k, " + query;
    JobPlan plan = planScript(template.formatted("w > 0", "k > 1"));

    for (JobPlan stored : List.of(plan, removeKeyConditions(plan))) {
      Predecessor predecessor = createPredecessor(stored, false);
      for (String condition : List.of("k > 2", "k > 0", "k > 1 OR TRUE")) {
        assertRefusal(template.formatted("w > 0", condition), predecessor, "on the keys of");
      }
      assertThat(resumeJob(template.formatted("w > 1", "k > 1"), predecessor).checkpoint())
          .isEqualTo(predecessor.checkpoint());
    }
  }

  @Test
  void distinguishesWhereFromHavingOnKeys() throws Exception {
    String having = SUMS + " HAVING k > 1";
    String where = SUMS.replace("FROM events GROUP", "FROM events WHERE k > 1 GROUP");
    String allowing = "SET 'stream.resume.allow-stale-rows' = 'true';";
    Predecessor upgraded = createPredecessor(removeKeyConditions(planScript(SUMS)), false);

    assertRefusal(having, createPredecessor(SUMS, false), "such as a HAVING");
    assertRefusal(having, upgraded, "such as a HAVING");
    assertRefusal(SUMS, createPredecessor(having, false), "such as a HAVING");
    assertThat(resumeJob(where, upgraded).checkpoint()).isEqualTo(upgraded.checkpoint());
    List<String> scripts = List.of(SUMS, where, having, where, SUMS, allowing + having);
    for (int index = 1; index < scripts.size(); index++) {
      Predecessor predecessor = createPredecessor(scripts.get(index - 1), false);
      assertThat(resumeJob(scripts.get(index), predecessor).checkpoint())
          .isEqualTo(predecessor.checkpoint());
    }
  }

  /** The edited text stands for the plan that another release derives from the same script. */
  @Test
  void unchangedScriptKeepsPlanWithOtherCondition() throws Exception {
    Predecessor predecessor = createPredecessor(SUMS + " HAVING SUM(v) > 1", true);

    assertThat(resumeJob(SUMS + " HAVING SUM(v) > 2", predecessor).plan())
        .isEqualTo(predecessor.plan().orElseThrow().getStream());
  }

  /** The edited declaration stands for the inferred columns of a table that has been replaced. */
  @Test
  void keptPlanNeverReadsEarlierRowsOfTableThatItMustReload() throws Exception {
    String script = TABLES + "SELECT k, SUM(v * rate) FROM events JOIN rates USING (k) GROUP BY k";
    String retyped = PRICED.replace("rate BIGINT", "rate INT");
    Predecessor retaining = createPredecessor(PRICED, true);

    assertRefusal(
        script.replace("rate BIGINT", "rate INT"),
        createPredecessor(script, true),
        "table rates with the columns (k INTEGER, rate BIGINT)");
    assertRefusal(
        "SET 'stream.resume.reload-tables' = 'unchanged';" + retyped,
        retaining,
        "table rates with the columns");
    assertThat(resumeJob(retyped, retaining).plan())
        .isEqualTo(retaining.plan().orElseThrow().getStream());
  }

  @Test
  void keptPlanGetsCurrentPaths() throws Exception {
    Files.createDirectories(directory.resolve("moved-events"));
    String moved = SUMS.replace("'events'", "'moved-events'").replace("'sink'", "'moved-sink'");

    assertThat(resumeJob(moved.replace("SUM(w)", "MAX(w)"), createPredecessor(SUMS, true)).plan())
        .isEqualTo(planScript(moved).getStream());
  }

  @ParameterizedTest
  @ValueSource(strings = {"rate", "v"})
  void retypedColumnContinuesStateOnceCastToFormerType(String column) throws Exception {
    String script =
        TABLES
            + "SELECT k, COUNT(DISTINCT %s) FROM events JOIN rates USING (k) GROUP BY k HAVING COUNT(*) > 0";
    String retyped = script.replace(" " + column + " BIGINT", " " + column + " DOUBLE");
    Predecessor predecessor = createPredecessor(script.formatted(column), false);

    ResumedStream resumed =
        resumeJob(retyped.formatted("CAST(" + column + " AS BIGINT)"), predecessor);

    assertThat(StatefulOperator.listIds(resumed.checkpoint()))
        .isEqualTo(StatefulOperator.listIds(resumed.plan()));
    assertRefusal(retyped.formatted(column), predecessor, "input expressions");
    assertRefusal(
        retyped.formatted("CAST(" + column + " AS INT)"), predecessor, "input expressions");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAliasOfSinkPathOnlyWithoutStagedFiles(boolean hasUnpublishedCommit) {
    JobRecord.Builder job = JobRecord.newBuilder().setSubmission(createSubmission("a"));
    job.getSubmissionBuilder().getSinksBuilder(0).getTableBuilder().putOptions("path", "a");
    if (hasUnpublishedCommit) {
      job.addUnpublishedCommitsBuilder();
    }

    assertThat(
            ResumeCompatibility.hasSameSinks(
                job.getSubmission().toBuilder().setTableIdentities(0, "alias").build(),
                new Predecessor(
                    job.build(), Optional.empty(), StreamCheckpoint.getDefaultInstance(), false)))
        .isEqualTo(!hasUnpublishedCommit);
  }

  @Test
  void earlierPlanAcceptsInputFilterBelowUnchangedHaving() throws Exception {
    String script = TABLES + "SELECT n, COUNT(*) FROM charges GROUP BY n HAVING n > 0";
    Predecessor predecessor = createPredecessor(removeKeyConditions(planScript(script)), false);

    assertThat(resumeJob(script.replace("'charge'", "'fee'"), predecessor).checkpoint())
        .isEqualTo(predecessor.checkpoint());
  }

  /** The edited text stands for the plan that another release derives from the same script. */
  @Test
  void keptPlanReadsSplitsThatNewFilterWouldPrune() throws Exception {
    for (String zone : List.of("a", "b", "old")) {
      Files.writeString(
          Files.createDirectories(directory.resolve("zones/zone=" + zone)).resolve("rows"),
          "{\"k\":1}");
    }
    String script =
        "CREATE TABLE zones (k INT, zone VARCHAR) PARTITIONED BY (zone) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'zones');"
            + TABLES.replace("tables' = 'rates'", "tables' = 'zones'")
            + "SELECT id, %s(v) FROM events e JOIN zones y ON y.k = e.k JOIN zones z ON z.k = id WHERE y.zone >= '%s' AND z.zone <= '%2$s' AND y.zone <> 'old' AND z.zone <> 'old' GROUP BY id";
    Predecessor predecessor = createPredecessor(script.formatted("SUM", "a"), true);
    String replanned = script.formatted("MAX", "b");
    JobPlan plan =
        planScript(
            replanned,
            PlanningRules.CURRENT,
            ResumedStream.findFormerColumns(planScript(replanned), predecessor),
            predecessor.plan().orElseThrow().getStream());

    StreamPlan resumed = resumePlan(plan, predecessor).plan();

    assertThat(StateDescriber.describePlan(resumed).getScansList())
        .map(
            scan ->
                StateDescriber.listSplits(resumed.getStages(scan.getStageId()), scan.getNodeIndex())
                    .toString())
        .hasSize(2)
        .allMatch(splits -> splits.contains("zone=a") && !splits.contains("zone=old"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(v) FROM events a WHERE NOT EXISTS (SELECT 1 FROM events b WHERE a.id = b.id AND %s.w > %s.w) GROUP BY k",
        "n FROM charges WHERE n IN (SELECT rate FROM rates a WHERE NOT EXISTS (SELECT 1 FROM rates b WHERE a.k = b.k AND %s.rate > %s.rate))",
        "SUM(%s.rate - %s.rate) FROM events JOIN rates a USING (k) JOIN rates b USING (k) WHERE a.rate > 5 GROUP BY k"
      })
  void refusesExchangedColumnsOfSelfJoin(String query) {
    String script = TABLES + "SELECT k, " + query;

    assertRefusal(
        script.formatted("b", "a"), createPredecessor(script.formatted("a", "b"), false), "change");
  }

  /** The edited declaration stands for the inferred columns of a table that has been replaced. */
  @Test
  void unchangedScriptRetainsTableWhoseColumnsAreReordered() throws Exception {
    Predecessor predecessor = createPredecessor(PRICED, true);

    assertThat(
            resumeJob(PRICED.replace("k INT, rate BIGINT", "rate BIGINT, k INT"), predecessor)
                .plan())
        .isEqualTo(predecessor.plan().orElseThrow().getStream());
  }

  /** Returns {@code plan} as 272d3c3b stored it. */
  private static JobPlan removeKeyConditions(JobPlan plan) {
    JobPlan.Builder result = plan.toBuilder();
    result.getStreamBuilder().getStagesBuilderList().stream()
        .flatMap(stage -> stage.getFragmentBuilder().getNodesBuilderList().stream())
        .filter(PlanNode.Builder::hasStream)
        .forEach(node -> node.getStreamBuilder().clearKeyConditions());
    return result.build();
  }

  @Test
  void verifiedReloadIgnoresCopy() throws Exception {
    ResumedStream resumed =
        resumeJob(
            "SET 'stream.resume.reload-tables' = 'unchanged';" + PRICED,
            createPredecessorWithCopy(PRICED));

    assertThat(resumed.checkpoint().getScanCopies(0).getScanDigest()).isEmpty();
  }

  @Test
  void readsTableAgainThatNoStateDependsOn() throws Exception {
    String script = APPEND_TABLES + "SELECT k, rate FROM events JOIN rates USING (k)";

    assertThat(
            resumeJob(script, createPredecessorWithCopy(script))
                .checkpoint()
                .getScanCopies(0)
                .getScanDigest())
        .isEmpty();
  }

  @Test
  void refusesConditionThatWouldLeaveStaleSinkRows() throws Exception {
    String script = SUMS + " HAVING SUM(v) > 10 AND SUM(w) > 0";
    Predecessor predecessor = createPredecessor(script, false);
    String stricter = script.replace("> 10", "> 100");

    assertRefusal(stricter, predecessor, "stream.resume.allow-stale-rows");
    assertRefusal(script, createPredecessor(SUMS, false), "stream.resume.allow-stale-rows");
    assertRefusal(
        FILTERED.replace("FROM rates", "FROM rates WHERE rate > 1"),
        createPredecessor(FILTERED, false),
        "stream.resume.allow-stale-rows");
    for (String edited :
        List.of(
            SUMS,
            script.replace(" AND SUM(w) > 0", ""),
            script.replace("- SUM(w)", "+ SUM(w)"),
            script.replace("FROM events GROUP", "FROM events WHERE id > 0 GROUP"),
            "SET 'stream.resume.allow-stale-rows' = 'true';" + stricter)) {
      assertThat(resumeJob(edited, predecessor).checkpoint()).isEqualTo(predecessor.checkpoint());
    }
  }

  @Test
  void reloadsRetractedTableOnlyWithVerification() throws Exception {
    String script = "SET 'stream.resume.reload-tables' = '%s';" + PRICED;
    Predecessor predecessor = createPredecessor(PRICED, false);
    assertThat(countRateFiles(resumeJob(script.formatted("true"), predecessor))).isEqualTo(1);
    addRate(2);

    assertRefusal(script.formatted("true"), predecessor, "the script reloads it");
    ResumedStream verified = resumeJob(script.formatted("unchanged"), predecessor);
    assertThat(countRateFiles(verified)).isEqualTo(2);
    assertThat(verified.plan().getSettings().getVerifiedTableNamesList()).containsExactly("rates");
    Predecessor failed =
        createPredecessor(planScript(PRICED).toBuilder().setStream(verified.plan()).build(), true);
    assertThat(failed.hasUnverifiedTables()).isTrue();
    assertThat(ResumedStream.resumeJob(planScript(PRICED), failed, predecessor).plan())
        .isEqualTo(predecessor.plan().orElseThrow().getStream());
    assertThat(resumeJob(PRICED, failed).plan().getSettings().getVerifiedTableNamesList())
        .containsExactly("rates");
  }

  @Test
  void resumesByDescriptionAfterKeyRotation() throws Exception {
    Predecessor stopped = createPredecessor(PRICED, false);
    JobPlan plan = stopped.plan().orElseThrow();
    Blob blob =
        new BlobStore(objectStore, "", new EncryptionKey("old")).writeEncryptedBlob("job", plan);
    JobRecord.Builder job = stopped.job().toBuilder();
    job.getSubmissionBuilder().setStateDescription(StateDescriber.describePlan(plan.getStream()));
    Predecessor rotated =
        new Predecessor(
            job.build(),
            new BlobStore(objectStore, "", new EncryptionKey("new"))
                .readBlobIfDecryptable(blob, JobPlan.parser()),
            stopped.checkpoint(),
            false);
    addRate(2);

    assertThat(rotated.plan()).isEmpty();
    assertThat(resumeJob(PRICED, rotated))
        .isEqualTo(new ResumedStream(plan.getStream(), stopped.checkpoint(), List.of()));
  }

  @Test
  void previousKeyDecryptsPlanAfterRotation() {
    JobPlan plan = planScript(SUMS);
    BlobStore old = new BlobStore(objectStore, "", new EncryptionKey("old"));
    BlobStore rotated =
        new BlobStore(objectStore, "", new EncryptionKey("new", List.of("other", "old")));

    assertThat(rotated.readBlobIfDecryptable(old.writeEncryptedBlob("job", plan), JobPlan.parser()))
        .contains(plan);
    assertThat(old.readBlobIfDecryptable(rotated.writeEncryptedBlob("job", plan), JobPlan.parser()))
        .isEmpty();
  }

  @Test
  void jobWithoutCheckpointPassesOnItsStartPositions() throws Exception {
    JobPlan.Builder plan = planScript(SUMS).toBuilder();
    SourcePositions start =
        plan.getStreamBuilder()
            .getSettingsBuilder()
            .getStartPositionsBuilder(0)
            .putPositions("0", ByteString.copyFromUtf8("17"))
            .build();
    Predecessor predecessor =
        new Predecessor(
            createPredecessor(SUMS, true).job(),
            Optional.of(plan.build()),
            StreamCheckpoint.getDefaultInstance(),
            true);

    assertThat(resumeJob(SUMS, predecessor).checkpoint().getSourcesList()).containsExactly(start);
  }

  @Test
  void eachScanOfRetainedTableGetsSplitsForItsOwnFilter() throws Exception {
    for (String zone : List.of("a", "b", "c")) {
      Files.writeString(
          Files.createDirectories(directory.resolve("zones/zone=" + zone)).resolve("rows"),
          "{\"k\":1}");
    }
    String script =
        "CREATE TABLE zones (k INT, zone VARCHAR) PARTITIONED BY (zone) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'zones');"
            + TABLES.replace("tables' = 'rates'", "tables' = 'zones'")
            + """
   SELECT 1, SUM(n) FROM (SELECT k, COUNT(*) AS n FROM events JOIN zones USING (k) WHERE zone = '%s' GROUP BY k)
   JOIN zones USING (k) WHERE zone = 'a'""";

    Predecessor predecessor = createPredecessor(script.formatted("b"), false);

    assertThat(resumeJob(script.formatted("b"), predecessor).plan())
        .isEqualTo(predecessor.plan().orElseThrow().getStream());
    assertRefusal(script.formatted("c"), predecessor, "other columns or filters");
    assertThat(
            resumeJob(
                    "SET 'stream.resume.reload-tables' = 'unchanged';" + script.formatted("c"),
                    predecessor)
                .plan()
                .toString())
        .contains("zone=a", "zone=c")
        .doesNotContain("zone=b");
  }

  @ParameterizedTest
  @CsvSource({"a, b, 0, true", "moved, b, 1, true", "moved, b, 0, false", "b, a, 1, false"})
  void acceptsMovedSinkOnlyWithPublishedCommit(
      String first, String second, long commitCount, boolean isAccepted) {
    SinkWrites writes = SinkWrites.newBuilder().setSequenceNumber(commitCount).build();
    Predecessor predecessor =
        new Predecessor(
            JobRecord.newBuilder().setSubmission(createSubmission("a", "b")).build(),
            Optional.empty(),
            StreamCheckpoint.newBuilder().addSinks(writes).addSinks(writes).build(),
            false);

    assertThat(ResumeCompatibility.hasSameSinks(createSubmission(first, second), predecessor))
        .isEqualTo(isAccepted);
  }

  private static Submission createSubmission(String... tableIdentities) {
    Submission.Builder submission = Submission.newBuilder();
    for (String identity : tableIdentities) {
      submission
          .addTableIdentities(identity)
          .addCanonicalTableIdentities(identity)
          .addSinks(SinkDefinition.getDefaultInstance());
    }
    return submission.build();
  }

  private void assertRefusal(String script, Predecessor predecessor, String expectedMessage) {
    assertThatThrownBy(() -> resumeJob(script, predecessor))
        .isInstanceOf(IncompatibleResumeException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ResumedStream resumeJob(String script, Predecessor predecessor)
      throws IncompatibleResumeException {
    return resumePlan(planScript(script), predecessor);
  }

  @ParameterizedTest
  @CsvSource({"jdbc, 1, true", "jdbc, 2, false", "kafka, 2, true"})
  void comparesOmittedColumnsOfSinksWithDefaults(
      String connector, int columnIndex, boolean isSame) {
    SinkDefinition.Builder sink = SinkDefinition.newBuilder().addDefaultedColumns(1);
    sink.getTableBuilder().putOptions("connector", connector);
    SinkDefinition previous = sink.build();

    assertThat(
            ResumeCompatibility.hasSameOmittedColumns(
                sink.setDefaultedColumns(0, columnIndex).build(), previous))
        .isEqualTo(isSame);
  }

  private static String computeScanDigest(StreamPlan plan) {
    StateDescription.Scan scan = StateDescriber.describePlan(plan).getScans(0);
    return BoundedScans.computeScanDigest(plan.getStages(scan.getStageId()), scan.getNodeIndex());
  }

  private Predecessor createPredecessorWithCopy(String script) {
    Predecessor stopped = createPredecessor(script, false);
    ScanCopy.Builder copy =
        ScanCopy.newBuilder()
            .setScanDigest(computeScanDigest(stopped.plan().orElseThrow().getStream()));
    JobRecord.Builder job = stopped.job().toBuilder();
    job.getSubmissionBuilder()
        .setIsStream(true)
        .setHasRetainedTables(true)
        .setPlan(Blob.getDefaultInstance());
    return new Predecessor(
        job.build(),
        stopped.plan(),
        stopped.checkpoint().toBuilder().addScanCopies(copy).build(),
        false);
  }

  private static ResumedStream resumePlan(JobPlan plan, Predecessor predecessor)
      throws IncompatibleResumeException {
    return ResumedStream.resumeJob(plan, predecessor, predecessor);
  }
}
