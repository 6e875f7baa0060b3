package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowIds;
import dev.keelson.storage.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class DeletionVectorTest {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  /** The file has two row groups. */
  private static final int ROW_COUNT = 530_000;

  /** A UUID of the bytes 0 to 15, and its Z85 text. */
  private static final String FILE_NAME =
      "deletion_vector_00010203-0405-0607-0809-0a0b0c0d0e0f.bin";

  private static final String ENCODED_UUID = "009c61o!#m2NH?C3>iWS";

  /** The Z85 text of a bitmap of the rows 1 and 3. */
  private static final String INLINE_BITMAP = "^Bg9^0rr910000000000iXQKl0rr91000315c8Xg0rri4";

  @TempDir private Path directory;
  private final TestTables tables = new TestTables(new ObjectStores(Map.of()), "file:///unused");
  private TableDefinition table;
  private ObjectNode file;
  private int version;

  @BeforeEach
  void createTable() throws IOException {
    table = TestTables.defineTable(COLUMNS, "connector", "delta", "path", directory.toString());
    tables.writeRows(
        table,
        SinkDefinition.Mode.CREATE,
        LongStream.range(0, ROW_COUNT).mapToObj(id -> TestTables.createRow(id)).toList());
    file =
        (ObjectNode)
            Files.readAllLines(getCommitPath()).stream()
                .map(text -> DeltaJson.parseJson(text, "log"))
                .filter(entry -> entry.has("add"))
                .findFirst()
                .orElseThrow()
                .get("add");
  }

  @Test
  void omitsRowsOfLatestVector() throws IOException {
    replaceVector(
        DeltaJson.createObject()
            .put("storageType", "i")
            .put("pathOrInlineDv", INLINE_BITMAP)
            .put("sizeInBytes", 36));
    assertThat(listMissingIds()).containsExactly(1, 3);

    replaceVector(writeVectorFile(0, 4096, 524_287, 524_288, ROW_COUNT - 1));
    assertThat(listMissingIds()).containsExactly(0, 4096, 524_287, 524_288, ROW_COUNT - 1);
  }

  @Test
  void countsDeletedRowsInRowPositions() throws IOException {
    replaceVector(writeVectorFile(0, 4096, 524_287, 524_288));

    List<List<Object>> rows =
        tables.readRows(
            table.toBuilder()
                .addAllColumns(TypeCodec.encodeFields(RowIds.COLUMNS))
                .setHasRowIds(true)
                .build());

    assertThat(rows.stream().filter(row -> row.getFirst().equals(row.getLast())).count())
        .isEqualTo(rows.size())
        .isEqualTo(ROW_COUNT - 4);
  }

  @Test
  void refusesCorruptVector() throws IOException {
    replaceVector(writeVectorFile(7));
    byte[] content = Files.readAllBytes(directory.resolve("ab/" + FILE_NAME));
    content[content.length - 5]++;
    Files.write(directory.resolve("ab/" + FILE_NAME), content);

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), FILE_NAME, "checksum");
  }

  private ObjectNode writeVectorFile(int... rowIndexes) throws IOException {
    RoaringBitmap rows = RoaringBitmap.bitmapOf(rowIndexes);
    ByteBuffer bitmap =
        ByteBuffer.allocate(16 + rows.serializedSizeInBytes()).order(ByteOrder.LITTLE_ENDIAN);
    rows.serialize(bitmap.putInt(1681511377).putLong(1).putInt(0));
    CRC32 checksum = new CRC32();
    checksum.update(bitmap.array());
    ByteBuffer content =
        ByteBuffer.allocate(9 + bitmap.capacity())
            .put((byte) 1)
            .putInt(bitmap.capacity())
            .put(bitmap.array())
            .putInt((int) checksum.getValue());
    Files.write(
        Files.createDirectories(directory.resolve("ab")).resolve(FILE_NAME), content.array());
    return DeltaJson.createObject()
        .put("storageType", "u")
        .put("pathOrInlineDv", "ab" + ENCODED_UUID)
        .put("offset", 1)
        .put("sizeInBytes", bitmap.capacity());
  }

  /** Adds the file with {@code vector}, and then removes it with its previous one. */
  private void replaceVector(ObjectNode vector) throws IOException {
    ObjectNode removal = DeltaJson.createEntry("remove", file);
    file = file.deepCopy().set("deletionVector", vector);
    version++;
    Files.writeString(getCommitPath(), DeltaJson.createEntry("add", file) + "\n" + removal);
  }

  private int[] listMissingIds() {
    BitSet ids = new BitSet();
    tables.readRows(table).forEach(row -> ids.set(((Long) row.getFirst()).intValue()));
    ids.flip(0, ROW_COUNT);
    return ids.stream().toArray();
  }

  private Path getCommitPath() {
    return directory.resolve("_delta_log/%020d.json".formatted(version));
  }
}
