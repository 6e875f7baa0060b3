package dev.keelson.execution;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Loads a job's classes from the contents of its JARs, which need no local file. */
public class JarClassLoader extends ClassLoader {
  /** The limit on the uncompressed size of a job's JARs. */
  public static final int MAX_BYTE_COUNT = 256 << 20;

  private final Map<String, byte[]> resources = new HashMap<>();

  public JarClassLoader(String name, List<byte[]> jars) {
    super(name, JarClassLoader.class.getClassLoader());
    int remainingBytes = MAX_BYTE_COUNT;
    for (byte[] jar : jars) {
      try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(jar))) {
        ZipEntry entry = input.getNextEntry();
        if (entry == null) {
          throw new IOException("It has no entries");
        }
        for (; entry != null; entry = input.getNextEntry()) {
          byte[] content = input.readNBytes(remainingBytes + 1);
          remainingBytes -= content.length;
          if (remainingBytes < 0) {
            throw new KeelsonException(
                ErrorCode.LIMIT_EXCEEDED,
                "The JARs of %s have more than %d bytes uncompressed"
                    .formatted(name, MAX_BYTE_COUNT));
          }
          resources.putIfAbsent(entry.getName(), content);
        }
      } catch (IOException e) {
        throw new KeelsonException(
            ErrorCode.INVALID_SQL,
            "A JAR of %s is not a valid archive: %s".formatted(name, e.getMessage()),
            e);
      }
    }
  }

  /** Returns the class file to define in place of {@code original}. */
  protected byte[] transformClass(byte[] original) {
    return original;
  }

  @Override
  protected final Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] original = resources.get(name.replace('.', '/') + ".class");
    if (original == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] transformed = transformClass(original);
    return defineClass(name, transformed, 0, transformed.length);
  }

  @Override
  public final @Nullable InputStream getResourceAsStream(String name) {
    byte[] content = resources.get(name);
    return content == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(content);
  }
}
