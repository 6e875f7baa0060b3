package dev.keelson.master;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.leader.LeaderSettings;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.planning.PlanningLimits;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The parsed form of {@link MasterConfiguration#options()}; see docs/configuration.md. */
public final class MasterOptions {
  private final Map<String, String> values;
  private final Map<String, String> defaultValues = new TreeMap<>();

  final LeaderSettings leaderSettings;
  final int snapshotIntervalEntries;
  final boolean skipsVoteGate;
  final Duration activationDelay;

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
            parseInteger("jobs.max-running", 200),
            parseInteger("jobs.max-unfinished", 1000),
            parseInteger("jobs.max-history", 1000),
            new PlanningLimits(
                Duration.ofMillis(
                    parseInteger(
                        "planning.max-cpu-millis", PlanningLimits.DEFAULT.maxCpuTime().toMillis())),
                Duration.ofMillis(
                    parseInteger(
                        "planning.timeout-millis", PlanningLimits.DEFAULT.timeout().toMillis()))));
    snapshotIntervalEntries = parseInteger("log.snapshot-interval-entries", 2048);
    skipsVoteGate = parseBoolean("log.skip-vote-gate");
    activationDelay = Duration.ofMillis(parseInteger("upgrade.activation-delay-millis", 600_000));
    for (String key : values.keySet()) {
      if (!defaultValues.containsKey(key)) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "Master option '%s' is unknown; expected one of %s"
                .formatted(key, defaultValues.keySet()));
      }
    }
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

  public static LeaderSettings createDefaultLeaderSettings() {
    return new MasterOptions(Map.of()).leaderSettings;
  }
}
