package dev.keelson.systemtests.history;

import com.google.common.collect.Lists;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.systemtests.history.Event.SchemaWrite;
import dev.keelson.systemtests.nemesis.Nemesis;
import dev.keelson.systemtests.nemesis.Retries;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Records the history of corrections, DDL and maintenance on the tables of the catalog. */
record StatementRound(History history, KeelsonClient client, String name, long seed) {
  private static final int SCHEMA_COUNT = 4;

  /** Keeps a job in the masters' history until its client has seen its end. */
  private static final Duration JOB_INTERVAL = Duration.ofMillis(500);

  void recordHistory(Duration duration, List<Nemesis> nemeses) {
    try {
      runLoad(duration, nemeses);
    } catch (InterruptedException | RuntimeException e) {
      ClientGroup.recordFailure(history, "round", e);
    }
  }

  private void runLoad(Duration duration, List<Nemesis> nemeses) throws InterruptedException {
    RecordingClient recordingClient = new RecordingClient(history, client);
    Random seeds = new Random(seed);
    try (ClientGroup users = new ClientGroup(history, seeds)) {
      for (int index = 0; index < SCHEMA_COUNT; index++) {
        StatementClient schema = new StatementClient(history, recordingClient, name + "_" + index);
        schema.createSchema();
        users.startClient("writer " + index, JOB_INTERVAL, schema::runScript);
        // A reader's pin keeps VACUUM from deleting, so half of the schemas have none.
        if (index % 2 == 0) {
          users.startClient("reader " + index, JOB_INTERVAL, schema::readSchema);
        }
      }
      try (ClientGroup faults = new ClientGroup(history, seeds)) {
        nemeses.forEach(faults::startNemesis);
        Thread.sleep(duration);
      }
      Retries.retryUntilPresent(
          "a successful script of each kind",
          () -> Optional.of(history).filter(StatementRound::isComplete));
    }
  }

  private static boolean isComplete(History history) {
    List<String> kinds = Lists.transform(history.listEvents(SchemaWrite.class), SchemaWrite::kind);
    return !history.listEvents(Event.ClientFailure.class).isEmpty()
        || Arrays.stream(StatementGenerator.Kind.values())
            .map(Enum::name)
            .allMatch(kinds::contains);
  }
}
