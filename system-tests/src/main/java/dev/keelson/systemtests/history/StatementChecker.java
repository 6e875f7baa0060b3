package dev.keelson.systemtests.history;

import com.google.common.collect.Lists;
import dev.keelson.systemtests.history.Event.SchemaRead;
import dev.keelson.systemtests.history.Event.SchemaWrite;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that the reads and the sequential writes of each schema are linearizable. */
record StatementChecker(History history) {
  /** A read, and the earliest write whose result it can have returned. */
  private record Match(SchemaRead read, int writeIndex) {}

  List<Violation> findViolations() {
    return history.listEvents(SchemaRead.class).stream()
        .sorted(Comparator.comparingLong(SchemaRead::startMicros))
        .collect(Collectors.groupingBy(SchemaRead::schemaName))
        .entrySet()
        .stream()
        .flatMap(entry -> findViolation(entry.getKey(), entry.getValue()).stream())
        .toList();
  }

  private Optional<Violation> findViolation(String schemaName, List<SchemaRead> reads) {
    List<SchemaWrite> writes =
        history.listEvents(SchemaWrite.class).stream()
            .filter(write -> write.schemaName().equals(schemaName))
            .toList();
    List<Match> matches = new ArrayList<>();
    for (SchemaRead read : reads) {
      int endedCount =
          (int) writes.stream().filter(write -> write.endMicros() < read.startMicros()).count();
      int startedCount =
          (int) writes.stream().filter(write -> write.startMicros() <= read.endMicros()).count();
      int firstIndex =
          matches.stream()
              .filter(match -> match.read().endMicros() < read.startMicros())
              .mapToInt(Match::writeIndex)
              .reduce(Math.max(0, endedCount - 1), Math::max);
      List<String> expectedResults =
          Lists.transform(
              writes.subList(firstIndex, startedCount),
              write -> write.results().get(read.queryIndex()));
      if (!expectedResults.contains(read.result())) {
        return Optional.of(
            Violation.create(
                Promise.ATOMIC_OUTPUT, "%s; expected one of %s", read, expectedResults));
      }
      matches.add(new Match(read, firstIndex + expectedResults.indexOf(read.result())));
    }
    return Optional.empty();
  }
}
