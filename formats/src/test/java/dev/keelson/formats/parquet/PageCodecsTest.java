package dev.keelson.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.formats.parquet.encoding.PageInput;
import java.util.HexFormat;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

class PageCodecsTest {
  @Test
  void decompressesHadoopLz4BlockWithSeveralChunks() {
    // The first block has the chunks "ab" and "c", and the second one has "d".
    byte[] page =
        HexFormat.of()
            .parseHex("00000003" + "00000003206162" + "000000021063" + "00000001" + "000000021064");
    byte[] output = new byte[4];

    PageCodecs.decompressPage(
        CompressionCodec.LZ4, new PageInput(page, 0, page.length), output, output.length);

    assertThat(output).asString(UTF_8).isEqualTo("abcd");
  }
}
