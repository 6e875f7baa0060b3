package dev.keelson.examples.galvor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import dev.keelson.api.client.SubmitJobRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/** Builds the requests for the SQL scripts of Galvor, a fictitious parcel carrier. */
public final class GalvorJobs {
  public static final List<String> NIGHTLY_OUTPUTS =
      List.of(
          "out_invoice_lines",
          "out_customer_invoices",
          "out_depot_statements",
          "out_scan_exceptions");

  public static final int SCANS_PER_SHIPMENT = 8;
  private static final int SHIPMENTS_PER_CUSTOMER = 50;
  private static final double GOLDEN_RATIO_CONJUGATE = 0.6180339887;

  private GalvorJobs() {}

  /** Returns the job that writes about {@code scanCount} scans and the other input tables. */
  public static SubmitJobRequest createGeneratorRequest(
      long scanCount, long seed, String outputUri) {
    return SubmitJobRequest.forScript(adaptToStorage(readScript("generate.sql"), outputUri))
        .withOptions(
            ImmutableMap.<String, String>builder()
                .putAll(computeGeneratorParameters(scanCount, seed))
                .put("output", outputUri)
                .buildOrThrow());
  }

  static Map<String, String> computeGeneratorParameters(long scanCount, long seed) {
    if (scanCount < SCANS_PER_SHIPMENT) {
      throw new IllegalArgumentException(
          "The scan count is %d; expected at least %d".formatted(scanCount, SCANS_PER_SHIPMENT));
    }
    long shipmentCount = scanCount / SCANS_PER_SHIPMENT;
    long roundedScanCount = shipmentCount * SCANS_PER_SHIPMENT;
    return Map.of(
        "seed",
        Long.toString(seed),
        "scan_count",
        Long.toString(roundedScanCount),
        "shipment_count",
        Long.toString(shipmentCount),
        "customer_count",
        Long.toString(Math.max(1, shipmentCount / SHIPMENTS_PER_CUSTOMER)),
        "stride",
        Long.toString(findCoprimeStride(roundedScanCount)));
  }

  public static SubmitJobRequest createNightlyRequest(
      String inputUri, String outputUri, Map<String, String> jobOptions) {
    return new GalvorInput.Stored(inputUri).createNightlyRequest(outputUri, jobOptions);
  }

  /**
   * Returns {@code script} for input tables in {@code inputUri}. On S3 they are Delta tables
   * instead of Parquet directories, because an object store cannot publish a directory atomically.
   */
  static String adaptToStorage(String script, String inputUri) {
    return inputUri.startsWith("s3://")
        ? script.replaceAll("'filesystem'(, 'path' = '[^']*'), 'format' = 'parquet'", "'delta'$1")
        : script;
  }

  public static SubmitJobRequest createRequest(String scriptName, Map<String, String> options) {
    return SubmitJobRequest.forScript(readScript(scriptName)).withOptions(options);
  }

  public static String readScript(String scriptName) {
    try (InputStream input =
        requireNonNull(GalvorJobs.class.getResourceAsStream("/galvor/" + scriptName), scriptName)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a stride coprime with {@code modulus} whose product with any smaller index fits in a
   * long.
   */
  static long findCoprimeStride(long modulus) {
    long stride = (long) (Math.min(modulus, Long.MAX_VALUE / modulus) * GOLDEN_RATIO_CONJUGATE) | 1;
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(modulus)).equals(BigInteger.ONE)) {
      stride += 2;
    }
    return stride;
  }
}
