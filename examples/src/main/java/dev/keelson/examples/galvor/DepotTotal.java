package dev.keelson.examples.galvor;

import java.time.LocalDate;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One row of the billing stream's result. */
public record DepotTotal(int depotId, LocalDate billingDate, long scanCount, long billedCents) {
  /** Adds up the elements of {@code totals} that have the same depot and date. */
  public static Set<DepotTotal> combineTotals(Stream<DepotTotal> totals) {
    return Set.copyOf(
        totals
            .collect(
                Collectors.toMap(
                    total -> Map.entry(total.depotId, total.billingDate),
                    total -> total,
                    (first, second) ->
                        new DepotTotal(
                            first.depotId,
                            first.billingDate,
                            first.scanCount + second.scanCount,
                            first.billedCents + second.billedCents)))
            .values());
  }
}
