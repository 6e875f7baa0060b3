package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import org.junit.jupiter.api.Test;

class ExpiredRequestsTest {
  private final ExpiredRequests requests = new ExpiredRequests();

  @Test
  void dropsTheOldestRequestBeyondTheCountLimit() {
    for (int index = 0; index <= ExpiredRequests.MAX_COUNT; index++) {
      addRequest("request-" + index, 0);
    }

    assertThat(requests.findRequest("request-0")).isEmpty();
    assertThat(requests.findRequest("request-1")).isPresent();
  }

  @Test
  void dropsRequestsAfterTheRetention() {
    addRequest("old", 0);
    addRequest("recent", 1);
    addRequest("new", ExpiredRequests.RETENTION.toMillis() + 1);

    assertThat(requests.findRequest("old")).isEmpty();
    assertThat(requests.findRequest("recent")).isPresent();
  }

  private void addRequest(String requestId, long timeMillis) {
    requests.addJob(
        JobRecord.newBuilder()
            .setSubmission(Submission.newBuilder().setRequestId(requestId))
            .build(),
        timeMillis);
  }
}
