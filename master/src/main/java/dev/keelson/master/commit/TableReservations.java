package dev.keelson.master.commit;

import dev.keelson.spi.TableIdentities;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The tables that the operations before some position in the commit queue use or wait for. */
final class TableReservations {
  private record Reservation(QueuedOperation queued, List<String> identities) {}

  private final List<Reservation> reservations = new ArrayList<>();

  void reserveTables(QueuedOperation queued) {
    reservations.add(new Reservation(queued, queued.listIdentities()));
  }

  /**
   * Returns an earlier operation that needs a table of {@code queued}, preferring a stalled one.
   */
  Optional<QueuedOperation> findBlocker(QueuedOperation queued) {
    List<String> identities = queued.listIdentities();
    Optional<QueuedOperation> blocker = Optional.empty();
    for (Reservation reservation : reservations) {
      boolean isStalled = reservation.queued().isStalled();
      if ((isStalled || blocker.isEmpty())
          && (TableIdentities.haveOverlap(identities, reservation.identities())
              || queued.sharesConstraintWith(reservation.queued()))) {
        blocker = Optional.of(reservation.queued());
        if (isStalled) {
          break;
        }
      }
    }
    return blocker;
  }
}
