package dev.keelson.execution.expression.function.datetime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LongColumn;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DigitFormatTest {
  @ParameterizedTest
  @CsvSource({"yyyy-MM-dd, 86400", "dd HH, 3600", "HH:mm, 60", "MM mm:ss, 1"})
  void formatsNearbyTimesLikeJava(String pattern, long resolutionSeconds) {
    long rangeMicros = 3_000_000 * resolutionSeconds;
    long[] times = new Random(1).longs(200, -rangeMicros, rangeMicros).toArray();
    DateTimeFormatter formatter =
        DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);

    BytesColumn texts =
        (BytesColumn)
            DigitFormat.compileFormat(pattern)
                .tryFormatNearbyTimes(new LongColumn(times.length, times, null));

    for (int row = 0; row < times.length; row++) {
      assertThat(texts.getString(row))
          .isEqualTo(formatter.format(Instant.EPOCH.plus(times[row], ChronoUnit.MICROS)));
    }
  }
}
