package dev.keelson.master.leader;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.protocol.log.Submission;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.option.JobOption;
import dev.keelson.spi.option.JobOptions;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keyed digests of submissions, which compare scripts without storing their secrets. */
record RequestDigests(EncryptionKey key) {
  /** A stream plan takes these options without a change to its operators. */
  private static final Set<String> TUNING_OPTIONS =
      JobOptions.listOptions().stream()
          .filter(JobOption::isTuning)
          .map(JobOption::key)
          .collect(Collectors.toUnmodifiableSet());

  /** The table options that an error can ask for. A kept plan takes them over. */
  private static final Set<String> RECOVERY_OPTIONS =
      Connectors.listConnectors().stream()
          .flatMap(connector -> connector.getRecoveryKeys().stream())
          .collect(Collectors.toUnmodifiableSet());

  long computeRequestDigest(SubmitJobRequest request) {
    String text =
        ApiJson.format(
            Arrays.asList(
                request.script(), new TreeMap<>(request.options()), request.resumeJobId()));
    return key.computeDigest("request", text).asLong();
  }

  long computeScriptDigest(SubmitJobRequest request) {
    return computeTextDigest(removeTableOptions(request, RECOVERY_OPTIONS));
  }

  private long computeTextDigest(SubmitJobRequest request) {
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
    // The digests of earlier releases cover those of the options that their script had.
    return Sets.powerSet(Sets.filter(RECOVERY_OPTIONS, request.script()::contains)).stream()
        .map(addedOptions -> removeTableOptions(request, addedOptions))
        .anyMatch(
            candidate ->
                key.listKeys().stream()
                    .map(RequestDigests::new)
                    .anyMatch(digests -> digests.hasSameScriptDigest(candidate, submission)));
  }

  private boolean hasSameScriptDigest(SubmitJobRequest request, Submission submission) {
    if (submission.getScriptDigest() != 0) {
      return submission.getScriptDigest() == computeTextDigest(request);
    }
    SubmitJobRequest original =
        request.withResumeJobId(Strings.emptyToNull(submission.getResumedJobId()));
    // The release f316c2a stored only a digest of all options, so any of these may be an addition.
    return Sets.powerSet(Sets.intersection(TUNING_OPTIONS, request.options().keySet())).stream()
        .map(addedOptions -> removeOptions(original, addedOptions))
        .anyMatch(candidate -> submission.getRequestDigest() == computeRequestDigest(candidate));
  }

  /** Removes each of {@code names} with the comma before it, or after it if it starts its list. */
  private static SubmitJobRequest removeTableOptions(SubmitJobRequest request, Set<String> names) {
    String script = request.script();
    for (String name : names) {
      String option = "'%s'\\s*=\\s*'[^']*'".formatted(Pattern.quote(name));
      script = script.replaceAll(",\\s*%1$s|%1$s\\s*,\\s*".formatted(option), "");
    }
    return SubmitJobRequest.forScript(script).withOptions(request.options());
  }

  private static SubmitJobRequest removeOptions(SubmitJobRequest request, Set<String> names) {
    return request.withOptions(Maps.filterKeys(request.options(), name -> !names.contains(name)));
  }
}
