package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShortBytesTest {
  @Test
  void preservesComponentsOfEachLengthNearTheEndsOfTheirArrays() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      List<byte @Nullable []> expectedValues = new ArrayList<>();
      ByteWriter components = new ByteWriter(random.nextInt(40));
      for (int count = random.nextInt(8); count > 0; count--) {
        int start = random.nextInt(3);
        int length = random.nextBoolean() ? random.nextInt(20) : random.nextInt(125, 131);
        byte[] source = new byte[start + length + random.nextInt(20)];
        random.nextBytes(source);
        NestedValues.writeBytesComponent(source, start, length, components);
        expectedValues.add(Arrays.copyOfRange(source, start, start + length));
        if (random.nextInt(4) == 0) {
          components.writeByte(0);
          expectedValues.add(null);
        }
      }

      BytesColumnBuilder builder = new BytesColumnBuilder(0);
      for (ByteReader input = new ByteReader(components.toByteArray()); input.hasRemaining(); ) {
        NestedValues.readComponent(input, builder);
      }

      BytesColumn array =
          new BytesColumn(1, components.toByteArray(), new int[] {0, components.getSize()}, null);
      int[] rowOffsets = new int[2];
      BytesColumn elements =
          NestedValues.readBytesElements(array, components.getSize(), rowOffsets);

      assertThat(rowOffsets).containsExactly(0, expectedValues.size());
      for (BytesColumn column : List.of(builder.build(), elements)) {
        assertThat(column.getRowCount()).isEqualTo(expectedValues.size());
        for (int rowIndex = 0; rowIndex < expectedValues.size(); rowIndex++) {
          assertThat(column.isNull(rowIndex) ? null : column.getBytes(rowIndex))
              .isEqualTo(expectedValues.get(rowIndex));
        }
      }
    }
  }
}
