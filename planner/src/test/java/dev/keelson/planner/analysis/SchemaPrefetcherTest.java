package dev.keelson.planner.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SchemaPrefetcherTest {
  @Test
  void listsOnlyReferencedTablesConcurrentlyAndReportsTheFirstUsedOne() {
    String script =
        """
        CREATE TABLE a WITH ('connector' = 'filesystem', 'path' = 's3://bucket/a', 'format' = 'parquet');
        CREATE TABLE b WITH ('connector' = 'filesystem', 'path' = 's3://bucket/b', 'format' = 'parquet');
        CREATE TABLE c WITH ('connector' = 'filesystem', 'path' = 's3://bucket/c', 'format' = 'parquet');
        CREATE TABLE d WITH ('connector' = 'filesystem', 'path' = 's3://bucket/d', 'format' = 'parquet');
        SELECT * FROM d, c, a
        """;
    Set<Object> listedUris = ConcurrentHashMap.newKeySet();
    CountDownLatch startedListings = new CountDownLatch(2);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, _, arguments) -> {
              listedUris.add(arguments[0]);
              startedListings.countDown();
              startedListings.await();
              throw new KeelsonException(ErrorCode.ACCESS_DENIED, "Cannot list " + arguments[0]);
            });

    assertThatThrownBy(
            () ->
                ScriptPlanner.planScript(
                    new ScriptRequest("job", script, Map.of(), "/", 0),
                    new ConnectorContext(store, "s3://bucket/storage", Map.of())))
        .hasMessageContaining("s3://bucket/d");
    assertThat(listedUris).containsExactlyInAnyOrder("s3://bucket/c", "s3://bucket/d");
  }
}
