package dev.keelson.execution.stream.bounded;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.spi.read.VersionedSource;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A scan of a bounded table's current version, instead of the one that the job has pinned. */
public final class CurrentScan {
  private final ConnectorContext context;
  private final ScanNode scan;
  private final int[] columns;
  private final TableSource.Bounded source;
  private final Supplier<List<Split>> splits;

  /** {@code context} names the job in whose directory a temporary copy may be stored. */
  public CurrentScan(ConnectorContext context, ScanNode scan, List<Expression> conditions) {
    this.context = context;
    this.scan = scan;
    columns = Ints.toArray(scan.getColumnsList());
    source = (TableSource.Bounded) new ConnectorRegistry(context).createSource(scan.getTable());
    splits = Suppliers.memoize(() -> source.listSplits(columns, conditions));
  }

  /** Returns a text that changes whenever the rows do. */
  public String readVersion() {
    if (source instanceof VersionedSource versioned) {
      return versioned.readVersion();
    }
    Hasher hasher = Hashing.sha256().newHasher();
    splits.get().forEach(split -> hasher.putBytes(split.descriptor().asReadOnlyByteBuffer()));
    return hasher.hash().toString();
  }

  /**
   * Returns whether {@link #emitRows} emits exactly the version that {@link #readVersion} names.
   */
  public boolean hasFixedRows() {
    return !(source instanceof TableSource.Copied);
  }

  public void emitRows(BatchConsumer output) {
    List<Split> currentSplits = splits.get();
    Runnable read =
        () -> currentSplits.forEach(split -> source.readSplit(split.descriptor(), columns, output));
    if (!(source instanceof TableSource.Copied copied && copied.needsCopy())) {
      read.run();
      return;
    }
    TableCopy copy =
        copied.describeCopy().toBuilder()
            .setTable(scan.getTable())
            .addAllColumns(scan.getColumnsList())
            .build();
    try (TableCopier copier = copied.createCopier(copy);
        MemoryReservation memory = context.createMemoryReservation()) {
      copier.openSnapshot();
      copier.copyRows(memory);
      read.run();
    } finally {
      context.objectStore().deleteDirectory(copy.getUri(), Set.of());
    }
  }
}
