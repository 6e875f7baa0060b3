package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.migration.MeaningChange;
import dev.keelson.planner.migration.MeaningChanges;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.planner.migration.StoredSinkLoops;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the planner accepts of stream jobs on the topics of a real broker. */
@Timeout(180)
final class KafkaStreamPlanTest {
  private static KafkaServer server;

  @TempDir Path directory;

  @BeforeAll
  static void startBroker() throws IOException {
    server = KafkaServer.start();
    List.of("scans_north", "scans_all", "copies", "rejected", "rates", "raw")
        .forEach(topic -> server.createTopic(topic, 1));
  }

  @AfterAll
  static void stopBroker() {
    server.close();
  }

  /** A server list with a repeated address is another name of the same cluster. */
  @ParameterizedTest
  @CsvSource({
    "topic-pattern, scans_.*, scans_all, rejected, false, true",
    "topic-pattern, scans_.*, scans_all, rejected, true, true",
    "topic-pattern, scans_.*, copies, scans_all, false, true",
    "topic-pattern, scans_.*, copies, rejected, false, false",
    "topic-pattern, scans_(?!all).*, scans_all, rejected, false, false",
    "topic, scans_north;scans_all, scans_all, rejected, false, false"
  })
  void refusesPatternThatMatchesAWrittenTopic(
      String sourceKey,
      String sourceValue,
      String sinkTopic,
      String deadLetterTopic,
      boolean hasOtherAddress,
      boolean isRefused) {
    String servers = server.getBootstrapServers();
    String script =
        """
        SET 'stream.dead-letter-table' = 'dead_letters';
        CREATE TABLE dead_letters %s;
        CREATE TABLE scans (cents BIGINT) %s;
        CREATE TABLE copies (cents BIGINT) %s;
        INSERT INTO copies SELECT cents - 1 FROM scans WHERE cents > 0"""
            .formatted(
                formatOptions("topic", deadLetterTopic, ""),
                formatOptions(sourceKey, sourceValue, ""),
                formatOptions("topic", sinkTopic, "")
                    .replace(servers, hasOtherAddress ? servers + "," + servers : servers));

    if (isRefused) {
      assertThatThrownBy(() -> LocalJobRunner.planScript(script, Map.of(), directory))
          .hasMessageContainingAll("topic-pattern", "scans_all");
      assertThatThrownBy(() -> planResume(script, true))
          .hasMessageContainingAll("topic-pattern", "scans_all");
    } else {
      assertThat(LocalJobRunner.planScript(script, Map.of(), directory).getWarningsList())
          .isEmpty();
    }
  }

  /** The planner no longer returns such a plan, so the test widens the pattern of a valid one. */
  @ParameterizedTest
  @CsvSource({"scans_.*|copies, copies", "scans_.*|rejected, rejected", "scans_.*, ''"})
  void failsRunningJobOfEarlierReleaseThatReadsItsOutput(String pattern, String expectedTopic) {
    JobPlan.Builder plan =
        LocalJobRunner.planScript(
            """
            SET 'stream.dead-letter-table' = 'dead_letters';
            CREATE TABLE dead_letters %s;
            CREATE TABLE scans (cents BIGINT) %s;
            CREATE TABLE copies (cents BIGINT) %s;
            INSERT INTO copies TABLE scans"""
                .formatted(
                    formatOptions("topic", "rejected", ""),
                    formatOptions("topic-pattern", "scans_.*", ""),
                    formatOptions("topic", "copies", "")),
            Map.of(),
            directory)
            .toBuilder();
    StoredJob job = createStoredJob(plan, pattern);
    ConnectorRegistry connectors = new ConnectorRegistry(LocalJobRunner.createContext(directory));

    if (expectedTopic.isEmpty()) {
      StoredSinkLoops.rejectDiscoveredSinks(job, connectors);
    } else {
      assertThatThrownBy(() -> StoredSinkLoops.rejectDiscoveredSinks(job, connectors))
          .hasMessageContaining("excludes the topic " + expectedTopic);
    }
  }

  /** The table scans matches the topic of north, which the job fills from raw. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO archive TABLE scans | false
          INSERT INTO copies TABLE scans | false
          INSERT INTO copies TABLE scans; INSERT INTO archive TABLE copies | false
          INSERT INTO north TABLE scans | true
          INSERT INTO raw TABLE scans | true
          INSERT INTO copies TABLE scans; INSERT INTO raw TABLE copies | true
          INSERT INTO copies SELECT DISTINCT cents FROM scans; INSERT INTO north TABLE copies | true
          """)
  void refusesMatchedTopicOnlyIfEventsOfPatternReachIt(String statements, boolean isRefused) {
    String script =
        """
        CREATE TABLE raw (cents BIGINT) %s;
        CREATE TABLE north (cents BIGINT) %s;
        CREATE TABLE copies (cents BIGINT) %s;
        CREATE TABLE scans (cents BIGINT) %s;
        CREATE TABLE archive (cents BIGINT) WITH ('connector' = 'delta', 'path' = 'archive');
        INSERT INTO north TABLE raw; %s"""
            .formatted(
                formatOptions("topic", "raw", ""),
                formatOptions("topic", "scans_north", ""),
                formatOptions("topic", "copies", ""),
                formatOptions("topic-pattern", "scans_.*", ""),
                statements);
    StoredJob job =
        createStoredJob(
            LocalJobRunner.planScript(script.replace("scans_.*", "scans_a.*"), Map.of(), directory)
                .toBuilder(),
            "scans_.*");
    List<Runnable> checks =
        List.of(
            () -> LocalJobRunner.planScript(script, Map.of(), directory),
            () -> planResume(script, true),
            () ->
                StoredSinkLoops.rejectDiscoveredSinks(
                    job, new ConnectorRegistry(LocalJobRunner.createContext(directory))));

    for (Runnable check : checks) {
      if (isRefused) {
        assertThatThrownBy(check::run).hasMessageContaining("excludes the topic scans_north");
      } else {
        assertThatCode(check::run).doesNotThrowAnyException();
      }
    }
  }

  /** Returns a job of e39a200f whose {@code topic-pattern} is replaced by {@code pattern}. */
  private static StoredJob createStoredJob(JobPlan.Builder plan, String pattern) {
    plan.getStreamBuilder().getStagesBuilderList().stream()
        .flatMap(stage -> stage.getFragmentBuilder().getNodesBuilderList().stream())
        .filter(node -> node.getStream().getSource().getTable().containsOptions("topic-pattern"))
        .forEach(
            node ->
                node.getStreamBuilder()
                    .getSourceBuilder()
                    .getTableBuilder()
                    .putOptions("topic-pattern", pattern));
    return new StoredJob(
        Submission.newBuilder().setReleaseNumber(Release.FOURTH.getNumber()).build(),
        plan.build(),
        StreamCheckpoint.getDefaultInstance(),
        false);
  }

  @Test
  void unchangedScriptReadsItsFixedOffsetsOfTransactionalTopicAgain() throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", server.getBootstrapServers(), "transactional.id", "rates"),
            new StringSerializer(),
            new StringSerializer())) {
      producer.initTransactions();
      for (int id = 1; id <= 3; id++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("rates", "{\"id\":%d}".formatted(id))).get();
        producer.commitTransaction();
      }
    }
    String script =
        "CREATE TABLE rates (id BIGINT) %s; TABLE rates"
            .formatted(
                formatOptions(
                    "topic",
                    "rates",
                    """
                    , 'scan.startup.mode' = 'specific-offsets', 'scan.startup.specific-offsets' = 'partition:0,offset:2',
                    'scan.bounded.mode' = 'specific-offsets', 'scan.bounded.specific-offsets' = 'partition:0,offset:4'"""));

    assertThat(LocalJobRunner.runPlan(planResume(script, true), directory).getRows())
        .containsExactly(List.of(2L));
    assertThatThrownBy(() -> LocalJobRunner.runPlan(planResume(script, false), directory))
        .hasMessageContaining("belongs to a transaction");
  }

  @ParameterizedTest
  @CsvSource({"json, ''", "avro, avro-protobuf-values"})
  void upgradeNamesTheChangedDecoding(String format, String expectedChangeIds) {
    JobPlan plan = planCopy(format);
    StoredJob job =
        new StoredJob(
            Submission.newBuilder().setReleaseNumber(Release.FOURTH.getNumber()).build(),
            plan,
            StreamCheckpoint.getDefaultInstance(),
            false);

    assertThat(
            String.join(
                ",",
                MeaningChanges.findChanges(job, plan.getStream()).stream()
                    .map(MeaningChange::id)
                    .toList()))
        .isEqualTo(expectedChangeIds);
  }

  @Test
  void upgradeNamesTheChangedValuesOfJoinedChangelog() {
    JobPlan.Builder plan = JobPlan.newBuilder();
    plan.getStreamBuilder()
        .addStagesBuilder()
        .getFragmentBuilder()
        .addNodesBuilder()
        .getScanBuilder()
        .getTableBuilder()
        .putAllOptions(Map.of("connector", "kafka", "format", "debezium-json"));
    StoredJob job =
        new StoredJob(
            Submission.newBuilder().setReleaseNumber(Release.FOURTH.getNumber()).build(),
            plan.build(),
            StreamCheckpoint.getDefaultInstance(),
            true);

    assertThat(MeaningChanges.findChanges(job, plan.getStream()))
        .extracting(MeaningChange::id)
        .containsExactly("debezium-changes");
  }

  private JobPlan planCopy(String format) {
    return LocalJobRunner.planScript(
        """
        CREATE TABLE scans (cents BIGINT) %s;
        CREATE TABLE copies (cents BIGINT) WITH ('connector' = 'delta', 'path' = 'copies');
        INSERT INTO copies TABLE scans"""
            .formatted(
                formatOptions("topic", "scans_north", ", 'format' = '%s'".formatted(format))),
        Map.of(),
        directory);
  }

  private JobPlan planResume(String script, boolean isUnchanged) {
    return ScriptPlanner.planScript(
        new ScriptRequest("job", script, Map.of(), directory.toString(), 0)
            .withResume(new ResumeContext(List.of(), List.of(), isUnchanged, SqlVersions.CURRENT)),
        LocalJobRunner.createContext(directory));
  }

  private static String formatOptions(String topicKey, String topic, String otherOptions) {
    return "WITH ('connector' = 'kafka', '%s' = '%s', 'properties.bootstrap.servers' = '%s'%s)"
        .formatted(topicKey, topic, server.getBootstrapServers(), otherOptions);
  }
}
