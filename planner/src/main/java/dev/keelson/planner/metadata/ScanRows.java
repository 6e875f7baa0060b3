package dev.keelson.planner.metadata;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.storage.ObjectUpload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a scan by rows that the planner has computed. Few rows become a part of the plan. More
 * go to a file in the job's directory, so their number is not limited by the leader's memory.
 */
final class ScanRows implements AutoCloseable {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final int VALUE_OVERHEAD_BYTES = 4;

  private final LogicalNode node;
  private final ScanNode scan;
  private final ConnectorContext context;
  private final TableScans scans;
  private final String fileUri;
  private final List<List<@Nullable Object>> bufferedRows = new ArrayList<>();
  private long bufferedBytes;
  private @Nullable ObjectUpload upload;

  ScanRows(LogicalNode node, ConnectorContext context, TableScans scans) {
    this.node = node;
    this.scan = node.getOperator().getScan();
    this.context = context;
    this.scans = scans;
    this.fileUri =
        "%s/snapshots/%s.json"
            .formatted(
                context.getJobDirectory(context.plannedJobId().orElseThrow()), UUID.randomUUID());
  }

  /** Each of {@code rows} has a String, a Long or null for each column of the table. */
  void addRows(List<List<@Nullable Object>> rows) {
    for (List<@Nullable Object> row : rows) {
      bufferedRows.add(row);
      bufferedBytes += VALUE_OVERHEAD_BYTES;
      scan.getColumnsList()
          .forEach(
              column ->
                  bufferedBytes += VALUE_OVERHEAD_BYTES + String.valueOf(row.get(column)).length());
    }
    if (bufferedBytes > MAX_INLINE_BYTES) {
      writeBufferedRows();
    }
  }

  void replaceScan() {
    if (upload == null) {
      node.replaceWith(
          Nodes.createValues(
              node.getTypes(),
              bufferedRows.stream()
                  .map(
                      row ->
                          scan.getColumnsList().stream()
                              .map(column -> createLiteral(row.get(column)))
                              .toList())
                  .toList()));
      return;
    }
    writeBufferedRows();
    upload.complete();
    TableDefinition file = Connectors.locateJsonFile(scan.getTable(), fileUri);
    node.setOperator(node.getOperator().toBuilder().setScan(scan.toBuilder().setTable(file)));
    scans.addScan(node, new ConnectorRegistry(context).createSource(file));
  }

  private void writeBufferedRows() {
    if (upload == null) {
      upload = context.objectStore().createUpload(fileUri);
    }
    try (JsonGenerator json =
        new JsonFactory()
            .setRootValueSeparator("")
            .createGenerator(upload)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)) {
      for (List<@Nullable Object> row : bufferedRows) {
        json.writeStartObject();
        for (int column : scan.getColumnsList()) {
          json.writeFieldName(scan.getTable().getColumns(column).getName());
          json.writeObject(row.get(column));
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bufferedRows.clear();
    bufferedBytes = 0;
  }

  private static Literal createLiteral(@Nullable Object value) {
    return switch (value) {
      case null -> Literal.getDefaultInstance();
      case Long number -> Literal.newBuilder().setLongValue(number).build();
      default -> Expressions.createString((String) value).getLiteral();
    };
  }

  @Override
  public void close() {
    if (upload != null) {
      upload.close();
    }
  }
}
