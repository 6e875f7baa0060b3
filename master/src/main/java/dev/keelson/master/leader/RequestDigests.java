package dev.keelson.master.leader;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.planner.script.JobOptions;
import dev.keelson.protocol.log.Submission;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeMap;

/** Keyed digests of submissions, which compare scripts without storing their secrets. */
record RequestDigests(EncryptionKey key) {
  /** A stream plan takes these options without a change to its operators. */
  private static final Set<String> TUNING_OPTIONS =
      Set.of(
          JobOptions.PARALLELISM,
          JobOptions.LOCATION_VARIABLES,
          JobOptions.CHECKPOINT_INTERVAL,
          JobOptions.RELOAD_TABLES,
          JobOptions.ALLOW_STALE_ROWS,
          JobOptions.LAST_FINAL_TIME,
          JobOptions.REJECTED_ROWS,
          JobOptions.SNAPSHOT_TABLES,
          JobOptions.IDLE_TIMEOUT,
          JobOptions.MAX_CLOCK_SKEW,
          JobOptions.WATERMARK_RESET);

  long computeRequestDigest(SubmitJobRequest request) {
    String text =
        ApiJson.format(
            Arrays.asList(
                request.script(), new TreeMap<>(request.options()), request.resumeJobId()));
    return key.computeDigest("request", text).asLong();
  }

  long computeScriptDigest(SubmitJobRequest request) {
    return computeRequestDigest(removeOptions(request, TUNING_OPTIONS).withResumeJobId(null));
  }

  boolean isSameRequest(SubmitJobRequest request, Submission submission) {
    return key.listKeys().stream()
        .map(RequestDigests::new)
        .anyMatch(
            digests -> digests.computeRequestDigest(request) == submission.getRequestDigest());
  }

  /** Returns whether {@code request} has the script and the variables of {@code submission}. */
  boolean hasSameScript(SubmitJobRequest request, Submission submission) {
    return key.listKeys().stream()
        .map(RequestDigests::new)
        .anyMatch(digests -> digests.hasSameScriptDigest(request, submission));
  }

  private boolean hasSameScriptDigest(SubmitJobRequest request, Submission submission) {
    if (submission.getScriptDigest() != 0) {
      return submission.getScriptDigest() == computeScriptDigest(request);
    }
    SubmitJobRequest original =
        request.withResumeJobId(Strings.emptyToNull(submission.getResumedJobId()));
    // The release f316c2a stored only a digest of all options, so any of these may be an addition.
    return Sets.powerSet(Sets.intersection(TUNING_OPTIONS, request.options().keySet())).stream()
        .map(addedOptions -> removeOptions(original, addedOptions))
        .anyMatch(candidate -> submission.getRequestDigest() == computeRequestDigest(candidate));
  }

  private static SubmitJobRequest removeOptions(SubmitJobRequest request, Set<String> names) {
    return request.withOptions(Maps.filterKeys(request.options(), name -> !names.contains(name)));
  }
}
