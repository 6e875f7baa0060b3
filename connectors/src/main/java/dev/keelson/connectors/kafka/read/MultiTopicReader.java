package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.connectors.kafka.metadata.TopicSet;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/**
 * Reads its share of the partitions of several topics in turn, including topics that are created
 * later, and excluding those of a pattern that are deleted.
 */
public final class MultiTopicReader implements StreamReader {
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(2);

  private final TopicSet.Discovery discovery;
  private final BiFunction<String, Map<String, ByteString>, KafkaStreamReader> readerFactory;
  private final Set<String> openedNames = new HashSet<>();
  private final Set<String> deletedPartitionNames = new HashSet<>();
  private List<String> listedNames = List.of();

  /** The last is the one that is emitting rows. */
  private final Deque<KafkaStreamReader> readers = new ArrayDeque<>();

  /**
   * {@code readerFactory} takes a topic's name and its positions. Positions of other topics are
   * ignored.
   */
  public MultiTopicReader(
      TopicSet topics,
      Duration discoveryInterval,
      Map<String, ByteString> positions,
      BiFunction<String, Map<String, ByteString>, KafkaStreamReader> readerFactory) {
    this.readerFactory = readerFactory;
    discovery = topics.startDiscovery(discoveryInterval);
    try {
      positions.keySet().stream()
          .map(TopicSet::getTopicName)
          .filter(topics::includesTopic)
          .forEach(
              name ->
                  openTopic(
                      name,
                      Maps.filterKeys(
                          positions, partition -> TopicSet.getTopicName(partition).equals(name))));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void openTopic(String name, Map<String, ByteString> positions) {
    if (openedNames.add(name)) {
      readers.addFirst(readerFactory.apply(name, positions));
    }
  }

  private void openNewTopics() {
    listedNames = discovery.pollNames();
    listedNames.forEach(name -> openTopic(name, Map.of()));
  }

  /** A topic that {@code topic} lists is never closed, because the listing always has it. */
  private void closeDeletedTopics() {
    for (Iterator<KafkaStreamReader> iterator = readers.iterator(); iterator.hasNext(); ) {
      KafkaStreamReader reader = iterator.next();
      if (discovery.getListingTimeMillis() != ReaderStatus.UNKNOWN_TIME
          && !listedNames.contains(reader.getTopic())
          && reader.skipDeletedTopic()) {
        deletedPartitionNames.addAll(reader.getPositions().keySet());
        openedNames.remove(reader.getTopic());
        iterator.remove();
        reader.close();
      }
    }
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    openNewTopics();
    closeDeletedTopics();
    for (int count = readers.size(); count > 0; count--) {
      readers.addLast(readers.removeFirst());
      int recordCount = readers.getLast().pollRecords(Duration.ZERO, output);
      if (recordCount > 0) {
        return recordCount;
      }
    }
    LockSupport.parkNanos(Math.min(timeout.toNanos(), IDLE_POLL_INTERVAL.toNanos()));
    return 0;
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return readers.getLast().getPartitionName(rowIndex);
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return readers.getLast().getArrivalTimeMillis(rowIndex);
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return readers.getLast().locateRow(rowIndex);
  }

  @Override
  public Map<String, ByteString> getPositions() {
    Map<String, ByteString> positions = new HashMap<>();
    deletedPartitionNames.forEach(name -> positions.put(name, ByteString.EMPTY));
    readers.forEach(reader -> positions.putAll(reader.getPositions()));
    return positions;
  }

  @Override
  public ReaderStatus pollStatus() {
    openNewTopics();
    List<ReaderStatus> statuses = readers.stream().map(StreamReader::pollStatus).toList();
    Map<String, ReaderStatus.PartitionState> partitions = new HashMap<>();
    deletedPartitionNames.forEach(
        name -> partitions.put(name, ReaderStatus.PartitionState.DELETED));
    statuses.forEach(status -> partitions.putAll(status.partitions()));
    // An unknown topic may have records from any time after the listing.
    long listingMillis = discovery.getListingTimeMillis();
    boolean isBacklogKnown =
        listingMillis != ReaderStatus.UNKNOWN_TIME
            && statuses.stream().allMatch(status -> status.backlogRecordCount().isPresent());
    return new ReaderStatus(
        partitions,
        statuses.stream().mapToInt(ReaderStatus::tablePartitionCount).sum(),
        statuses.stream()
            .mapToLong(ReaderStatus::discoveryTimeMillis)
            .reduce(listingMillis, Math::min),
        statuses.stream()
            .mapToLong(ReaderStatus::completeTimeMillis)
            .reduce(listingMillis, Math::min),
        statuses.stream()
            .mapToLong(ReaderStatus::observationTimeMillis)
            .reduce(listingMillis, Math::min),
        isBacklogKnown
            ? OptionalLong.of(
                statuses.stream()
                    .mapToLong(status -> status.backlogRecordCount().orElseThrow())
                    .sum())
            : OptionalLong.empty(),
        statuses.stream().allMatch(ReaderStatus::isReachable),
        statuses.stream().flatMap(status -> status.waitCause().stream()).sorted().findFirst());
  }

  @Override
  public boolean hasReadInitialRecords() {
    openNewTopics();
    return discovery.getListingTimeMillis() != ReaderStatus.UNKNOWN_TIME
        && readers.stream().allMatch(StreamReader::hasReadInitialRecords);
  }

  @Override
  public long getReadThroughTimeMillis() {
    return readers.stream()
        .mapToLong(StreamReader::getReadThroughTimeMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  @Override
  public void requestPartitionDiscovery() {
    discovery.requestListing();
    readers.forEach(StreamReader::requestPartitionDiscovery);
  }

  @Override
  public void close() {
    try (discovery) {
      readers.forEach(StreamReader::close);
    }
  }
}
