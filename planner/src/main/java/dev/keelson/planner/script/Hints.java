package dev.keelson.planner.script;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks the hints of Spark and Flink, which are comments that start with a plus sign. */
final class Hints {
  /** These only advise a plan, so the rows are the same without them. */
  private static final Set<String> PLAN_HINTS =
      Set.of(
          "BROADCAST",
          "BROADCASTJOIN",
          "MAPJOIN",
          "MERGE",
          "MERGEJOIN",
          "SHUFFLE_MERGE",
          "SHUFFLE_HASH",
          "SHUFFLE_REPLICATE_NL",
          "NEST_LOOP",
          "SKEW",
          "COALESCE",
          "REPARTITION",
          "REPARTITION_BY_RANGE",
          "REBALANCE");

  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\w+|[()]");

  private Hints() {}

  /** Returns the first hint in {@code comment} that is not known to leave the rows unchanged. */
  static Optional<String> findUnsupportedHint(String comment) {
    int depth = 0;
    for (Matcher tokens = TOKEN.matcher(comment); tokens.find(); ) {
      String token = tokens.group().toUpperCase(Locale.ROOT);
      if (token.equals("(") || token.equals(")")) {
        depth += token.equals("(") ? 1 : -1;
      } else if (depth <= 0 && !token.startsWith("'") && !PLAN_HINTS.contains(token)) {
        return Optional.of(token);
      }
    }
    return Optional.empty();
  }
}
