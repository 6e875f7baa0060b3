package dev.keelson.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Groups a sequence that may not fit in memory into lists, for batched or parallel requests. */
public final class ChunkBuffer<T> implements Consumer<T> {
  private final int chunkSize;
  private final Consumer<List<T>> output;
  private List<T> chunk = new ArrayList<>();

  public ChunkBuffer(int chunkSize, Consumer<List<T>> output) {
    this.chunkSize = chunkSize;
    this.output = output;
  }

  @Override
  public void accept(T element) {
    chunk.add(element);
    if (chunk.size() == chunkSize) {
      flush();
    }
  }

  /** Emits the buffered elements, if there are any. */
  public void flush() {
    if (!chunk.isEmpty()) {
      output.accept(chunk);
      chunk = new ArrayList<>();
    }
  }
}
