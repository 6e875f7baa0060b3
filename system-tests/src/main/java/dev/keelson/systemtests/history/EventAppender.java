package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.history.Event.InputTransaction;
import dev.keelson.systemtests.nemesis.Retries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Appends the stream jobs' input. At times, one partition's events stay in an open transaction
 * while the others advance.
 */
final class EventAppender implements AutoCloseable {
  /** Enough for the commit of a backlog to stage its rows in files instead of the checkpoint. */
  private static final int EVENTS_PER_PARTITION = 75;

  /** The stream jobs' idle timeout. Every transaction is open for longer. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private static final int NO_PARTITION = -1;

  private final History history;
  private final Workload workload;
  private final KafkaProducer<String, String> producer;
  private final KafkaProducer<String, String> transactionalProducer;
  private volatile long eventCount;
  private int transactionPartition = NO_PARTITION;
  private long transactionStartMicros;
  private long nextTransitionMicros;

  EventAppender(History history, Workload workload) {
    this.history = history;
    this.workload = workload;
    producer = createProducer(Map.of());
    transactionalProducer =
        createProducer(
            Map.of(
                "transactional.id",
                workload.getInputTopic() + "-appender",
                "transaction.timeout.ms",
                (int) Retries.TIMEOUT.toMillis()));
    transactionalProducer.initTransactions();
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> extraProperties) {
    Map<String, Object> properties = new HashMap<>(extraProperties);
    properties.putAll(
        Map.of(
            "max.block.ms",
            Retries.TIMEOUT.toMillis(),
            "bootstrap.servers",
            workload.getServices().bootstrapServers(),
            "max.in.flight.requests.per.connection",
            1,
            "delivery.timeout.ms",
            (int) Retries.TIMEOUT.toMillis()));
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Returns the number of events in each partition. */
  long getEventCount() {
    return eventCount;
  }

  /** Begins or commits a transaction if that is due. Between two, the watermark catches up. */
  void advanceTransaction(Random random) {
    long nowMicros = history.getTimeMicros();
    if (nowMicros < nextTransitionMicros) {
      return;
    }
    nextTransitionMicros =
        nowMicros + TimeUnit.MICROSECONDS.convert(IDLE_TIMEOUT) * random.nextInt(2, 6);
    if (transactionPartition == NO_PARTITION) {
      transactionalProducer.beginTransaction();
      transactionPartition = random.nextInt(StreamModel.PARTITION_COUNT);
      transactionStartMicros = nowMicros;
    } else {
      commitTransaction();
    }
  }

  private void commitTransaction() {
    transactionalProducer.commitTransaction();
    history.addEvent(
        new InputTransaction(
            transactionStartMicros, history.getTimeMicros(), transactionPartition));
    transactionPartition = NO_PARTITION;
  }

  void appendEvents() throws ExecutionException, InterruptedException {
    long nextEventCount = eventCount + EVENTS_PER_PARTITION;
    history.addEvent(new Append(history.getTimeMicros(), nextEventCount));
    List<Future<RecordMetadata>> acknowledgements = new ArrayList<>();
    for (int partition = 0; partition < StreamModel.PARTITION_COUNT; partition++) {
      for (long index = eventCount; index < nextEventCount; index++) {
        for (String record : StreamModel.createRecords(partition, index)) {
          acknowledgements.add(
              producer.send(
                  new ProducerRecord<>(workload.getInputTopic(), partition, null, record)));
        }
      }
      for (long index = TimedEvent.countEvents(eventCount);
          index < TimedEvent.countEvents(nextEventCount);
          index++) {
        TimedEvent event = TimedEvent.create(partition, index);
        acknowledgements.add(
            (partition == transactionPartition ? transactionalProducer : producer)
                .send(
                    new ProducerRecord<>(
                        workload.getTopic(event),
                        partition % TimedEvent.PARTITIONS_PER_TABLE,
                        null,
                        event.formatJson())));
      }
    }
    for (Future<RecordMetadata> acknowledgement : acknowledgements) {
      acknowledgement.get();
    }
    eventCount = nextEventCount;
  }

  /** Appends until the watermark can pass the last delayed {@link TimedEvent}. */
  void finishCycle() throws ExecutionException, InterruptedException {
    if (transactionPartition != NO_PARTITION) {
      commitTransaction();
    }
    while (TimedEvent.countEvents(eventCount) % TimedEvent.CYCLE_EVENT_COUNT != 0) {
      appendEvents();
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    transactionalProducer.close(Duration.ZERO);
  }
}
