package dev.keelson.connectors.iceberg;

import com.google.common.reflect.Reflection;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.iceberg.metadata.CatalogTable;
import dev.keelson.connectors.iceberg.metadata.IcebergFormat;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableFormatContract;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import dev.keelson.testservices.IcebergCatalogServer;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

final class IcebergFormatContractTest extends TableFormatContract {
  private static IcebergCatalogServer server;
  private CatalogFixture catalog;
  private TableDefinition table;

  @BeforeAll
  static void startServer() throws IOException {
    server = IcebergCatalogServer.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  protected Map<String, String> defineOptions() {
    catalog = new CatalogFixture(new TestTables(directory), server.getUri());
    stageTable();
    return table.getOptionsMap();
  }

  private void stageTable() {
    table = catalog.stageTable(DECLARATION.toBuilder().putOptions("format-version", "3").build());
  }

  /**
   * A definition pins one table, so this format follows the definition that {@link #dropTable}
   * stages.
   */
  @Override
  protected TableFormat createFormat(TableOptions options) {
    return new IcebergFormat(
        context,
        options,
        context.objectStore(),
        Reflection.newProxy(
            CatalogTable.class,
            (_, method, arguments) -> method.invoke(catalog.openTable(table), arguments)));
  }

  @Override
  protected void dropTable() {
    catalog.openTable(table).getCatalog().dropTable(catalog.openTable(table).getIdentifier());
    stageTable();
  }

  @Override
  protected void expireHistory() {
    catalog.expireSnapshots(table);
  }

  @Override
  protected boolean tracksSupersededFiles() {
    return false;
  }
}
