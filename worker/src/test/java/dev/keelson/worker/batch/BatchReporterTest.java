package dev.keelson.worker.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.WorkerDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchReporterTest {
  @Test
  void reportsAnOversizedResultAsAFailureAndDividesLargeOnes() {
    List<BatchReport> reports = new ArrayList<>();
    try (EventLoop loop = new EventLoop("test")) {
      BatchReporter reporter = new BatchReporter(new WorkerDirectory(), loop, reports::add);
      reporter.reportResult(createResult(Transport.MAX_FRAME_BYTES));
      Collections.nCopies(20, createResult(4 << 20)).forEach(reporter::reportResult);
      reporter.sendReport();
    }

    assertThat(reports).allMatch(report -> report.getSerializedSize() < Transport.MAX_FRAME_BYTES);
    assertThat(reports.getFirst().getFailures(0).getFailure().getCode())
        .isEqualTo("LIMIT_EXCEEDED");
    assertThat(reports.stream().mapToInt(BatchReport::getResultsCount).sum()).isEqualTo(20);
  }

  private static AttemptResult createResult(int byteCount) {
    return AttemptResult.newBuilder()
        .addSinkOutputs(
            SinkOutput.newBuilder().addPendingWrites(ByteString.copyFrom(new byte[byteCount])))
        .build();
  }

  @Test
  void dividesStateThatExceedsOneFrame() {
    int taskCount = 200;
    SinkOutput output =
        SinkOutput.newBuilder().addPendingWrites(ByteString.copyFrom(new byte[512 << 10])).build();
    List<BatchReport> reports = new ArrayList<>();
    try (EventLoop loop = new EventLoop("test")) {
      BatchReporter reporter = new BatchReporter(new WorkerDirectory(), loop, reports::add);
      for (int task = 0; task < taskCount; task++) {
        reporter.retainSinkResult(
            AttemptResult.newBuilder()
                .setAttempt(AttemptId.newBuilder().setTaskIndex(task))
                .addSinkOutputs(output)
                .build());
      }

      CompletableFuture.runAsync(
              () -> reports.add(reporter.createState(List.of(), List.of())), loop)
          .join();
    }

    assertThat(reports).allMatch(report -> report.getSerializedSize() < Transport.MAX_FRAME_BYTES);
    assertThat(reports.stream().flatMap(report -> report.getResultsList().stream()))
        .map(result -> result.getAttempt().getTaskIndex())
        .hasSize(taskCount)
        .doesNotHaveDuplicates();
  }
}
