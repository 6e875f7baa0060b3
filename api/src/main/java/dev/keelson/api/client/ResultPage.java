package dev.keelson.api.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@code GET /api/v1/jobs/{id}/result}: consecutive rows of a query result.
 *
 * @param rows each value as {@code CAST(value AS VARCHAR)} formats it, or null
 * @param nextPageToken the {@code pageToken} parameter of the next request; null on the last page
 */
public record ResultPage(
    List<ResultColumn> columns, List<List<@Nullable String>> rows, @Nullable String nextPageToken) {
  /**
   * The HTTP header with {@code nextPageToken} in every format, or {@link #END_TOKEN} on the last
   * page.
   */
  public static final String NEXT_TOKEN_HEADER = "Keelson-Next-Page-Token";

  public static final String END_TOKEN = "end";

  /** The HTTP header with the number of values of the {@code segment} parameter. */
  public static final String SEGMENT_COUNT_HEADER = "Keelson-Segment-Count";

  /** A result column; {@code type} is a SQL type name such as {@code DECIMAL(12, 2)}. */
  public record ResultColumn(String name, String type) {}
}
