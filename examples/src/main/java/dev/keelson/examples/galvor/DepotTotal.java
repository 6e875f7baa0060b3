package dev.keelson.examples.galvor;

import java.time.LocalDate;

/** One row of the billing stream's result. */
public record DepotTotal(int depotId, LocalDate billingDate, long scanCount, long billedCents) {}
