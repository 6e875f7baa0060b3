package dev.keelson.connectors.file.manifest;

import dev.keelson.columnar.Cancellation;
import dev.keelson.connectors.encoding.Zlib;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.formats.FileRange;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.ManifestIndex;
import dev.keelson.protocol.connector.ManifestPage;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.storage.ObjectUpload;
import java.util.List;

/** Writes the file ranges of a scan to storage, in parts of about equal cost. */
final class ManifestWriter implements AutoCloseable {
  /** The leader keeps up to one task per part. */
  private static final int MAX_PART_COUNT = 1 << 18;

  private static final long MIN_PART_ROWS = 250_000;

  /** Opening a file takes about as long as reading this many rows. */
  private static final long OPEN_COST_ROWS = 25_000;

  private static final int PARTS_PER_PAGE = 32;

  private final ObjectUpload upload;
  private final long targetPartRows;
  private final ManifestIndex.Builder index =
      ManifestIndex.newBuilder().setPartsPerPage(PARTS_PER_PAGE);
  private final ManifestPage.Builder page = ManifestPage.newBuilder();
  private final ManifestPage.Part.Builder part = ManifestPage.Part.newBuilder();
  private long partCostRows;
  private long totalCostRows;
  private long rowCount;
  private long byteCount;

  ManifestWriter(ObjectUpload upload, long fileCount, double estimatedRowCount) {
    this.upload = upload;
    targetPartRows =
        Math.max(
            MIN_PART_ROWS,
            (long)
                Math.ceil(
                    (estimatedRowCount + (double) fileCount * OPEN_COST_ROWS) / MAX_PART_COUNT));
  }

  long getTargetPartRows() {
    return targetPartRows;
  }

  void addFile(FileSplit file, List<FileRange> ranges) {
    partCostRows += OPEN_COST_ROWS;
    for (FileRange range : ranges) {
      part.addEntries(file.toBuilder().setStart(range.start()).setEnd(range.end()));
      rowCount += range.rowCount();
      byteCount += range.byteCount();
      partCostRows += range.rowCount();
      if (partCostRows >= targetPartRows) {
        finishPart();
      }
    }
  }

  /** Returns the scan's split, of whose rows {@code conditions} retain {@code retainedFraction}. */
  Split completeSplit(FileSplit template, List<Expression> conditions, double retainedFraction) {
    if (part.getEntriesCount() > 0 || index.getPartCount() == 0) {
      finishPart();
    }
    if (page.getPartsCount() > 0) {
      writePage();
    }
    conditions.forEach(condition -> index.addConditions(condition.toByteString()));
    // A manifest is never rewritten, but a restored copy has another version.
    DataFile manifest = new DataFile(upload.complete().ignoreVersion(), List.of());
    return new Split(
        manifest.encodeFile(template).setManifest(index).build().toByteString(),
        (long) Math.ceil(rowCount * retainedFraction),
        (long) Math.ceil(byteCount * retainedFraction),
        "",
        index.getPartCount(),
        totalCostRows / index.getPartCount());
  }

  @Override
  public void close() {
    upload.close();
  }

  private void finishPart() {
    page.addParts(part.build());
    part.clear();
    index.setPartCount(index.getPartCount() + 1);
    totalCostRows += partCostRows;
    partCostRows = 0;
    if (page.getPartsCount() == PARTS_PER_PAGE) {
      writePage();
    }
  }

  private void writePage() {
    Cancellation.checkInterrupt();
    byte[] content = Zlib.compressBytes(page.build().toByteArray());
    upload.write(content, 0, content.length);
    index.addPageLengths(content.length);
    page.clear();
  }
}
