package dev.keelson.master.garbage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.state.FinishedQueries;
import dev.keelson.protocol.log.JobRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryHistoryTest {
  @Test
  void expiresTheOldestQueriesAtOnceBeyondTheByteLimit() {
    List<JobRecord> queries =
        Stream.of(3, 1, 4, 2)
            .map(endMillis -> JobRecord.newBuilder().setEndTimeMillis(endMillis).build())
            .toList();
    QueryHistory history = new QueryHistory(1000, 2L * queries.getFirst().getSerializedSize());

    assertThat(history.listExpiredJobs(new FinishedQueries.Prefix(queries, 0, 0), _ -> false, 5))
        .extracting(JobRecord::getEndTimeMillis)
        .containsExactly(1L, 2L);
    assertThat(history.listExpiredJobs(new FinishedQueries.Prefix(queries, 1, 1), _ -> false, 5))
        .extracting(JobRecord::getEndTimeMillis)
        .containsExactly(1L, 2L, 3L);
  }
}
