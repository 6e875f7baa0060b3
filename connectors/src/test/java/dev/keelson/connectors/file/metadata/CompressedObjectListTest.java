package dev.keelson.connectors.file.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CompressedObjectListTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 16_383, 16_384, 16_385, 50_000})
  void equalsTheSortedObjects(int objectCount) {
    Random random = new Random(objectCount);
    List<ObjectMetadata> expected = new ArrayList<>();
    for (int index = 0; index < objectCount; index++) {
      String name =
          Character.toString(random.nextBoolean() ? 'a' + random.nextInt(900) : 0x1F600)
              + random.nextInt()
              + "/"
              + index;
      expected.add(
          new ObjectMetadata(
              "s3://bucket/" + name, random.nextLong(1L << 40), "v" + random.nextLong()));
    }
    CompressedObjectList.Builder builder = new CompressedObjectList.Builder("s3://bucket");
    expected.forEach(builder::addObject);
    expected.sort(Comparator.comparing(ObjectMetadata::uri));

    List<ObjectMetadata> objects = builder.buildList();

    assertThat(objects).isEqualTo(expected);
    assertThat(FileListing.selectSample(objects.reversed(), 77))
        .isEqualTo(FileListing.selectSample(expected.reversed(), 77));
  }
}
