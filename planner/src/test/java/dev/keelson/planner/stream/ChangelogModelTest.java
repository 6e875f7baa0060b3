package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.RowHasher;
import dev.keelson.planner.stream.ChangelogJob.Change;
import dev.keelson.planner.stream.ChangelogJob.Event;
import dev.keelson.spi.Changelog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares stream and batch jobs on random changelogs with a model of the table that made them. The
 * system property {@code changelog.seeds} sets the count of runs.
 */
final class ChangelogModelTest {
  private static final String JOIN_COLUMNS = "id BIGINT, cents BIGINT, note VARCHAR";
  private static final String JOIN_QUERY =
      "SELECT id, cents, note FROM events e %s JOIN tariffs FOR SYSTEM_TIME AS OF e.t AS r ON e.depot = r.depot";
  private static final String DEAD_LETTERS =
      "SET 'stream.dead-letter-table' = 'rejected'; CREATE TABLE rejected WITH ('connector' = 'delta', 'path' = 'rejected');";

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("changelog.seeds", 4));
  }

  /** A table whose changes are emitted in order, and with positions also repeated. */
  private static final class Database {
    final Random random;
    final boolean hasPositions;
    final int keyCount;
    final List<Change> emittedChanges = new ArrayList<>();

    /** The changes with all their values. */
    final List<Change> history = new ArrayList<>();

    final Map<Integer, Change> rowsByDepot = new HashMap<>();
    long second;

    Database(Random random, boolean hasPositions) {
      this.random = random;
      this.hasPositions = hasPositions;
      keyCount = 2 + random.nextInt(40);
    }

    int chooseDepot() {
      return random.nextInt(1 + random.nextInt(keyCount));
    }

    List<Change> makeChanges(int count) {
      int startIndex =
          hasPositions && random.nextInt(3) == 0
              ? random.nextInt(emittedChanges.size() + 1)
              : emittedChanges.size();
      for (int index = 0; index < count; index++) {
        makeChange(chooseDepot());
      }
      return emittedChanges.subList(startIndex, emittedChanges.size());
    }

    private void makeChange(int depot) {
      second += random.nextInt(2);
      Long position = hasPositions ? Long.valueOf(history.size()) : null;
      Long validFrom =
          second
              - random.nextInt(ChangelogJob.DELAY_SECONDS + 1)
              + (random.nextInt(10) == 0 ? 30 : 0);
      String partition = "p" + depot % 3;
      if (random.nextInt(5) == 0) {
        history.add(
            new Change(
                Changelog.DELETION,
                depot,
                null,
                null,
                random.nextBoolean() ? null : validFrom,
                partition,
                position,
                second));
        emittedChanges.add(history.getLast());
        rowsByDepot.remove(depot);
        return;
      }
      Long cents = random.nextInt(10) == 0 ? null : Long.valueOf(random.nextInt(50));
      boolean keepsNote = rowsByDepot.containsKey(depot) && random.nextInt(3) == 0;
      String note =
          keepsNote
              ? rowsByDepot.get(depot).note()
              : Arrays.asList(null, "", "a", "b".repeat(200)).get(random.nextInt(4));
      int kind = !keepsNote && random.nextInt(8) == 0 ? Changelog.SNAPSHOT_ROW : Changelog.UPSERT;
      history.add(new Change(kind, depot, cents, note, validFrom, partition, position, second));
      emittedChanges.add(
          new Change(
              kind,
              depot,
              cents,
              keepsNote ? ChangelogJob.UNCHANGED : note,
              validFrom,
              partition,
              position,
              second));
      rowsByDepot.put(depot, history.getLast());
    }

    Optional<Change> findVersion(Event event) {
      NavigableMap<Long, Change> versions = new TreeMap<>();
      for (Change change : history) {
        if (event.depot() != null && change.depot() == event.depot()) {
          long time = Objects.requireNonNullElse(change.validFrom(), change.changeSecond());
          versions
              .tailMap(time)
              .values()
              .removeIf(
                  later ->
                      change.kind() == Changelog.DELETION || later.kind() == Changelog.DELETION);
          versions.put(time, change);
        }
      }
      return Optional.ofNullable(versions.floorEntry(event.second()))
          .map(Map.Entry::getValue)
          .filter(change -> change.kind() != Changelog.DELETION);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aggregatesCurrentRowsAtEveryCheckpoint(int seed) {
    Random random = new Random(RowHasher.combine(1, seed));
    Database database = new Database(random, seed % 2 == 0);
    try (ChangelogJob job =
        new ChangelogJob(
            directory,
            random,
            "",
            "note VARCHAR PRIMARY KEY, n BIGINT, total BIGINT, top INT",
            "SELECT COALESCE(note, 'none'), COUNT(*), SUM(doubled), MAX(depot) FROM tariffs WHERE cents > 10 GROUP BY 1")) {
      for (int round = 0; round < 8; round++) {
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
          job.addChanges(database.makeChanges(1 + random.nextInt(60)));
        }
        job.getRunner().takeCheckpoint();
        Multiset<List<Object>> expectedRows = HashMultiset.create();
        database.rowsByDepot.values().stream()
            .filter(row -> row.cents() != null && row.cents() > 10)
            .collect(Collectors.groupingBy(row -> Objects.requireNonNullElse(row.note(), "none")))
            .forEach(
                (note, rows) ->
                    expectedRows.add(
                        List.of(
                            note,
                            (long) rows.size(),
                            2 * rows.stream().mapToLong(Change::cents).sum(),
                            rows.stream().mapToInt(Change::depot).max().orElseThrow())));
        assertThat(job.getStreamRows()).isEqualTo(expectedRows);
        if (round % 4 == 3) {
          assertThat(job.runBatchJob()).isEqualTo(expectedRows);
        }
        if (random.nextBoolean()) {
          job.getRunner().restart(job.getRunner().getPlan());
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void joinsEachEventOnceWithVersionOfItsTime(int seed) {
    Random random = new Random(RowHasher.combine(2, seed));
    Database database = new Database(random, seed % 2 == 0);
    boolean isLeft = seed % 4 < 2;
    List<Event> events = new ArrayList<>();
    try (ChangelogJob job =
        new ChangelogJob(
            directory,
            random,
            "",
            JOIN_COLUMNS,
            JOIN_QUERY.formatted(isLeft ? "LEFT" : "")
                + " AND r.cents <> e.id % 50 WHERE id % 7 > 0")) {
      long eventSecond = 0;
      for (int round = 0; round < 12; round++) {
        if (random.nextInt(4) > 0) {
          int startIndex = events.size();
          for (int count = 1 + random.nextInt(200); count > 0; count--) {
            eventSecond += random.nextInt(7) / 6;
            events.add(
                new Event(
                    events.size(),
                    random.nextInt(20) == 0 ? null : Long.valueOf(database.chooseDepot()),
                    eventSecond - random.nextInt(ChangelogJob.DELAY_SECONDS + 1)));
          }
          job.addEvents(events.subList(startIndex, events.size()));
        }
        if (random.nextInt(4) > 0) {
          job.addChanges(database.makeChanges(1 + random.nextInt(60)));
        }
        job.takeCheckpoint(
            eventSecond - ChangelogJob.DELAY_SECONDS, database.second - ChangelogJob.DELAY_SECONDS);
        if (random.nextInt(3) == 0) {
          job.getRunner().restart(job.getRunner().getPlan());
        }
      }
      job.takeCheckpoint(eventSecond - ChangelogJob.DELAY_SECONDS, eventSecond + 1);
      job.getRunner().takeCheckpoint();

      Multiset<List<Object>> expectedRows = HashMultiset.create();
      for (Event event : events) {
        Optional<Change> version =
            database
                .findVersion(event)
                .filter(row -> row.cents() != null && row.cents() != event.id() % 50);
        if (event.id() % 7 > 0 && (isLeft || version.isPresent())) {
          expectedRows.add(
              Arrays.asList(
                  event.id(),
                  version.map(Change::cents).orElse(null),
                  version.map(Change::note).orElse(null)));
        }
      }
      assertThat(expectedRows).anyMatch(row -> row.get(1) != null);
      assertThat(job.getStreamRows()).isEqualTo(expectedRows);
      assertThat(job.runBatchJob()).isEqualTo(expectedRows);
    }
  }

  private static Change createVersion(long cents, long validFrom) {
    return new Change(Changelog.UPSERT, 1, cents, null, validFrom, "p0", null, 0);
  }

  @Test
  void failsAtVersionThatCouldChangeJoinedEventUntilAccepted() {
    try (ChangelogJob job =
        new ChangelogJob(
            directory, new Random(1), DEAD_LETTERS, JOIN_COLUMNS, JOIN_QUERY.formatted(""))) {
      job.addChanges(List.of(createVersion(10, 0)));
      job.addEvents(List.of(new Event(1, 1L, 50)));
      job.takeCheckpoint(45, 100);
      job.takeCheckpoint(45, 100);
      job.getRunner().restart(job.getRunner().getPlan());

      job.addChanges(List.of(createVersion(10, 20), createVersion(20, 51)));
      job.takeCheckpoint(45, 100);

      Runnable addLateVersion =
          () -> {
            job.addChanges(List.of(createVersion(99, 48)));
            job.takeCheckpoint(45, 100);
          };
      String option = "stream.resume.accept-late-versions-until";
      assertThatThrownBy(addLateVersion::run)
          .hasMessageContainingAll(
              "key (1) of table tariffs",
              "from 2021-01-04 00:00:48 to 2021-01-04 00:00:50",
              option + "=2021-01-04 00:01:40");
      job.resumeJob(Map.of(option, "2021-01-04 00:00:47.999"));
      assertThatThrownBy(addLateVersion::run).hasMessageContaining("is late");

      job.resumeJob(Map.of(option, "2021-01-04 00:01:40"));
      addLateVersion.run();
      job.addEvents(List.of(new Event(2, 1L, 50), new Event(3, 1L, 51)));
      job.takeCheckpoint(45, 100);

      assertThat(job.getStreamRows())
          .map(row -> row.subList(0, 2))
          .containsExactlyInAnyOrder(List.of(1L, 10L), List.of(2L, 99L), List.of(3L, 20L));
      assertThat(job.getRunner().getCommittedRows(1)).isEmpty();
    }
  }

  @Test
  void failsAtVersionTombstoneWithoutDeletionDespiteDeadLetterTable() {
    try (ChangelogJob job =
        new ChangelogJob(
            directory, new Random(1), DEAD_LETTERS, JOIN_COLUMNS, JOIN_QUERY.formatted(""))) {
      job.addChanges(List.of(createVersion(10, 0)));

      assertThatThrownBy(
              () -> {
                job.addChanges(
                    List.of(new Change(Changelog.DELETION, 1, null, null, null, "p0", -1L, 0)));
                job.getRunner().takeCheckpoint();
              })
          .hasMessageContaining("compaction has removed the deletion");
    }
  }

  @Test
  void keepsStateOfTemporalJoinBounded() {
    try (ChangelogJob job =
        new ChangelogJob(directory, new Random(1), "", JOIN_COLUMNS, JOIN_QUERY.formatted(""))) {
      List<Long> stateSizes = new ArrayList<>();
      for (long start = 0; start < 40_000; start += 1000) {
        job.addChanges(
            LongStream.range(start, start + 1000)
                .mapToObj(second -> createVersion(second, second))
                .toList());
        job.addEvents(
            LongStream.range(start, start + 1000)
                .mapToObj(second -> new Event(second, 1L, second))
                .toList());
        job.takeCheckpoint(start + 1000, start + 1000);
        stateSizes.add(job.getRunner().getStateBytes());
      }

      assertThat(job.getStreamRows())
          .hasSize(39_000)
          .allMatch(row -> row.get(0).equals(row.get(1)));
      assertThat(Collections.min(stateSizes.subList(30, 40))).isLessThan(2 * stateSizes.get(2));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2 p0 5 9 1; 0 p0 3 10 2; 2 p0 5 9 1; 0 p0 3 10 2 | 2
      0 p0 1 1 1; 1 p0 2 2 -; 0 p0 1 1 1               |
      0 p0 1 1 1; 2 p0 - 2 2; 0 p0 1 1 1               | 2
      0 p0 7 2 1; 0 p1 3 1 2                           | 1
      0 p0 1 1 1; 1 p0 -1 0 -                          |
      0 p0 3 3 1; 1 p0 2 2 -; 1 p0 -1 0 -              | 1
      0 p0 3 3 1; 1 p0 -1 0 -; 0 p0 3 3 1              | 1
      0 p0 3 3 1; 1 p1 2 2 -; 1 p1 -1 0 -              | 1
      1 p0 -1 0 -; 0 p0 3 3 1                          | 1
      1 p1 2 2 -; 0 p0 3 3 1; 1 p1 -1 0 -              | 1
      1 p0 -1 0 -; 0 p0 5 5 2; 0 p1 3 3 1              | 2
      0 p0 3 3 1; 1 p0 2 2 -; 1 p0 -1 0 -; 1 p0 -1 0 - | 1
      1 p0 2 2 -; 1 p0 -1 0 -; 0 p0 3 3 1; 1 p0 -1 0 - | 1
      1 p0 2 2 -; 1 p1 4 4 -; 0 p2 5 5 1; 1 p0 -1 0 -; 1 p1 -1 0 - | 1
      0 p0 1 1 1; 1 p0 2 2 -; gap p0; 1 p0 -1 0 -; 0 p0 1 1 1 |
      1 p0 2 2 -; gap p0; 1 p0 -1 0 -; 0 p0 3 3 1      | 1
      0 p0 5 5 2; 2 p0 - 6 2; 0 p1 3 3 1               | 2
      2 p0 - 1 1; 0 p0 3 3 2; 0 p1 5 5 3               | 3
      """)
  void ordersChangesOfOneKey(String changes, Long expectedCents) {
    try (ChangelogJob job = createCurrentRowsJob()) {
      addChangesWithCheckpoints(job, changes);

      assertThat(job.getStreamRows())
          .map(List::getLast)
          .containsExactlyElementsOf(Stream.ofNullable(expectedCents).toList());
      assertThat(job.getRunner().getCommittedRows(1)).isEmpty();
      assertThat(job.runBatchJob()).isEqualTo(job.getStreamRows());
    }
  }

  /** In each case, the unknown order of two partitions decides the key's row. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      false | 0 p0 3 3 1; 1 p1 -1 0 -
      false | 1 p1 -1 0 -; 0 p0 3 3 1
      false | 1 p1 -1 0 -; 2 p0 - 3 1
      false | 0 p0 3 3 2; 1 p0 -1 0 -; 0 p1 1 1 1
      false | 1 p1 2 2 -; 1 p1 -1 0 -; 0 p0 3 3 1; 1 p1 -1 0 -
      false | 1 p1 2 2 -; 1 p1 -1 0 -; 1 p1 -1 0 -; 0 p0 3 3 1
      false | 1 p0 2 2 -; 0 p1 3 3 1; 1 p2 -1 0 -
      false | 1 p0 2 2 -; 1 p1 -1 0 -; 0 p0 3 3 1
      false | 0 p0 3 3 1; 1 p0 2 2 -; 1 p1 -1 0 -
      false | 0 p0 - 1 1; 0 p1 - 2 2
      false | 0 p0 - 1 1; 1 p1 - 2 -
      false | 1 p0 - 2 -; 0 p1 - 1 1
      false | 0 p0 - 2 2; 1 p0 - 3 -; 0 p1 - 1 1
      false | gap p0; 2 p0 - 6 2; 0 p1 3 3 1
      false | gap p0; 2 p0 - 6 2; 1 p1 3 3 -
      false | gap p0; 2 p0 - 6 2; 2 p1 3 3 1
      false | 0 p0 3 3 1; gap p1; 2 p1 - 6 2
      false | 0 p0 3 3 1; 1 p1 2 2 -; gap p1; 1 p1 -1 0 -
      false | 1 p0 2 2 -; gap p0; 1 p0 -1 0 -; 0 p1 3 3 1
      true  | gap p0; 2 p0 - 6 2; 0 p1 3 3 1
      true  | 0 p0 3 3 1; 1 p1 -1 0 -
      true  | 1 p0 -1 0 -; 0 p1 3 3 1
      """)
  void failsAtUnorderedChangeDespiteDeadLetterTable(boolean isTemporalJoin, String changes) {
    try (ChangelogJob job =
        isTemporalJoin
            ? new ChangelogJob(
                directory, new Random(1), DEAD_LETTERS, JOIN_COLUMNS, JOIN_QUERY.formatted(""))
            : createCurrentRowsJob()) {
      if (isTemporalJoin) {
        job.addEvents(List.of(new Event(1, 1L, 50)));
      }
      String expectedMessage = "a record in another partition";

      assertThatThrownBy(() -> addChangesWithCheckpoints(job, changes))
          .hasMessageContaining(expectedMessage);
      assertThatThrownBy(job::runBatchJob).hasMessageContaining(expectedMessage);
    }
  }

  /** Compaction has removed a repeated tombstone, a repeated insertion and a new deletion. */
  @Test
  void failsAtTombstoneAfterOutdatedDeletionAndOffsetGap() {
    try (ChangelogJob job = createCurrentRowsJob()) {
      String changes = "0 p0 3 3 1; 1 p0 2 2 -; gap p0; gap p0; gap p0; 1 p0 -1 0 -";
      String expectedMessage = "at offset 5: this tombstone follows an outdated deletion";

      assertThatThrownBy(() -> addChangesWithCheckpoints(job, changes))
          .hasMessageContaining(expectedMessage);
      assertThatThrownBy(job::runBatchJob).hasMessageContaining(expectedMessage);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0 p0 7 1 1; 0 p0 3 2 2                                   | log has been reset
      0 p0 3 3 1; gap p0; 1 p0 -1 0 -                          | compaction has removed the deletion
      1 p0 2 2 -; 1 p0 -1 0 -; 0 p0 3 3 1; gap p0; 1 p0 -1 0 - | compaction has removed the deletion
      """)
  void failsAtChangeOfUnknownAgeDespiteDeadLetterTable(String changes, String expectedMessage) {
    try (ChangelogJob job = createCurrentRowsJob()) {
      assertThatThrownBy(() -> addChangesWithCheckpoints(job, changes))
          .hasMessageContaining(expectedMessage);
      assertThatThrownBy(job::runBatchJob).hasMessageContaining(expectedMessage);
    }
  }

  @Test
  void skipsTombstoneOfOutdatedDeletionAfterRecordOfOtherKey() {
    try (ChangelogJob job = createCurrentRowsJob()) {
      addChangesWithCheckpoints(job, "0 p0 3 3 1; 1 p0 2 2 -");
      job.addChanges(List.of(new Change(Changelog.UPSERT, 2, 5L, null, 0L, "p0", 4L, 4)));
      addChangesWithCheckpoints(job, "1 p0 -1 0 -");

      assertThat(job.getStreamRows()).containsExactlyInAnyOrder(List.of(1, 1L), List.of(2, 5L));
    }
  }

  @Test
  void failsAtOlderChangeOfOtherPartitionAfterValueWasTakenFromRow() {
    try (ChangelogJob job =
        new ChangelogJob(
            directory,
            new Random(1),
            DEAD_LETTERS,
            "depot INT PRIMARY KEY, cents BIGINT, note VARCHAR",
            "SELECT depot, cents, note FROM tariffs")) {
      job.addChanges(
          List.of(
              new Change(Changelog.UPSERT, 1, 1L, "old", 0L, "p0", 1L, 1),
              new Change(Changelog.UPSERT, 1, 3L, ChangelogJob.UNCHANGED, 0L, "p1", 3L, 3)));
      job.getRunner().setHasUnreadInput(true);
      job.getRunner().takeCheckpoint();
      assertThat(job.getStreamRows()).containsExactly(List.of(1, 3L, "old"));
      job.getRunner().restart(job.getRunner().getPlan());

      assertThatThrownBy(
              () -> {
                job.addChanges(
                    List.of(new Change(Changelog.UPSERT, 1, 2L, "new", 0L, "p0", 2L, 2)));
                job.getRunner().takeCheckpoint();
              })
          .hasMessageContaining("has taken it from an older row");
    }
  }

  /** The row of depot 1 is deleted at second 20, and may be inserted again from second 19. */
  @ParameterizedTest
  @CsvSource({"valid_from, true, 20", "defaulted_time, true, 20", "defaulted_time, false,"})
  void joinsVersionAfterDeletion(String versionTime, boolean isReinserted, Long expectedCents) {
    try (ChangelogJob job =
        new ChangelogJob(
            directory,
            new Random(1),
            "",
            JOIN_COLUMNS,
            JOIN_QUERY.formatted("LEFT"),
            versionTime)) {
      job.addChanges(
          List.of(
              createVersion(10, 0),
              new Change(Changelog.DELETION, 1, null, null, null, "p0", null, 20)));
      if (isReinserted) {
        job.addChanges(List.of(createVersion(20, 19)));
      }
      job.addEvents(List.of(new Event(1, 1L, 10), new Event(2, 1L, 50)));
      job.takeCheckpoint(45, 100);
      job.takeCheckpoint(45, 100);

      assertThat(job.getStreamRows())
          .containsExactlyInAnyOrder(
              Arrays.asList(1L, 10L, null), Arrays.asList(2L, expectedCents, null));
      assertThat(job.runBatchJob()).isEqualTo(job.getStreamRows());
    }
  }

  /** The versions have 4 MB, and arrive out of order and with deletions. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void storesManyVersionsOfOneKeyInPages(int seed) {
    Random random = new Random(seed);
    Database database = new Database(random, false);
    for (int index = 0; index < 8000; index++) {
      boolean isDeletion = random.nextInt(100) == 0;
      boolean isEarly = random.nextInt(isDeletion ? 20 : 1000) == 0;
      long second = index - random.nextInt(isEarly ? (isDeletion ? 500 : 5000) : 3);
      database.history.add(
          isDeletion
              ? new Change(Changelog.DELETION, 1, null, null, second, "p0", null, index)
              : new Change(
                  Changelog.UPSERT, 1, (long) index, "n".repeat(500), second, "p0", null, index));
    }
    List<Event> events =
        IntStream.range(0, 100).mapToObj(id -> new Event(id, 1L, 80L * id)).toList();
    try (ChangelogJob job =
        new ChangelogJob(
            directory,
            createRandomForDefaultSizes(),
            "",
            JOIN_COLUMNS,
            JOIN_QUERY.formatted("LEFT"))) {

      job.getRunner().takeCheckpoint();
      Lists.partition(database.history, 1000).forEach(job::addChanges);
      job.takeCheckpoint(0, 0);
      job.getRunner()
          .editCheckpoint(
              checkpoint ->
                  assertThat(
                          checkpoint.getOperatorsList().stream()
                              .anyMatch(store -> store.getOperatorId().endsWith("/version-pages")))
                      .isTrue());
      job.getRunner().restart(job.getRunner().getPlan());
      job.addEvents(events);
      job.takeCheckpoint(0, 9000);
      job.takeCheckpoint(0, 9000);

      assertThat(job.getStreamRows())
          .containsExactlyInAnyOrderElementsOf(
              Lists.transform(
                  events,
                  event ->
                      database
                          .findVersion(event)
                          .map(row -> Arrays.<Object>asList(event.id(), row.cents(), row.note()))
                          .orElse(Arrays.asList(event.id(), null, null))));

      // A version after the watermark has passed the others deletes their pages.
      job.takeCheckpoint(8990, 9000);
      job.takeCheckpoint(8990, 9000);
      job.addChanges(List.of(createVersion(7, 9001)));
      job.addEvents(List.of(new Event(-1, 1L, 9002)));
      job.takeCheckpoint(8990, 9100);
      job.takeCheckpoint(8990, 9100);
      assertThat(job.getStreamRows()).contains(Arrays.asList(-1L, 7L, null));
    }
  }

  /** This is the expected failure of the known issue L24. */
  @Test
  void keepsStateOfEveryDeletedKey() {
    try (ChangelogJob job = createCurrentRowsJob()) {
      List<Long> stateSizes = new ArrayList<>();
      for (int round = 0; round < 4; round++) {
        List<Change> changes = new ArrayList<>();
        for (int depot = 1000 * round; depot < 1000 * (round + 1); depot++) {
          changes.add(new Change(Changelog.UPSERT, depot, 1L, null, 0L, "p0", null, round));
          changes.add(new Change(Changelog.DELETION, depot, null, null, null, "p0", null, round));
        }
        job.addChanges(changes);
        job.getRunner().takeCheckpoint();
        stateSizes.add(job.getRunner().getStateBytes());
      }

      assertThat(job.getStreamRows()).isEmpty();
      assertThat(stateSizes.getLast()).isGreaterThan(2 * stateSizes.getFirst());
    }
  }

  @Test
  void deletesPagesOfExpiredVersions() {
    Random random = new Random(1);
    try (ChangelogJob job =
        new ChangelogJob(
            directory, createRandomForDefaultSizes(), "", JOIN_COLUMNS, JOIN_QUERY.formatted(""))) {
      job.getRunner().takeCheckpoint();
      List<Long> stateSizes = new ArrayList<>();
      for (long start = 0; start < 3000; start += 100) {
        job.addChanges(
            LongStream.range(start, start + 100)
                .mapToObj(
                    second -> {
                      byte[] note = new byte[6000];
                      random.nextBytes(note);
                      return new Change(
                          Changelog.UPSERT,
                          1,
                          1L,
                          HexFormat.of().formatHex(note),
                          second,
                          "p0",
                          null,
                          second);
                    })
                .toList());
        job.takeCheckpoint(start + 100, start + 100);
        stateSizes.add(job.getRunner().getStateBytes());
      }

      assertThat(Collections.min(stateSizes.subList(15, 30))).isLessThan(3 * stateSizes.get(2));
    }
  }

  /** With tiny stores, each page would be a file. */
  private static Random createRandomForDefaultSizes() {
    return new Random(4096);
  }

  private ChangelogJob createCurrentRowsJob() {
    return new ChangelogJob(
        directory,
        new Random(1),
        DEAD_LETTERS,
        "depot INT PRIMARY KEY, cents BIGINT",
        "SELECT depot, cents FROM tariffs");
  }

  /**
   * Each of {@code changes} is its kind, partition, position, time and cents, or {@code gap} and
   * the partition of a removed record.
   */
  private static void addChangesWithCheckpoints(ChangelogJob job, String changes) {
    for (String change : Splitter.on("; ").split(changes)) {
      List<String> words = Splitter.on(' ').splitToList(change);
      if (words.getFirst().equals("gap")) {
        job.addGap(words.get(1));
        continue;
      }
      long second = Long.parseLong(words.get(3));
      job.addChanges(
          List.of(
              new Change(
                  Integer.parseInt(words.get(0)),
                  1,
                  Longs.tryParse(words.get(4)),
                  null,
                  second,
                  words.get(1),
                  Longs.tryParse(words.get(2)),
                  second)));
      job.getRunner().takeCheckpoint();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      events e JOIN tariffs FOR SYSTEM_TIME AS OF e.t r ON e.id = r.cents                      | each column of the primary key [depot]
      events e RIGHT JOIN tariffs FOR SYSTEM_TIME AS OF e.t r USING (depot)                    | inner or left join
      events e JOIN events FOR SYSTEM_TIME AS OF e.t r USING (depot)                           | expected a changelog
      events e JOIN tariffs FOR SYSTEM_TIME AS OF e.id r USING (depot)                         | has type BIGINT
      events e JOIN tariffs FOR SYSTEM_TIME AS OF DATE '2021-01-01' r USING (depot)            | no WATERMARK
      (SELECT t, COUNT(*) AS depot FROM events GROUP BY t) e JOIN tariffs FOR SYSTEM_TIME AS OF e.t USING (depot) | can be updated
      """)
  void refusesInvalidTemporalJoin(String from, String expectedMessage) {
    assertThatThrownBy(
            () ->
                new ChangelogJob(directory, new Random(1), "", "n INT", "SELECT 1 FROM " + from)
                    .close())
        .hasMessageContaining(expectedMessage);
  }
}
