package dev.keelson.worker.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.TableCopyCommand;
import dev.keelson.protocol.control.TableCopyReport;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.worker.runtime.WorkerServices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** Runs the table copies that the leader requests, each on its own thread. Thread-safe. */
public final class TableCopyRuntime implements AutoCloseable {
  private final WorkerServices services;
  private final Consumer<TableCopyReport> reportSender;
  private final Map<String, TableCopier> copiersByUri = new ConcurrentHashMap<>();

  /** The worker's event loop calls {@code reportSender}. */
  public TableCopyRuntime(WorkerServices services, Consumer<TableCopyReport> reportSender) {
    this.services = services;
    this.reportSender = reportSender;
  }

  public void handleCommand(TableCopyCommand command) {
    if (command.hasStart()) {
      startCopies(command.getStart().getCopiesList(), command.getStart().getStallCount());
    } else {
      cancelCopy(command.getCancelledUri());
    }
  }

  /** A leader abandons the copies of a session that has ended. */
  public void cancelAllCopies() {
    copiersByUri.keySet().forEach(this::cancelCopy);
  }

  @Override
  public void close() {
    cancelAllCopies();
  }

  private void startCopies(List<TableCopy> group, int stallCount) {
    Map<TableCopy, TableCopier> copiers = new HashMap<>();
    try {
      for (TableCopy copy : group) {
        TableSource.Copied source =
            (TableSource.Copied) services.connectors().createSource(copy.getTable());
        copiers.put(copy, source.createCopier(copy));
      }
    } catch (RuntimeException e) {
      reportFailure(group, e);
      return;
    }
    copiers.forEach((copy, copier) -> copiersByUri.put(copy.getUri(), copier));
    TableCopier firstCopier = requireNonNull(copiers.remove(group.getFirst()));
    MonitoredOperation operation =
        services
            .stallMonitor()
            .createOperation(
                "The copy of table %s on worker %s"
                    .formatted(group.getFirst().getTable().getName(), services.workerId()),
                stallCount,
                stall -> {
                  reportFailure(group, stall.error());
                  stall.operation().interruptThreads();
                });
    // If the first copy fails here, the leader cancels the others.
    startThread(
        operation,
        group.getFirst(),
        firstCopier,
        () -> {
          firstCopier.openSnapshot();
          if (!copiers.isEmpty()) {
            shareSnapshot(operation, firstCopier.exportSnapshot(), copiers);
          }
        });
  }

  /** Starts {@code copiers}, and returns once each has the snapshot or has failed. */
  private void shareSnapshot(
      MonitoredOperation operation, String snapshotName, Map<TableCopy, TableCopier> copiers) {
    CountDownLatch imports = new CountDownLatch(copiers.size());
    copiers.forEach(
        (copy, copier) ->
            startThread(
                operation,
                copy,
                copier,
                () -> {
                  try {
                    copier.importSnapshot(snapshotName);
                  } finally {
                    imports.countDown();
                  }
                }));
    Uninterruptibles.awaitUninterruptibly(imports);
  }

  private void startThread(
      MonitoredOperation operation, TableCopy copy, TableCopier copier, Runnable snapshotOpener) {
    Thread.ofPlatform()
        .name("table-copy")
        .daemon()
        .start(operation.prepareTask(() -> runCopy(copy, copier, snapshotOpener)));
  }

  private void runCopy(TableCopy copy, TableCopier copier, Runnable snapshotOpener) {
    try (copier;
        MemoryReservation memory =
            services
                .memoryManager()
                .createSharedReservation("copy of table " + copy.getTable().getName())) {
      snapshotOpener.run();
      sendReport(copy, TableCopyReport.newBuilder().setPhase(TableCopyReport.Phase.COPYING_ROWS));
      copier.copyRows(memory);
      sendReport(copy, TableCopyReport.newBuilder().setPhase(TableCopyReport.Phase.FINISHED));
    } catch (RuntimeException | Error e) {
      reportFailure(List.of(copy), e);
    } finally {
      copiersByUri.remove(copy.getUri());
    }
  }

  private void cancelCopy(String uri) {
    TableCopier copier = copiersByUri.remove(uri);
    if (copier != null) {
      BackgroundThreads.startDetachedTask("table-copy-cancellation", copier::cancel);
    }
  }

  private void reportFailure(List<TableCopy> copies, Throwable error) {
    for (TableCopy copy : copies) {
      sendReport(copy, TableCopyReport.newBuilder().setFailure(FailureCodec.encodeFailure(error)));
    }
  }

  private void sendReport(TableCopy copy, TableCopyReport.Builder report) {
    services.eventLoop().execute(() -> reportSender.accept(report.setUri(copy.getUri()).build()));
  }
}
