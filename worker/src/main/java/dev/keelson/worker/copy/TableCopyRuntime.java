package dev.keelson.worker.copy;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.TableCopyCommand;
import dev.keelson.protocol.control.TableCopyReport;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.worker.runtime.WorkerServices;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
      startCopy(command.getStart());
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

  private void startCopy(TableCopy copy) {
    try {
      TableSource.Copied source =
          (TableSource.Copied) services.connectors().createSource(copy.getTable());
      TableCopier copier = source.createCopier(copy);
      copiersByUri.put(copy.getUri(), copier);
      Thread.ofPlatform().name("table-copy").daemon().start(() -> runCopy(copy, copier));
    } catch (RuntimeException e) {
      sendReport(copy, TableCopyReport.newBuilder().setFailure(FailureCodec.encodeFailure(e)));
    }
  }

  private void runCopy(TableCopy copy, TableCopier copier) {
    try (copier;
        MemoryReservation memory =
            services
                .memoryManager()
                .createSharedReservation("copy of table " + copy.getTable().getName())) {
      copier.openSnapshot();
      sendReport(copy, TableCopyReport.newBuilder().setPhase(TableCopyReport.Phase.COPYING_ROWS));
      copier.copyRows(memory);
      sendReport(copy, TableCopyReport.newBuilder().setPhase(TableCopyReport.Phase.FINISHED));
    } catch (RuntimeException | Error e) {
      sendReport(copy, TableCopyReport.newBuilder().setFailure(FailureCodec.encodeFailure(e)));
    } finally {
      copiersByUri.remove(copy.getUri());
    }
  }

  private void cancelCopy(String uri) {
    TableCopier copier = copiersByUri.remove(uri);
    if (copier != null) {
      Thread.ofVirtual().name("table-copy-cancellation").start(copier::cancel);
    }
  }

  private void sendReport(TableCopy copy, TableCopyReport.Builder report) {
    services.eventLoop().execute(() -> reportSender.accept(report.setUri(copy.getUri()).build()));
  }
}
