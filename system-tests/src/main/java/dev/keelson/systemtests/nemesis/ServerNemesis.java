package dev.keelson.systemtests.nemesis;

import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Kills and restarts the servers that are not null. An outage stops all commits, so they are rare.
 */
public record ServerNemesis(@Nullable KafkaServer kafka, @Nullable PostgresServer postgres)
    implements Nemesis {
  @Override
  public Optional<InjectedFault> injectFault(Random random)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(4000, 8000));
    int choice = random.nextInt(12);
    if (choice == 0 && kafka != null) {
      kafka.kill();
      kafka.restart();
      return Optional.of(new InjectedFault("KILL_KAFKA", "kafka"));
    }
    if (choice >= 10 && postgres != null) {
      postgres.kill();
      postgres.restart();
      return Optional.of(new InjectedFault("KILL_POSTGRES", "postgres"));
    }
    return Optional.empty();
  }
}
