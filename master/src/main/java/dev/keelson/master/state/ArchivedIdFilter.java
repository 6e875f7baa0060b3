package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.log.ArchivedRequests;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * A scalable Bloom filter of the archived ids. New ids go to the last of up to four filters, each
 * twice as large as its predecessor, which take 15 MiB together. Not thread-safe.
 */
final class ArchivedIdFilter {
  private static final int MAX_FILTER_COUNT = 4;

  private final List<RequestIdFilter> filters = new ArrayList<>();

  ArchivedIdFilter(StateSnapshot snapshot) {
    addFilter(snapshot.getArchivedRequestFilter());
    snapshot.getLaterArchivedRequestFiltersList().forEach(this::addFilter);
  }

  void addIds(ArchivedRequests requests) {
    if (requests.getAllowsLaterFilter()
        && filters.size() < MAX_FILTER_COUNT
        && filters.getLast().isQuarterFull()) {
      addFilter(ByteString.EMPTY);
    }
    requests.getRequestIdsList().forEach(filters.getLast()::addId);
  }

  boolean mayContainId(String requestId) {
    return filters.stream().anyMatch(filter -> filter.mayContainId(requestId));
  }

  void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.setArchivedRequestFilter(filters.getFirst().encodeBits());
    filters.stream()
        .skip(1)
        .forEach(filter -> snapshot.addLaterArchivedRequestFilters(filter.encodeBits()));
  }

  private void addFilter(ByteString encodedBits) {
    filters.add(
        new RequestIdFilter(encodedBits, RequestIdFilter.DEFAULT_BIT_COUNT << filters.size()));
  }
}
