package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.PublicationProgress;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class JobExecutorTest {
  @Test
  void appendsRecordsInOrderIfThreadsRunInReverseOrder() throws InvalidProtocolBufferException {
    List<ByteString> entries = new ArrayList<>();
    List<Runnable> tasks = new ArrayList<>();
    DecisionLog log =
        new DecisionLog(
            entry -> {
              entries.add(entry);
              return CompletableFuture.completedFuture(null);
            },
            InstantSource.system());
    JobExecutor executor = new JobExecutor(log, tasks::add, (_, _, _) -> Optional.empty());

    executor.appendSequentially(
        LogRecord.newBuilder()
            .setJobId("job")
            .setPublicationProgress(PublicationProgress.getDefaultInstance()));
    executor.appendSequentially(
        LogRecord.newBuilder().setJobId("job").setJobEnd(JobEnd.getDefaultInstance()));
    while (!tasks.isEmpty()) {
      tasks.removeLast().run();
    }

    assertThat(entries).hasSize(2);
    assertThat(LogRecord.parseFrom(entries.getLast()).hasJobEnd()).isTrue();
  }
}
