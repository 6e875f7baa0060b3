package dev.keelson.examples.galvor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates the billing stream's JSON events and keeps the totals that they add up to. Depots are
 * Zipf-like, and 1% of the events repeat an earlier one. Not thread-safe.
 */
public final class ScanEvents {
  private static final int DEPOT_COUNT = 2000;
  private static final int DAY_COUNT = 4;
  private static final int CUSTOMER_COUNT = 250_000;
  private static final int MAX_RETRANSMISSION_DISTANCE = 10_000;
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 1);
  private static final List<String> DATE_TEXTS =
      IntStream.range(0, DAY_COUNT).mapToObj(day -> FIRST_DATE.plusDays(day).toString()).toList();
  private static final List<String> SCAN_TYPES =
      List.of("PICKUP", "DEPART", "ARRIVE", "DEPART", "ARRIVE", "DEPART", "ARRIVE", "DELIVERED");
  private static final byte[] HEX_DIGITS = "0123456789ABCDEF".getBytes(UTF_8);
  private static final int MAX_EVENT_BYTES = 256;

  /**
   * A shard takes this many consecutive ids, so that its events compress like those of a single
   * generator.
   */
  private static final int ID_BLOCK_SIZE = 1024;

  private final SplittableRandom retransmissions;
  private final long scanSeed;
  private final long[] scanCounts = new long[(DEPOT_COUNT + 1) * DAY_COUNT];
  private final long[] billedCents = new long[scanCounts.length];
  private final byte[] json = new byte[MAX_EVENT_BYTES];
  private int jsonLength;
  private final boolean isDeduplicated;
  private final int shardIndex;
  private final int shardCount;
  private long scanCount;
  private long countedEventCount;

  public ScanEvents(long seed) {
    this(seed, false);
  }

  /** Creates a generator whose totals ignore retransmissions if {@code isDeduplicated}. */
  public ScanEvents(long seed, boolean isDeduplicated) {
    this(seed, isDeduplicated, 0, 1);
  }

  /** Creates one of {@code shardCount} generators whose scan ids are disjoint. */
  public ScanEvents(long seed, boolean isDeduplicated, int shardIndex, int shardCount) {
    this.isDeduplicated = isDeduplicated;
    this.shardIndex = shardIndex;
    this.shardCount = shardCount;
    retransmissions = new SplittableRandom(seed);
    scanSeed = retransmissions.nextLong();
  }

  /** Returns the next event: one JSON object of about 190 bytes, without a line break. */
  public byte[] generateEvent() {
    boolean isRetransmission = scanCount > 0 && retransmissions.nextInt(100) == 0;
    long scanIndex =
        isRetransmission
            ? scanCount
                - 1
                - retransmissions.nextLong(Math.min(scanCount, MAX_RETRANSMISSION_DISTANCE))
            : scanCount++;
    long scanId =
        (scanIndex / ID_BLOCK_SIZE * shardCount + shardIndex) * ID_BLOCK_SIZE
            + scanIndex % ID_BLOCK_SIZE;
    SplittableRandom random = new SplittableRandom(scanSeed + scanId);
    int depotId = drawZipf(random, DEPOT_COUNT);
    int day = random.nextInt(DAY_COUNT);
    int feeCents = 5 + random.nextInt(40);
    if (!isRetransmission || !isDeduplicated) {
      countedEventCount++;
      scanCounts[depotId * DAY_COUNT + day]++;
      billedCents[depotId * DAY_COUNT + day] += feeCents;
    }

    long shipmentId = 1 + scanId / SCAN_TYPES.size();
    jsonLength = 0;
    appendNumber("{\"scan_id\":", scanId);
    appendNumber(",\"shipment_id\":", shipmentId);
    appendNumber(",\"depot_id\":", depotId);
    appendNumber(",\"customer_id\":", drawZipf(random, CUSTOMER_COUNT));
    appendText(",\"scan_time\":\"");
    appendText(DATE_TEXTS.get(day));
    appendTimeField(' ', random.nextInt(24));
    appendTimeField(':', random.nextInt(60));
    appendTimeField(':', random.nextInt(60));
    appendTimeField('.', random.nextInt(100));
    appendDigits(random.nextInt(10), 1);
    appendText("\",\"scan_type\":\"");
    appendText(SCAN_TYPES.get((int) (scanIndex % SCAN_TYPES.size())));
    appendNumber("\",\"weight_grams\":", 99 + drawZipf(random, 40_000));
    appendText(",\"barcode\":\"GV");
    appendHexDigits(random.nextLong());
    appendDigits(shipmentId % 97, 2);
    appendNumber("\",\"fee_cents\":", feeCents);
    json[jsonLength++] = '}';
    return Arrays.copyOf(json, jsonLength);
  }

  /** Returns the count of events that the totals include. */
  public long getCountedEventCount() {
    return countedEventCount;
  }

  /** Returns the result of the billing query over all events so far. */
  public Set<DepotTotal> getExpectedTotals() {
    return IntStream.range(0, scanCounts.length)
        .filter(index -> scanCounts[index] > 0)
        .mapToObj(
            index ->
                new DepotTotal(
                    index / DAY_COUNT,
                    FIRST_DATE.plusDays(index % DAY_COUNT),
                    scanCounts[index],
                    billedCents[index]))
        .collect(Collectors.toSet());
  }

  @SuppressWarnings("deprecation") // The text is ASCII, and the other methods allocate.
  private void appendText(String text) {
    text.getBytes(0, text.length(), json, jsonLength);
    jsonLength += text.length();
  }

  private void appendNumber(String prefix, long value) {
    appendText(prefix);
    appendDigits(value, 1 + LongMath.log10(Math.max(1, value), RoundingMode.FLOOR));
  }

  private void appendTimeField(char separator, int value) {
    json[jsonLength++] = (byte) separator;
    json[jsonLength++] = (byte) ('0' + value / 10);
    json[jsonLength++] = (byte) ('0' + value % 10);
  }

  private void appendDigits(long value, int digitCount) {
    long rest = value;
    for (int index = jsonLength + digitCount - 1; index >= jsonLength; index--) {
      json[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    jsonLength += digitCount;
  }

  private void appendHexDigits(long value) {
    for (int shift = Long.SIZE - 4; shift >= 0; shift -= 4) {
      json[jsonLength++] = HEX_DIGITS[(int) (value >>> shift) & 0xF];
    }
  }

  private static int drawZipf(SplittableRandom random, int maxValue) {
    return Math.min(maxValue, (int) Math.pow(maxValue + 1, random.nextDouble()));
  }
}
