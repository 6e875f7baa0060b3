package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.TableRead;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that a row which a sink rejects ends up exactly once in the dead-letter table or, after a
 * repair, in the sink.
 */
final class RejectionChecker {
  /** The sinks of {@link StreamJob#REJECTIONS}, each of which adds its own dead letters. */
  static final int SINK_COUNT = 2;

  private final History history;
  private final SampledEvents events;
  private final ReadViolations violations = new ReadViolations();

  RejectionChecker(History history) {
    this.history = history;
    events = new SampledEvents(history);
  }

  List<Violation> findViolations() {
    checkReads(Content.SAMPLED_EVENTS, read -> checkRows(read, read.rows().stream(), _ -> true));
    checkReads(
        Content.ACCEPTED_EVENTS,
        read -> checkRows(read, read.rows().stream(), id -> !SampledEvents.isRejected(id)));
    checkReads(Content.REJECTED_EVENTS, this::checkDeadLetters);
    return violations.listViolations();
  }

  private void checkReads(Content content, Consumer<TableRead> check) {
    List<TableRead> reads = HistoryChecker.listReads(history, content);
    reads.forEach(check);
    HistoryChecker.forEachOrderedPair(reads, violations::checkNoLostRows);
  }

  private void checkDeadLetters(TableRead read) {
    LongStream.range(0, SINK_COUNT)
        .forEach(
            sinkIndex ->
                checkRows(
                    read,
                    read.rows().stream().filter(row -> row.getFirst() == sinkIndex),
                    SampledEvents::isRejected));
  }

  private void checkRows(TableRead read, Stream<List<Long>> rows, LongPredicate filter) {
    events.checkPrefixes(read, rows.map(List::getLast).toList(), filter, violations);
  }
}
