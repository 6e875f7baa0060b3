package dev.keelson.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.transport.Transport;
import org.junit.jupiter.api.Test;

class StreamRuntimeTest {
  @Test
  void reportsAnOversizedSnapshotAsAFailureOfItsJob() {
    StreamReport.Builder report =
        StreamReport.newBuilder().setExecution(ExecutionId.newBuilder().setJobId("job"));
    report
        .addSnapshotsBuilder()
        .addSourcesBuilder()
        .putPositions("file", ByteString.copyFrom(new byte[Transport.MAX_FRAME_BYTES]));

    StreamReport limited = StreamRuntime.limitReportSize(report.build());

    assertThat(limited.getSerializedSize()).isLessThan(1000);
    assertThat(limited.getExecution().getJobId()).isEqualTo("job");
    assertThat(limited.getFailure().getCode()).isEqualTo("LIMIT_EXCEEDED");
  }
}
