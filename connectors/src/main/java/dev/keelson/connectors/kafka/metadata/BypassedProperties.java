package dev.keelson.connectors.kafka.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The properties of the parts of Kafka's consumer and producer that Keelson replaces with its own
 * fetcher and batches.
 */
public final class BypassedProperties {
  /** {@code actualValue} states what Keelson does anyway, and is empty if no value does. */
  private record Rule(Pattern keys, String actualValue, String reason) {
    Rule(String keyPattern, String actualValue, String reason) {
      this(Pattern.compile("properties\\.(" + keyPattern + ")"), actualValue, reason);
    }
  }

  private static final String NO_GROUP = "a job assigns the partitions itself, and joins no group";
  private static final String OWN_BATCHES =
      "Keelson chooses each record's partition and builds the batches";

  private static final List<Rule> RULES =
      List.of(
          new Rule("client\\.rack", "", "Keelson reads only from partition leaders"),
          new Rule("interceptor\\.classes", "", "Keelson encodes and decodes the batches itself"),
          new Rule("check\\.crcs", "true", "Keelson verifies every batch"),
          new Rule("allow\\.auto\\.create\\.topics", "false", "the topic must exist"),
          new Rule("exclude\\.internal\\.topics", "true", "no pattern matches an internal topic"),
          new Rule(
              "max\\.poll\\.records", "", "a reader is limited by 'properties.fetch.max.bytes'"),
          new Rule(
              "auto\\.commit\\.interval\\.ms", "", "a job commits offsets with its checkpoints"),
          new Rule(
              "group\\.(instance\\.id|protocol|remote\\.assignor)|(heartbeat|max\\.poll)\\.interval\\.ms|session\\.timeout\\.ms|partition\\.assignment\\.strategy|share\\..*|internal\\..*",
              "",
              NO_GROUP),
          new Rule(
              "partitioner\\.(ignore\\.keys|rack\\.aware|adaptive\\.partitioning\\.enable)",
              "false",
              OWN_BATCHES),
          new Rule(
              "partitioner\\.(class|availability\\.timeout\\.ms)|linger\\.ms|buffer\\.memory\\.allocation\\.strategy",
              "",
              OWN_BATCHES),
          new Rule("retries", "", "a batch is repeated until 'properties.delivery.timeout.ms'"),
          new Rule(
              "transaction\\.two\\.phase\\.commit\\.enable",
              "false",
              "the leader decides each commit"),
          new Rule("enable\\.metrics\\.push", "false", "the clients send no telemetry"),
          new Rule("metric\\.reporters|metrics\\..*", "", "Keelson publishes its own metrics"));

  private BypassedProperties() {}

  /** Throws if {@code table} has a client property that would have no effect. */
  public static void checkProperties(TableDefinition table) {
    table
        .getOptionsMap()
        .forEach(
            (key, value) -> {
              for (Rule rule : RULES) {
                if (rule.keys.matcher(key).matches() && !value.equalsIgnoreCase(rule.actualValue)) {
                  throw new KeelsonException(
                      ErrorCode.INVALID_OPTION,
                      "Option '%s' of table %s would have no effect, because %s; remove it"
                          .formatted(key, table.getName(), rule.reason));
                }
              }
            });
  }
}
