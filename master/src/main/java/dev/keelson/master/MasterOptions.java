package dev.keelson.master;

import com.google.common.base.Splitter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.IdentityProvider;
import dev.keelson.master.admission.ResourceGroup;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.leader.LeaderSettings;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.planning.PlanningLimits;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The parsed form of {@link MasterConfiguration#options()}; see docs/configuration.md. */
public final class MasterOptions {
  private static final Pattern GROUP_KEY = Pattern.compile("groups\\.([a-z][a-z0-9_-]{0,62})\\..*");

  private static final String UNSET = "none";

  /** The stored settings of a cluster of f8fc715c can have this option. */
  private static final String IGNORED_KEY = "upgrade.activation-delay-millis";

  private final Map<String, String> values;
  private final Map<String, String> defaultValues = new TreeMap<>();

  final LeaderSettings leaderSettings;
  final int snapshotIntervalEntries;
  final boolean skipsVoteGate;

  final Duration abandonTimeout;
  final Optional<IdentityProvider> identityProvider;

  MasterOptions(Map<String, String> values) {
    this.values = values;
    MembershipSettings defaults = MembershipSettings.DEFAULT;
    leaderSettings =
        new LeaderSettings(
            new MembershipSettings(
                parseInteger("membership.suspect-timeout-millis", defaults.suspectTimeoutMillis()),
                parseInteger("membership.lost-timeout-millis", defaults.lostTimeoutMillis()),
                parseInteger(
                    "membership.rack-lost-timeout-millis", defaults.rackLostTimeoutMillis()),
                parseInteger("membership.restart-grace-millis", defaults.restartGraceMillis())),
            parseGroups(),
            parseInteger("jobs.max-history", 1000),
            new PlanningLimits(
                Duration.ofMillis(
                    parseInteger(
                        "planning.max-cpu-millis", PlanningLimits.DEFAULT.maxCpuTime().toMillis())),
                Duration.ofMillis(
                    parseInteger(
                        "planning.timeout-millis", PlanningLimits.DEFAULT.timeout().toMillis()))));
    snapshotIntervalEntries = parseInteger("log.snapshot-interval-entries", 2048);
    abandonTimeout = Duration.ofMillis(parseInteger("clients.abandon-timeout-millis", 300_000));
    identityProvider = parseIdentityProvider();
    skipsVoteGate = parseBoolean("log.skip-vote-gate");

    for (String key : values.keySet()) {
      if (!defaultValues.containsKey(key) && !key.equals(IGNORED_KEY)) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "Master option '%s' is unknown; expected one of %s"
                .formatted(key, defaultValues.keySet()));
      }
    }
  }

  private Optional<IdentityProvider> parseIdentityProvider() {
    // Whoever can replace the keys in transit can sign any token.
    String jwksUrl =
        getValue(
            "jwt.jwks-url",
            UNSET,
            "none|(https://\\w|file:///|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?/)([\\w.~:/?&=+,@-]|%\\p{XDigit}{2})*+",
            "an https:// or file:/// URL, or an http:// URL on loopback");
    String issuer = parseText("jwt.issuer", UNSET);
    String audience = parseText("jwt.audience", UNSET);
    String userClaim = parseText("jwt.user-claim", "sub");
    String rolesClaim = parseText("jwt.roles-claim", "roles");
    boolean hasPartialRoles = parseBoolean("jwt.partial-roles");
    if (Stream.of(jwksUrl, issuer, audience).allMatch(UNSET::equals)) {
      return Optional.empty();
    }
    if (List.of(jwksUrl, issuer, audience).contains(UNSET)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "An identity provider needs all of the master options jwt.jwks-url, jwt.issuer and jwt.audience");
    }
    return Optional.of(
        new IdentityProvider(
            URI.create(jwksUrl), issuer, audience, userClaim, rolesClaim, hasPartialRoles));
  }

  private String parseText(String key, String defaultValue) {
    return getValue(key, defaultValue, "\\S.*", "a text that is not blank");
  }

  private ResourceGroups parseGroups() {
    int maxRunningJobCount = parseInteger("jobs.max-running", 200);
    int maxUnfinishedJobCount = parseInteger("jobs.max-unfinished", 1000);
    int maxWeight = parseInteger("jobs.max-weight", 1000);
    Map<String, ResourceGroup> groups = new HashMap<>();
    for (String key : values.keySet()) {
      Matcher matcher = GROUP_KEY.matcher(key);
      if (matcher.matches() && !matcher.group(1).equals(ResourceGroup.DEFAULT_NAME)) {
        groups.computeIfAbsent(
            matcher.group(1),
            name -> parseGroup(name, maxRunningJobCount, maxUnfinishedJobCount, maxWeight));
      }
    }
    int totalPercent = groups.values().stream().mapToInt(ResourceGroup::guaranteedPercent).sum();
    if (totalPercent >= 100) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The master options groups.NAME.guaranteed-percent add up to %d; expected at most 99, because the default group gets the rest"
              .formatted(totalPercent));
    }
    groups.put(
        ResourceGroup.DEFAULT_NAME,
        new ResourceGroup(
            ResourceGroup.DEFAULT_NAME,
            100 - totalPercent,
            100,
            maxRunningJobCount,
            maxUnfinishedJobCount,
            Set.of(),
            maxWeight));
    return new ResourceGroups(groups);
  }

  private ResourceGroup parseGroup(
      String name, int maxRunningJobCount, int maxUnfinishedJobCount, int maxWeight) {
    String prefix = "groups." + name + ".";
    int guaranteedPercent = parsePercent(prefix + "guaranteed-percent", 1);
    int maxPercent = parsePercent(prefix + "max-percent", 100);
    if (maxPercent < guaranteedPercent) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Master option '%smax-percent' is %d; expected at least its guaranteed-percent (%d)"
              .formatted(prefix, maxPercent, guaranteedPercent));
    }
    return new ResourceGroup(
        name,
        guaranteedPercent,
        maxPercent,
        parseInteger(prefix + "max-running", maxRunningJobCount),
        parseInteger(prefix + "max-unfinished", maxUnfinishedJobCount),
        Set.copyOf(
            Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(
                    getValue(prefix + "roles", "", ".*", "role names separated by commas"))),
        parseInteger(prefix + "max-weight", maxWeight));
  }

  private int parsePercent(String key, int defaultValue) {
    return Integer.parseInt(
        getValue(
            key, Integer.toString(defaultValue), "[1-9][0-9]?|100", "an integer from 1 to 100"));
  }

  Map<String, String> getDefaultValues() {
    return defaultValues;
  }

  private int parseInteger(String key, long defaultValue) {
    return Integer.parseInt(
        getValue(
            key, Long.toString(defaultValue), "[1-9]\\d{0,8}", "an integer from 1 to 999999999"));
  }

  private boolean parseBoolean(String key) {
    return Boolean.parseBoolean(getValue(key, "false", "true|false", "true or false"));
  }

  private String getValue(String key, String defaultValue, String pattern, String expectation) {
    defaultValues.put(key, defaultValue);
    String value = values.getOrDefault(key, defaultValue);
    if (!value.matches(pattern)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Master option '%s' is '%s'; expected %s".formatted(key, value, expectation));
    }
    return value;
  }

  public static LeaderSettings parseLeaderSettings(Map<String, String> options) {
    return new MasterOptions(options).leaderSettings;
  }
}
