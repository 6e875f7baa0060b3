package dev.keelson.connectors.kafka.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.keelson.spi.TableOptions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Chooses an offset in each partition, as the {@code scan.startup.*} or {@code scan.bounded.*}
 * options say.
 */
@FunctionalInterface
public interface OffsetSelector {
  String GROUP_ID = "properties.group.id";
  String OFFSET_RESET = "properties.auto.offset.reset";

  Map<TopicPartition, Long> selectOffsets(Admin admin, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException;

  /** Parses the options that {@code mode} needs, whose keys start with {@code prefix}. */
  static OffsetSelector createSelector(String mode, String prefix, TableOptions options) {
    return switch (mode) {
      case "earliest-offset" -> selectEarliest();
      case "timestamp" -> new TimestampSelector(options.getLong(prefix + "timestamp-millis"));
      case "specific-offsets" -> createFixedSelector(prefix + "specific-offsets", options);
      case "group-offsets" -> new GroupSelector(options);
      default -> selectTransactionBoundary();
    };
  }

  static OffsetSelector selectEarliest() {
    return (admin, partitions) ->
        listOffsets(admin, partitions, OffsetSpec.earliest(), IsolationLevel.READ_COMMITTED);
  }

  /** Selects the last stable offset, before which all transactions have ended. */
  static OffsetSelector selectLatest() {
    return (admin, partitions) ->
        listOffsets(admin, partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
  }

  /**
   * Selects last stable offsets that split no transaction, if the topic briefly has no open one.
   */
  private static OffsetSelector selectTransactionBoundary() {
    return (admin, partitions) -> StableOffsets.readOffsets(admin, partitions).offsets();
  }

  /** Returns a mutable copy of {@code offsets}, by partition index. */
  static Map<Integer, Long> indexOffsets(Map<TopicPartition, Long> offsets) {
    Map<Integer, Long> offsetsByIndex = new TreeMap<>();
    offsets.forEach((partition, offset) -> offsetsByIndex.put(partition.partition(), offset));
    return offsetsByIndex;
  }

  /** Returns the current leader epochs by partition index. */
  static Map<Integer, Integer> readLeaderEpochs(
      KafkaTable table, Admin admin, List<TopicPartition> partitions) {
    Map<Integer, Integer> epochs = new HashMap<>();
    table
        .runRequest(
            () -> admin.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest())).all().get())
        .forEach(
            (partition, result) ->
                result.leaderEpoch().ifPresent(epoch -> epochs.put(partition.partition(), epoch)));
    return epochs;
  }

  static OffsetSelector selectHighWatermark() {
    return (admin, partitions) ->
        listOffsets(admin, partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns the offsets of a topic in the order of their partitions. */
  default Map<TopicPartition, Long> resolveOffsets(KafkaTable table) {
    return table.callAdmin(
        admin -> resolveOffsets(table, admin, table.readLayout(admin).partitions()));
  }

  default Map<TopicPartition, Long> resolveOffsets(
      KafkaTable table, Admin admin, List<TopicPartition> partitions) {
    Map<TopicPartition, Long> offsets =
        new TreeMap<>(Comparator.comparingInt(TopicPartition::partition));
    offsets.putAll(table.runRequest(() -> selectOffsets(admin, partitions)));
    return offsets;
  }

  /**
   * With {@code READ_COMMITTED}, a broker would deny the existence of a matching record that
   * follows the start of any open transaction.
   */
  record TimestampSelector(long timestampMillis) implements OffsetSelector {
    @Override
    public Map<TopicPartition, Long> selectOffsets(Admin admin, List<TopicPartition> partitions)
        throws ExecutionException, InterruptedException {
      // The end is read first, so a record that arrives between the requests is not skipped.
      Map<TopicPartition, Long> offsets = selectHighWatermark().selectOffsets(admin, partitions);
      listOffsets(
              admin,
              partitions,
              OffsetSpec.forTimestamp(timestampMillis),
              IsolationLevel.READ_UNCOMMITTED)
          .forEach(
              (partition, offset) ->
                  offsets.merge(partition, offset, (end, found) -> found < 0 ? end : found));
      return offsets;
    }
  }

  /**
   * A partition without a committed offset is an error, unless {@link #OFFSET_RESET} selects one.
   */
  final class GroupSelector implements OffsetSelector {
    private final TableOptions options;
    private final String groupId;
    private final String reset;

    private GroupSelector(TableOptions options) {
      this.options = options;
      groupId = options.getString(GROUP_ID);
      reset = options.getChoice(OFFSET_RESET, "none", "earliest", "latest");
    }

    public boolean resetsToEarliestOffset() {
      return reset.equals("earliest");
    }

    /** Returns the indexes of the partitions in which the group has an offset. */
    public Set<Integer> listCommittedPartitions(KafkaTable table) {
      return table
          .callAdmin(admin -> table.runRequest(() -> readCommittedOffsets(admin)))
          .entrySet()
          .stream()
          .filter(
              entry -> entry.getKey().topic().equals(table.getTopic()) && entry.getValue() != null)
          .map(entry -> entry.getKey().partition())
          .collect(Collectors.toSet());
    }

    private Map<TopicPartition, OffsetAndMetadata> readCommittedOffsets(Admin admin)
        throws ExecutionException, InterruptedException {
      return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get();
    }

    @Override
    public Map<TopicPartition, Long> selectOffsets(Admin admin, List<TopicPartition> partitions)
        throws ExecutionException, InterruptedException {
      Map<TopicPartition, OffsetAndMetadata> committed = readCommittedOffsets(admin);
      Map<TopicPartition, Long> offsets =
          new HashMap<>(
              (reset.equals("latest") ? selectTransactionBoundary() : selectEarliest())
                  .selectOffsets(admin, partitions));
      for (TopicPartition partition : partitions) {
        if (committed.get(partition) instanceof OffsetAndMetadata offset) {
          offsets.put(partition, offset.offset());
        } else if (reset.equals("none")) {
          throw options.createValueError(
              GROUP_ID,
              "a group with an offset for partition %s, or '%s' = 'earliest' or 'latest'"
                  .formatted(partition, OFFSET_RESET));
        }
      }
      return offsets;
    }
  }

  private static OffsetSelector createFixedSelector(String key, TableOptions options) {
    String expectation =
        "an offset for each partition, such as 'partition:0,offset:42;partition:1,offset:300'";
    Map<Integer, Long> offsets = new HashMap<>();
    for (String entry : Splitter.on(';').trimResults().split(options.getString(key))) {
      Matcher matcher = Pattern.compile("partition:(\\d{1,9}), *offset:(\\d{1,18})").matcher(entry);
      if (!matcher.matches()) {
        throw options.createValueError(key, expectation);
      }
      offsets.put(Integer.valueOf(matcher.group(1)), Long.valueOf(matcher.group(2)));
    }
    return (_, partitions) -> {
      if (!partitions.stream()
          .map(TopicPartition::partition)
          .collect(Collectors.toSet())
          .equals(offsets.keySet())) {
        throw options.createValueError(key, expectation);
      }
      return Maps.toMap(
          partitions, partition -> requireNonNull(offsets.get(partition.partition())));
    };
  }

  private static Map<TopicPartition, Long> listOffsets(
      Admin admin,
      List<TopicPartition> partitions,
      OffsetSpec specification,
      IsolationLevel isolationLevel)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    admin
        .listOffsets(
            Maps.toMap(partitions, _ -> specification), new ListOffsetsOptions(isolationLevel))
        .all()
        .get()
        .forEach((partition, result) -> offsets.put(partition, result.offset()));
    return offsets;
  }
}
