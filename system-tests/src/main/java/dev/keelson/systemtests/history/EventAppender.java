package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.Append;
import dev.keelson.systemtests.nemesis.Retries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/** Appends the stream jobs' input. */
final class EventAppender implements AutoCloseable {
  /** Enough for the commit of a backlog to stage its rows in files instead of the checkpoint. */
  private static final int EVENTS_PER_PARTITION = 75;

  private final History history;
  private final Workload workload;
  private final KafkaProducer<String, String> producer;
  private volatile long eventCount;

  EventAppender(History history, Workload workload) {
    this.history = history;
    this.workload = workload;
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                workload.getServices().bootstrapServers(),
                "max.in.flight.requests.per.connection",
                1,
                "delivery.timeout.ms",
                (int) Retries.TIMEOUT.toMillis()),
            new StringSerializer(),
            new StringSerializer());
  }

  /** Returns the number of events in each partition. */
  long getEventCount() {
    return eventCount;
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
            producer.send(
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
    while (TimedEvent.countEvents(eventCount) % TimedEvent.CYCLE_EVENT_COUNT != 0) {
      appendEvents();
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
