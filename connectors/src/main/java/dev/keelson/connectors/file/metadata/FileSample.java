package dev.keelson.connectors.file.metadata;

import com.google.common.collect.Lists;
import dev.keelson.protocol.connector.FileSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The totals of a sequence of files, and evenly spaced files from it, in constant memory. */
public final class FileSample {
  private static final int MAX_SAMPLE_SIZE = 48;

  private List<FileSplit> files = new ArrayList<>();
  private FileSplit lastFile = FileSplit.getDefaultInstance();
  private long stride = 1;
  private long fileCount;
  private long byteCount;

  public void addFile(FileSplit file) {
    if (fileCount++ % stride == 0) {
      files.add(file);
    }
    if (files.size() > MAX_SAMPLE_SIZE) {
      files = new ArrayList<>(Lists.transform(Lists.partition(files, 2), List::getFirst));
      stride *= 2;
    }
    lastFile = file;
    byteCount += file.getLength();
  }

  /** Returns the sample, which includes the first and the last file. */
  public List<FileSplit> listFiles() {
    return files.isEmpty()
        ? List.of()
        : Stream.concat(files.stream(), Stream.of(lastFile)).distinct().toList();
  }

  public long getFileCount() {
    return fileCount;
  }

  public long getByteCount() {
    return byteCount;
  }
}
