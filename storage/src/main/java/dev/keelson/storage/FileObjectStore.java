package dev.keelson.storage;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Objects as files of a local or shared POSIX file system. The version is the modification time.
 */
final class FileObjectStore implements ObjectStore {
  /** The JDK keeps a direct buffer per thread as large as that thread's largest heap transfer. */
  static final int MAX_TRANSFER_BYTES = 256 * 1024;

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    try {
      BasicFileAttributes attributes = LocalFiles.readAttributes(ObjectUris.toPath(uri));
      return attributes.isRegularFile()
          ? Optional.of(toMetadata(uri, attributes))
          : Optional.empty();
    } catch (IOException e) {
      return getEmptyIfAbsent(uri, e);
    }
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    List<ObjectMetadata> objects = new ArrayList<>();
    visitObjects(directoryUri, objects::add);
    objects.sort(Comparator.comparing(ObjectMetadata::uri));
    return objects;
  }

  @Override
  public void visitObjects(String directoryUri, Consumer<ObjectMetadata> visitor) {
    Path root = ObjectUris.toPath(directoryUri);
    walkDirectory(
        directoryUri,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        new ConcurrentVisitor() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            Cancellation.checkInterrupt();
            if (attributes.isRegularFile() && !file.equals(root) && !isTemporary(file)) {
              visitor.accept(toMetadata(ObjectUris.FILE_PREFIX + file, attributes));
            }
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /**
   * Reads the attributes of only the entries that it returns, since a directory can have millions.
   */
  @Override
  public List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    List<ObjectMetadata> objects = new ArrayList<>();
    try (DirectoryStream<Path> entries =
        LocalFiles.lookUpUncached(ObjectUris.toPath(directoryUri), Files::newDirectoryStream)) {
      for (Path entry : entries) {
        Cancellation.checkInterrupt();
        String uri = ObjectUris.FILE_PREFIX + entry;
        if ((uri.compareTo(startUri) > 0 || startUri.startsWith(uri)) && !isTemporary(entry)) {
          getMetadata(uri).ifPresentOrElse(objects::add, () -> objects.addAll(listObjects(uri)));
        }
      }
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    } catch (IOException e) {
      throw LocalFiles.translateFailure("list", directoryUri, e);
    } catch (DirectoryIteratorException e) {
      throw LocalFiles.translateFailure("list", directoryUri, requireNonNull(e.getCause()));
    }
    objects.removeIf(object -> object.uri().compareTo(startUri) <= 0);
    objects.sort(Comparator.comparing(ObjectMetadata::uri));
    return objects;
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    try (FileChannel channel = openFile(uri)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(channel.size()));
      if (!readFully(channel, 0, content)) {
        throw new KeelsonException(
            ErrorCode.INPUT_CHANGED, uri + " was truncated while being read");
      }
      return Optional.of(content.array());
    } catch (IOException e) {
      return getEmptyIfAbsent(uri, e);
    }
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    ObjectRanges.checkRange(object, position, destination.remaining());
    try (FileChannel channel = openFile(object.uri())) {
      // The version is read last, so that it also covers a change during the read.
      if (!readFully(channel, position, destination)
          || (!object.version().equals(ObjectMetadata.ANY_VERSION)
              && getMetadata(object.uri())
                  .filter(
                      current ->
                          object.isVersionIgnored()
                              ? current.length() == object.length()
                              : current.equals(object))
                  .isEmpty())) {
        throw ObjectRanges.createChangedError(object);
      }
    } catch (NoSuchFileException e) {
      throw ObjectRanges.createChangedError(object);
    } catch (IOException e) {
      throw LocalFiles.translateFailure("read", object.uri(), e);
    }
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    try (FileUpload upload = new FileUpload(uri)) {
      upload.write(content, 0, content.length);
      upload.complete();
    }
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    return new FileUpload(uri);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    try (FileUpload upload = new FileUpload(uri)) {
      upload.write(content, 0, content.length);
      return upload.completeIfAbsent() || Arrays.equals(readObject(uri).orElse(null), content);
    }
  }

  @Override
  public void deleteObject(String uri) {
    try {
      Files.deleteIfExists(ObjectUris.toPath(uri));
    } catch (IOException e) {
      throw LocalFiles.translateFailure("delete", uri, e);
    }
  }

  @Override
  public void deleteDirectory(String directoryUri, Predicate<String> isRetained) {
    walkDirectory(
        directoryUri,
        Set.of(),
        new ConcurrentVisitor() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (!isRetained.test(ObjectUris.FILE_PREFIX + file)) {
              Files.deleteIfExists(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure)
              throws IOException {
            try {
              Files.deleteIfExists(directory);
            } catch (DirectoryNotEmptyException e) {
              // It holds a retained file, or a file of a writer that is still running.
            }
            return super.postVisitDirectory(directory, failure);
          }
        });
  }

  static ObjectMetadata toMetadata(String uri, BasicFileAttributes attributes) {
    return new ObjectMetadata(
        uri,
        attributes.size(),
        Long.toString(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS)),
        attributes.lastModifiedTime().toMillis());
  }

  private static FileChannel openFile(String uri) throws IOException {
    return LocalFiles.lookUpUncached(ObjectUris.toPath(uri), FileChannel::open);
  }

  private static boolean isTemporary(Path file) {
    return String.valueOf(file.getFileName()).startsWith(FileUpload.TEMPORARY_PREFIX);
  }

  /** Returns false if the file ends before {@code destination} is full. */
  private static boolean readFully(FileChannel channel, long position, ByteBuffer destination)
      throws IOException {
    long fileOffset = position - destination.position();
    while (destination.hasRemaining()) {
      int start = destination.position();
      ByteBuffer slice =
          destination.slice(start, Math.min(destination.remaining(), MAX_TRANSFER_BYTES));
      int count = channel.read(slice, fileOffset + start);
      if (count < 0) {
        return false;
      }
      destination.position(start + count);
    }
    return true;
  }

  private static <T> Optional<T> getEmptyIfAbsent(String uri, IOException failure) {
    if (isAbsent(ObjectUris.toPath(uri), failure)) {
      return Optional.empty();
    }
    throw LocalFiles.translateFailure("read", uri, failure);
  }

  /** Returns whether {@code failure} means that {@code path} does not exist. */
  private static boolean isAbsent(Path path, IOException failure) {
    // The JDK has no exception type for an ancestor that is a regular file (ENOTDIR).
    for (Path ancestor = path.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
      if (failure instanceof NoSuchFileException || Files.isRegularFile(ancestor)) {
        return true;
      }
    }
    return false;
  }

  private static void walkDirectory(
      String directoryUri, Set<FileVisitOption> options, ConcurrentVisitor visitor) {
    Path root = ObjectUris.toPath(directoryUri);
    try {
      LocalFiles.readAttributes(root);
    } catch (IOException e) {
      if (isAbsent(root, e)) {
        return;
      }
    }
    try {
      Files.walkFileTree(root, options, Integer.MAX_VALUE, visitor);
    } catch (IOException e) {
      throw LocalFiles.translateFailure("traverse", directoryUri, e);
    }
  }

  /** Skips the entries that do not exist, or that another process deletes during the traversal. */
  private static class ConcurrentVisitor extends SimpleFileVisitor<Path> {
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
      if (isAbsent(file, failure)) {
        return FileVisitResult.CONTINUE;
      }
      throw failure;
    }
  }
}
