package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits whose records Kafka deletes before a publisher has confirmed them. */
class KafkaExpiredRecordsTest extends KafkaFaultFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksForTheOutcomeOfExpiredRecordsThatAnOperatorMayHaveAborted(boolean isResent)
      throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    abortHangingTransaction(new TopicPartition(topic, 1));
    deleteRecords(1);
    List<Long> committedIds = readIds();

    assertFailure(ErrorCode.SINK_CONFLICT, () -> publishCommit(commit), "partitions [1]");

    table = table.toBuilder().putOptions("sink.last-applied-commit", isResent ? "0" : "1").build();
    publishCommit(commit);
    assertThat(readIds()).isEqualTo(isResent ? listIds(ROW_COUNT) : committedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotResendExpiredRecordsBesideThoseThatAnOperatorHasAborted(boolean failsFirstRepair)
      throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveHangingCommit(commit);
    abortHangingTransaction(new TopicPartition(topic, 1));
    if (failsFirstRepair) {
      assertAttemptFails(withdrawWrite(commit));
    }
    List<Long> ids = new ArrayList<>(readIds());
    deleteRecords(0);

    publishCommit(commit);

    ids.addAll(readIds());
    assertThat(ids.size()).isEqualTo(ROW_COUNT);
  }

  @Test
  void doesNotResendExpiredRecordsThatAFormerLeaderReportedAsHanging() throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    leaveUnconfirmedCommit(commit);
    stopSecondBroker();
    restartSecondBroker();
    addHangingReport();
    deleteRecords(1);

    assertFailure(ErrorCode.SINK_CONFLICT, () -> publishCommit(commit), "partitions [1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterItsRecordsHaveExpiredIfNoneCanHaveHung(boolean isConfirmed) throws Exception {
    SinkCommit commit = stageCommit(1, true, 0);
    if (isConfirmed) {
      publishCommit(commit);
      stopSecondBroker();
      restartSecondBroker();
      addHangingReport();
    } else {
      leaveUnconfirmedCommit(commit);
    }
    deleteRecords(0, 1);

    publishCommit(commit);

    assertThat(readIds()).isEmpty();
  }
}
