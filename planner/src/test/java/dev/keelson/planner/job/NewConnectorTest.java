package dev.keelson.planner.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a connector that consists of this file and one line in {@code META-INF/services}. */
public class NewConnectorTest {
  private static final String SCRIPT =
      "CREATE TABLE entries (cents BIGINT %s) WITH ('connector' = 'ledger', 'account' = '%s'); SELECT SUM(cents) FROM entries";

  @TempDir Path directory;

  @Test
  void readsTableOfNewConnector() {
    assertThat(LocalJobRunner.runScript(SCRIPT.formatted("", "a"), directory).getRows())
        .containsExactly(List.of(30L));
  }

  @Test
  void appliesDeclaredCapability() {
    assertThatThrownBy(
            () -> LocalJobRunner.runScript(SCRIPT.formatted(", rate DECIMAL", "a"), directory))
        .hasMessageContaining("without a precision");
  }

  @Test
  void protectsVariablesInDeclaredLocation() {
    assertThatThrownBy(
            () -> LocalJobRunner.runScript(SCRIPT.formatted("", "${env:ACCOUNT}"), directory))
        .hasMessageContaining("Option 'account' reads environment variable ACCOUNT");
  }

  public static final class LedgerConnector implements Connector {
    @Override
    public String getName() {
      return "ledger";
    }

    @Override
    public Set<TableCapability> getCapabilities(TableDefinition table) {
      return Set.of(TableCapability.HAS_TEXT_VALUES);
    }

    @Override
    public List<String> getLocationKeys() {
      return List.of("account");
    }

    @Override
    public TableSource createSource(TableDefinition table, ConnectorContext context) {
      return new LedgerSource(table);
    }

    @Override
    public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "A ledger is read-only");
    }
  }

  private record LedgerSource(TableDefinition table) implements TableSource.Bounded {
    @Override
    public List<Field> getColumns() {
      return TableColumns.getDeclaredColumns(table);
    }

    @Override
    public List<Split> listSplits(int[] columns, List<Expression> conditions) {
      return List.of(new Split(ByteString.EMPTY, 2, 2 * Long.BYTES));
    }

    @Override
    public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
      output.addBatch(
          new RowBatch(2, new LongColumn(2, new long[] {10, 20}, null)).selectColumns(columns));
    }
  }
}
