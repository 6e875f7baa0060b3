package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.log.ArchivedRequests;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Submission;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestStoreTest {
  private RequestStore requests = new RequestStore();

  @Test
  void queriesEvictOnlyTheIdsOfOtherQueries() {
    JobRecord.Builder job = createQuery("nightly").toBuilder();
    job.getSubmissionBuilder().addSinksBuilder();
    requests.addExpiredJob(job.build());

    for (int index = 0; index <= RequestStore.MAX_QUERY_COUNT; index++) {
      requests.addExpiredJob(createQuery("query-" + index));
    }
    restoreFromSnapshot();

    assertThat(requests.findExpiredRequest("query-0")).isEmpty();
    assertThat(requests.findExpiredRequest("query-1")).isPresent();
    assertThat(requests.findExpiredRequest("nightly")).isPresent();
    assertThat(requests.listUnarchivedRequests(10))
        .extracting(ExpiredRequest::getRequestId)
        .containsExactly("nightly");
  }

  @Test
  void evictedRefusalStillFencesEarlierAttempts() {
    refuseRequest("nightly");
    long laterGeneration = requests.getGeneration();
    for (int index = 1; index < Refusals.MAX_COUNT; index++) {
      refuseRequest("query-" + index);
    }
    restoreFromSnapshot();

    refuseRequest("query-0");

    assertThat(restoreFromSnapshot().getRefusals().getGenerationsByRequestIdMap())
        .hasSize(Refusals.MAX_COUNT)
        .doesNotContainKey("nightly");
    assertThat(requests.isStale("nightly", 0)).isTrue();
    assertThat(requests.isStale("nightly", RequestStore.UNKNOWN_GENERATION)).isTrue();
    assertThat(requests.isStale("new", RequestStore.UNKNOWN_GENERATION)).isFalse();
    assertThat(requests.isStale("nightly", laterGeneration)).isFalse();
    assertThat(requests.isStale("nightly", requests.getGeneration() + 1)).isTrue();
  }

  @Test
  void filterMatchesEveryArchivedIdAndAlmostNoOther() {
    List<String> archivedIds =
        IntStream.range(0, 100_000).mapToObj(index -> "old-" + index).toList();
    requests.applyRecord(
        LogRecord.newBuilder()
            .setArchivedRequests(ArchivedRequests.newBuilder().addAllRequestIds(archivedIds))
            .build());
    restoreFromSnapshot();

    assertThat(archivedIds).allMatch(requests::mayBeArchived);
    assertThat(IntStream.range(0, 100_000).filter(index -> requests.mayBeArchived("new-" + index)))
        .hasSizeLessThan(3);
  }

  @Test
  void filterMatchesFewNewIdsAfterThreeMillionArchivedOnes() {
    for (int firstIndex = 0; firstIndex < 3_000_000; firstIndex += 50_000) {
      archiveIds(firstIndex, 50_000, true);
      restoreFromSnapshot();
    }

    assertThat(IntStream.range(0, 30_000).map(index -> 100 * index))
        .allMatch(index -> requests.mayBeArchived("old-" + index));
    assertThat(countFalsePositives()).isLessThan(50);
  }

  @Test
  void filterGrowsOnlyIfTheRecordAllowsIt() {
    byte[] bits = new byte[1 << 20];
    Arrays.fill(bits, 0, bits.length / 4, (byte) -1);
    requests.restoreSnapshot(
        StateSnapshot.newBuilder().setArchivedRequestFilter(ByteString.copyFrom(bits)).build());

    archiveIds(0, 1, false);
    assertThat(restoreFromSnapshot().getLaterArchivedRequestFiltersList()).isEmpty();
    archiveIds(1, 1, true);

    assertThat(restoreFromSnapshot().getLaterArchivedRequestFiltersList()).hasSize(1);
    assertThat(List.of("old-0", "old-1")).allMatch(requests::mayBeArchived);
  }

  /** Known issue L33. The last filter has the bit density of 23 million ids. */
  @Test
  void filterStopsGrowingAtFifteenMebibytes() {
    Random random = new Random(1);
    BitSet bits = new BitSet();
    IntStream.range(0, 1 << 26).filter(_ -> random.nextInt(100) < 82).forEach(bits::set);
    requests.restoreSnapshot(
        StateSnapshot.newBuilder()
            .addAllLaterArchivedRequestFilters(
                List.of(
                    ByteString.EMPTY, ByteString.EMPTY, ByteString.copyFrom(bits.toByteArray())))
            .build());

    archiveIds(0, 1, true);

    assertThat(restoreFromSnapshot().getLaterArchivedRequestFiltersList()).hasSize(3);
    assertThat(countFalsePositives()).isBetween(3_500L, 4_000L);
  }

  private long countFalsePositives() {
    return IntStream.range(0, 10_000)
        .filter(index -> requests.mayBeArchived("new-" + index))
        .count();
  }

  private void archiveIds(int firstIndex, int idCount, boolean allowsLaterFilter) {
    ArchivedRequests.Builder archived =
        ArchivedRequests.newBuilder().setAllowsLaterFilter(allowsLaterFilter);
    IntStream.range(firstIndex, firstIndex + idCount)
        .forEach(index -> archived.addRequestIds("old-" + index));
    requests.applyRecord(LogRecord.newBuilder().setArchivedRequests(archived).build());
  }

  private void refuseRequest(String requestId) {
    requests.applyRecord(LogRecord.newBuilder().setRefusedRequestId(requestId).build());
  }

  private StateSnapshot restoreFromSnapshot() {
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    requests.writeSnapshot(snapshot);
    requests = new RequestStore();
    requests.restoreSnapshot(snapshot.build());
    return snapshot.build();
  }

  private static JobRecord createQuery(String requestId) {
    return JobRecord.newBuilder()
        .setSubmission(Submission.newBuilder().setRequestId(requestId))
        .build();
  }
}
