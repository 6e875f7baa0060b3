package dev.keelson.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The variables that apply to one bucket. They have the name of a general variable and the bucket's
 * suffix, as in {@code AWS_PROFILE__RAW_SCANS} for the bucket {@code raw-scans}.
 */
final class BucketVariables {
  private static final String SEPARATOR = "__";

  /** A bucket that sets one variable of such a group inherits none of the others. */
  private static final List<Set<String>> VARIABLE_GROUPS =
      List.of(
          Set.of(
              "AWS_ACCESS_KEY_ID",
              "AWS_SECRET_ACCESS_KEY",
              "AWS_SESSION_TOKEN",
              "AWS_PROFILE",
              "AWS_WEB_IDENTITY_TOKEN_FILE",
              "AWS_ROLE_ARN",
              "AWS_EC2_METADATA_DISABLED"),
          Set.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"),
          Set.of("AWS_REGION", "AWS_DEFAULT_REGION"),
          Set.of("AWS_S3_ENCRYPTION", "AWS_S3_KMS_KEY_ID"));

  private BucketVariables() {}

  static String formatSuffix(String bucket) {
    return bucket.toUpperCase(Locale.ROOT).replace('-', '_').replace('.', '_');
  }

  /** Returns the complete environment of each bucket that has variables, by its suffix. */
  static Map<String, Map<String, String>> resolveEnvironments(Map<String, String> environment) {
    Map<String, Map<String, String>> environments = new HashMap<>();
    environment.forEach(
        (name, value) -> {
          String[] parts = name.split(SEPARATOR, 2);
          if (name.startsWith("AWS_") && parts.length == 2) {
            environments.computeIfAbsent(parts[1], _ -> new HashMap<>()).put(parts[0], value);
          }
        });
    environments.replaceAll((_, overrides) -> applyOverrides(environment, overrides));
    return environments;
  }

  private static Map<String, String> applyOverrides(
      Map<String, String> environment, Map<String, String> overrides) {
    Map<String, String> variables = new HashMap<>(environment);
    VARIABLE_GROUPS.stream()
        .filter(group -> group.stream().anyMatch(overrides::containsKey))
        .forEach(variables.keySet()::removeAll);
    variables.putAll(overrides);
    return variables;
  }
}
