package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.scan.FileSelection;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.option.BatchOptions;
import java.util.Comparator;
import java.util.List;

/** Keeps a load from taking its key, which never expires, before its files have arrived. */
final class DeliveryChecks {
  private DeliveryChecks() {}

  static void checkKeyedLoad(List<FileSelection> selections) {
    List<Delivery> deliveries =
        selections.stream()
            .flatMap(selection -> selection.findDelivery().stream())
            .sorted(Comparator.comparing(Delivery::uri))
            .toList();
    for (Delivery delivery : deliveries) {
      if (delivery.unfinishedCopyUri().isPresent()) {
        throw createError(
            "File %s is an unfinished copy".formatted(delivery.unfinishedCopyUri().get()),
            "wait for its upload, or delete it");
      }
      if (delivery.isMissingFiles()) {
        throw createError(
            "Path %s has no data file that the query selects".formatted(delivery.uri()),
            "wait for the upload, or set the table option '%s' = 'ignore' if these files are optional"
                .formatted(Delivery.ON_MISSING_FILES));
      }
    }
  }

  private static KeelsonException createError(String observation, String advice) {
    return new KeelsonException(
        ErrorCode.PATH_NOT_FOUND,
        "%s, and a load with '%s' cannot be repeated once it has succeeded; %s"
            .formatted(observation, BatchOptions.LOAD_KEY, advice));
  }
}
