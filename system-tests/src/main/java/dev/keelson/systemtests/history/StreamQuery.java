package dev.keelson.systemtests.history;

import com.google.common.collect.Streams;
import dev.keelson.systemtests.history.ReferenceOperators.Match;
import dev.keelson.systemtests.history.ReferenceOperators.Window;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A query over {@link TimedEvent}s, with its result computed without Keelson. It reads the tables
 * {@code left_events} and {@code right_events}, or their union {@code all_events}. A row has four
 * numbers, of which the first is an event time in seconds.
 */
enum StreamQuery {
  /** Reveals the length of each partition's prefix, so it must be the first. */
  EVENTS("SELECT UNIX_SECONDS(t), p, id, k FROM all_events"),
  INNER_JOIN(
      "SELECT UNIX_SECONDS(l.t), l.p, l.id, r.id FROM left_events l JOIN right_events r ON l.k = r.k"),
  FULL_JOIN(
      """
      SELECT UNIX_SECONDS(COALESCE(l.t, r.t)), COALESCE(l.p, r.p), COALESCE(l.id, 0), COALESCE(r.id, 0)
      FROM left_events l FULL JOIN right_events r ON l.k = r.k"""),
  ANTI_JOIN(
      """
      SELECT UNIX_SECONDS(t), p, id, k FROM left_events l
      WHERE NOT EXISTS (SELECT 1 FROM right_events r WHERE l.k = r.k)"""),
  INTERVAL_JOIN(
      """
      SELECT UNIX_SECONDS(l.t), l.p, l.id, COALESCE(r.id, 0) FROM left_events l LEFT JOIN right_events r
      ON l.k = r.k AND r.t BETWEEN l.t - INTERVAL '6' SECOND AND l.t + INTERVAL '6' SECOND
      WHERE MOD(l.k, 32) = 0"""),
  TUMBLE(createWindowQuery("TUMBLE(TABLE all_events, DESCRIPTOR(t), INTERVAL '2' MINUTE)")),
  HOP(
      createWindowQuery(
          "HOP(TABLE all_events, DESCRIPTOR(t), INTERVAL '2' MINUTE, INTERVAL '4' MINUTE)")),
  SESSION(
      createWindowQuery(
          "SESSION(TABLE left_events PARTITION BY p, DESCRIPTOR(t), INTERVAL '11' SECOND)")),
  /** Its second column changes with every event, so the sinks get deletions. */
  TOP_N(
      """
      SELECT UNIX_SECONDS(t), id, row_index, k FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY p ORDER BY t DESC, id DESC) AS row_index FROM all_events)
      WHERE row_index <= 2"""),
  LAG(
      """
      SELECT UNIX_SECONDS(t), LAG(p, 1, -1) OVER (PARTITION BY k ORDER BY t, id), id, k FROM all_events""");

  private final String sql;

  StreamQuery(String sql) {
    this.sql = sql;
  }

  String getSql() {
    return sql;
  }

  /** Returns the name of the table that gets the query's final rows. */
  String getFinalTableName() {
    return "final_" + name().toLowerCase(Locale.ROOT);
  }

  Stream<List<Long>> computeRows(List<TimedEvent> events) {
    return switch (this) {
      case EVENTS -> events.stream().map(event -> createRow(event, event.key()));
      case INNER_JOIN ->
          ReferenceOperators.matchEvents(events, Long.MAX_VALUE)
              .filter(match -> !match.partners().isEmpty())
              .flatMap(StreamQuery::joinLeftEvent);
      case FULL_JOIN ->
          ReferenceOperators.matchEvents(events, Long.MAX_VALUE)
              .flatMap(match -> Stream.concat(joinLeftEvent(match), preserveRightEvent(match)));
      case ANTI_JOIN ->
          ReferenceOperators.matchEvents(events, Long.MAX_VALUE)
              .filter(match -> match.event().isLeft() && match.partners().isEmpty())
              .map(match -> createRow(match.event(), match.event().key()));
      case INTERVAL_JOIN ->
          ReferenceOperators.matchEvents(
                  events.stream().filter(event -> event.key() % 32 == 0).toList(), 6)
              .flatMap(StreamQuery::joinLeftEvent);
      case TUMBLE -> createRows(ReferenceOperators.computeHoppingWindows(events, 120, 120));
      case HOP -> createRows(ReferenceOperators.computeHoppingWindows(events, 120, 240));
      case SESSION ->
          createRows(
              ReferenceOperators.computeSessions(
                  events.stream().filter(TimedEvent::isLeft).toList(), 11));
      case TOP_N ->
          ReferenceOperators.sortGroups(events, TimedEvent::partition).stream()
              .flatMap(group -> rankEvents(group.reversed().stream().limit(2).toList()));
      case LAG ->
          ReferenceOperators.sortGroups(events, TimedEvent::key).stream()
              .flatMap(StreamQuery::addPreviousPartitions);
    };
  }

  private static String createWindowQuery(String windowFunction) {
    return "SELECT UNIX_SECONDS(window_end), p, COUNT(*), SUM(id) FROM TABLE(%s) GROUP BY p, window_start, window_end"
        .formatted(windowFunction);
  }

  private static Stream<List<Long>> joinLeftEvent(Match match) {
    if (!match.event().isLeft()) {
      return Stream.empty();
    }
    return match.partners().isEmpty()
        ? Stream.of(createRow(match.event(), 0))
        : match.partners().stream().map(partner -> createRow(match.event(), partner.id()));
  }

  private static Stream<List<Long>> preserveRightEvent(Match match) {
    TimedEvent event = match.event();
    return !event.isLeft() && match.partners().isEmpty()
        ? Stream.of(List.of(event.seconds(), (long) event.partition(), 0L, event.id()))
        : Stream.empty();
  }

  private static Stream<List<Long>> rankEvents(List<TimedEvent> events) {
    return Streams.mapWithIndex(
        events.stream(),
        (event, index) -> List.of(event.seconds(), event.id(), index + 1, event.key()));
  }

  private static Stream<List<Long>> addPreviousPartitions(List<TimedEvent> events) {
    return Streams.mapWithIndex(
        events.stream(),
        (event, index) -> {
          long previousPartition = index == 0 ? -1 : events.get((int) index - 1).partition();
          return List.of(event.seconds(), previousPartition, event.id(), event.key());
        });
  }

  private static List<Long> createRow(TimedEvent event, long value) {
    return List.of(event.seconds(), (long) event.partition(), event.id(), value);
  }

  private static Stream<List<Long>> createRows(Stream<Window> windows) {
    return windows.map(
        window ->
            List.of(window.endSeconds(), window.partition(), window.eventCount(), window.idSum()));
  }
}
