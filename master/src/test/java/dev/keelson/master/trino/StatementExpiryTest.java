package dev.keelson.master.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.master.state.EncryptionKey;
import dev.keelson.protocol.client.ClientStatement;
import dev.keelson.protocol.client.StatementTicket;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatementExpiryTest {
  @TempDir Path directory;

  @Test
  void abandonsOnlyUnpolledStatementsOfOneLeader() {
    AtomicLong nanos = new AtomicLong();
    AbandonedStatements statements = new AbandonedStatements(Duration.ofNanos(10), nanos::get);
    List<JobRecord> jobs =
        List.of(
            createJob("polled", StatementStarter.REQUEST_ID_PREFIX),
            createJob("idle", StatementStarter.REQUEST_ID_PREFIX),
            createJob("rest", ""));
    assertThat(statements.listAbandonedJobIds(1, jobs)).isEmpty();
    nanos.set(11);
    statements.recordPoll("polled");

    assertThat(statements.listAbandonedJobIds(1, jobs)).containsExactly("idle");
    assertThat(statements.listAbandonedJobIds(3, jobs)).isEmpty();
    nanos.set(22);
    assertThat(statements.listAbandonedJobIds(3, jobs)).containsExactlyInAnyOrder("idle", "polled");
  }

  @Test
  void keepsLargeStatementUntilItCannotStart() throws IOException {
    TicketStore tickets = createStore(new EncryptionKey("a".repeat(32)));
    ClientStatement statement = ClientStatement.newBuilder().setScript("x".repeat(10_000)).build();
    long issueMillis = 1_800_000_000_000L;
    String path =
        tickets.createPath(
            StatementTicket.newBuilder()
                .setQueryId("q")
                .setIssueTimeMillis(issueMillis)
                .setStatement(statement)
                .build());
    String segment = path.substring(path.lastIndexOf('/') + 1);
    StatementTicket ticket = tickets.readTicket(segment);

    tickets.deleteExpiredStatements(issueMillis + TicketStore.START_TIMEOUT.toMillis());
    TicketStore rotated = createStore(new EncryptionKey("b".repeat(32), List.of("a".repeat(32))));
    assertThat(rotated.readStatement(rotated.readTicket(segment))).isEqualTo(statement);
    assertThatThrownBy(() -> createStore(new EncryptionKey("b".repeat(32))).readTicket(segment))
        .hasMessageContaining("no nextUri of this cluster");
    tickets.deleteExpiredStatements(issueMillis + 3 * TicketStore.START_TIMEOUT.toMillis());
    assertThatThrownBy(() -> tickets.readStatement(ticket)).hasMessageContaining("does not exist");
  }

  private TicketStore createStore(EncryptionKey key) {
    return new TicketStore(key, new ObjectStores(Map.of()), "file://" + directory, "cluster");
  }

  private static JobRecord createJob(String jobId, String requestIdPrefix) {
    JobRecord.Builder job = JobRecord.newBuilder().setJobId(jobId);
    job.getSubmissionBuilder().setRequestId(requestIdPrefix + jobId);
    return job.build();
  }
}
