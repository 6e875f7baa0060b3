package dev.keelson.connectors.file.metadata;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.keelson.columnar.Cancellation;
import dev.keelson.connectors.encoding.Zlib;
import dev.keelson.storage.ObjectMetadata;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** An immutable list of objects in the order of their URIs, at about 60 bytes each. Thread-safe. */
final class CompressedObjectList extends AbstractList<ObjectMetadata> {
  private static final int CHUNK_SIZE = 128;
  private static final int RUN_SIZE = 16_384;
  private static final Comparator<ObjectMetadata> ORDER = Comparator.comparing(ObjectMetadata::uri);

  private record DecodedChunk(int index, List<ObjectMetadata> objects) {}

  private final String uriPrefix;
  private final List<byte[]> chunks = new ArrayList<>();
  private int size;
  private volatile DecodedChunk lastChunk = new DecodedChunk(-1, List.of());

  /** Sorts objects whose URIs have a common prefix, by merging compressed runs. */
  static final class Builder {
    private final String uriPrefix;
    private final List<List<ObjectMetadata>> runs = new ArrayList<>();
    private final List<ObjectMetadata> buffer = new ArrayList<>();

    Builder(String uriPrefix) {
      this.uriPrefix = uriPrefix;
    }

    void addObject(ObjectMetadata object) {
      buffer.add(object);
      if (buffer.size() == RUN_SIZE) {
        buffer.sort(ORDER);
        runs.add(new CompressedObjectList(uriPrefix, buffer.iterator()));
        buffer.clear();
      }
    }

    List<ObjectMetadata> buildList() {
      buffer.sort(ORDER);
      runs.add(buffer);
      return runs.size() == 1
          ? buffer
          : new CompressedObjectList(
              uriPrefix, Iterators.mergeSorted(Lists.transform(runs, List::iterator), ORDER));
    }
  }

  private CompressedObjectList(String uriPrefix, Iterator<ObjectMetadata> objects) {
    this.uriPrefix = uriPrefix;
    Iterators.partition(objects, CHUNK_SIZE).forEachRemaining(this::addChunk);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public ObjectMetadata get(int index) {
    DecodedChunk chunk = lastChunk;
    if (chunk.index() != index / CHUNK_SIZE) {
      chunk = new DecodedChunk(index / CHUNK_SIZE, decodeChunk(chunks.get(index / CHUNK_SIZE)));
      lastChunk = chunk;
    }
    return chunk.objects().get(index % CHUNK_SIZE);
  }

  private void addChunk(List<ObjectMetadata> objects) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(content);
    try {
      for (ObjectMetadata object : objects) {
        Preconditions.checkArgument(object.uri().startsWith(uriPrefix), object.uri());
        output.writeStringNoTag(object.uri().substring(uriPrefix.length()));
        output.writeInt64NoTag(object.length());
        output.writeStringNoTag(object.version());
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Cancellation.checkInterrupt();
    chunks.add(Zlib.compressBytes(content.toByteArray()));
    size += objects.size();
  }

  private List<ObjectMetadata> decodeChunk(byte[] chunk) {
    Cancellation.checkInterrupt();
    CodedInputStream input = CodedInputStream.newInstance(Zlib.decompressBytes(chunk, "A listing"));
    List<ObjectMetadata> objects = new ArrayList<>(CHUNK_SIZE);
    try {
      while (!input.isAtEnd()) {
        objects.add(
            new ObjectMetadata(
                uriPrefix + input.readString(), input.readInt64(), input.readString()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return objects;
  }
}
