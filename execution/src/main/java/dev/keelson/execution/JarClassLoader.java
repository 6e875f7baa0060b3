package dev.keelson.execution;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a job's classes and resources from temporary copies of its JARs, as a plain classpath does.
 * The JARs precede the node's libraries; only the JDK's and Keelson's own classes precede the JARs.
 */
public class JarClassLoader extends URLClassLoader {
  private static final Logger logger = LoggerFactory.getLogger(JarClassLoader.class);
  private static final ClassLoader NODE_LOADER = JarClassLoader.class.getClassLoader();
  private static final String KEELSON_PACKAGE_PREFIX = "dev.keelson.";
  private static final String SERVICES_DIRECTORY = "META-INF/services/";
  private static final int MAX_CLASS_BYTES = 16 << 20;

  private record LocalJar(Path path, URL url, JarFile archive) {}

  private final List<LocalJar> jars = new CopyOnWriteArrayList<>();
  private volatile Runnable driverDeregistration = () -> {};

  public JarClassLoader(String name) {
    super(name, new URL[0], getPlatformClassLoader());
  }

  /** Copies {@code content} to a temporary file, and appends that file to the classpath. */
  public final void addJar(InputStream content) {
    try {
      Path path = Files.createTempFile("keelson-job-", ".jar");
      try {
        try (OutputStream output = Files.newOutputStream(path)) {
          content.transferTo(output);
        }
        URL url = path.toUri().toURL();
        jars.add(
            new LocalJar(
                path,
                url,
                new JarFile(path.toFile(), false, ZipFile.OPEN_READ, Runtime.version())));
        addURL(url);
      } catch (IOException | RuntimeException e) {
        Files.deleteIfExists(path);
        throw e;
      }
    } catch (ZipException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "A JAR of %s is not a valid archive: %s".formatted(getName(), e.getMessage()),
          e);
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.LOCAL_DISK_FAILURE,
          "Cannot copy a JAR of %s to the node's directory: %s".formatted(getName(), e),
          e);
    }
  }

  /**
   * Registers the JDBC drivers that this loader finds, until it is closed. {@link DriverManager}
   * searches for drivers only once per JVM. Runs user code, so only workers may call it.
   */
  public final void registerJdbcDrivers() {
    // The single search of DriverManager must not run with a job's context class loader.
    var _ = DriverManager.getDrivers();
    driverDeregistration = createDriverDeregistration();
    try (var _ = new ContextLoaderScope(driverDeregistration.getClass())) {
      // A driver registers itself when it is loaded.
      ServiceLoader.load(Driver.class, this).forEach(_ -> {});
    } catch (ServiceConfigurationError | LinkageError e) {
      // DriverManager also ignores this error, because the job may not need the driver.
      logger.warn("Cannot load a JDBC driver of {}", getName(), e);
    }
  }

  private Runnable createDriverDeregistration() {
    Class<?> template = JdbcDriverDeregistration.class;
    try (InputStream input = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      byte[] content = Objects.requireNonNull(input).readAllBytes();
      return defineClass(template.getName(), content, 0, content.length)
          .asSubclass(Runnable.class)
          .getConstructor()
          .newInstance();
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot define " + template.getName(), e);
    }
  }

  @Override
  public final @Nullable URL findResource(String name) {
    URL url = super.findResource(name);
    return url == null && isNodeResourceVisible(name) ? NODE_LOADER.getResource(name) : url;
  }

  @Override
  public final Enumeration<URL> findResources(String name) throws IOException {
    List<URL> urls = Collections.list(super.findResources(name));
    if (isNodeResourceVisible(name)) {
      urls.addAll(Collections.list(NODE_LOADER.getResources(name)));
    }
    return Collections.enumeration(urls);
  }

  @Override
  public final @Nullable InputStream getResourceAsStream(String name) {
    // URLClassLoader closes the JARs that it has read, and other threads share those of the node.
    return super.findResource(name) == null && isNodeResourceVisible(name)
        ? NODE_LOADER.getResourceAsStream(name)
        : super.getResourceAsStream(name);
  }

  /** The node's service providers do not implement a JAR's copy of the service type. */
  private boolean isNodeResourceVisible(String name) {
    String overridingEntry =
        name.startsWith(SERVICES_DIRECTORY)
            ? name.substring(SERVICES_DIRECTORY.length()).replace('.', '/') + ".class"
            : name;
    return super.findResource(overridingEntry) == null;
  }

  /** Returns the class file to define in place of {@code original}. */
  protected byte[] transformClass(byte[] original) {
    return original;
  }

  @Override
  protected final Class<?> findClass(String name) throws ClassNotFoundException {
    String entryName = name.replace('.', '/') + ".class";
    // A JAR may bundle keelson-api, but a function must implement the node's interfaces.
    if (!name.startsWith(KEELSON_PACKAGE_PREFIX) || NODE_LOADER.getResource(entryName) == null) {
      for (LocalJar jar : jars) {
        JarEntry entry = jar.archive().getJarEntry(entryName);
        if (entry != null) {
          return defineEntry(name, jar, entry);
        }
      }
    }
    return NODE_LOADER.loadClass(name);
  }

  private Class<?> defineEntry(String name, LocalJar jar, JarEntry entry)
      throws ClassNotFoundException {
    try (InputStream input = jar.archive().getInputStream(entry)) {
      byte[] original = input.readNBytes(MAX_CLASS_BYTES + 1);
      if (original.length > MAX_CLASS_BYTES) {
        throw new ClassFormatError(
            "Class %s has more than %d bytes".formatted(name, MAX_CLASS_BYTES));
      }
      String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
      Manifest manifest = jar.archive().getManifest();
      if (manifest != null && !packageName.isEmpty() && getDefinedPackage(packageName) == null) {
        definePackage(packageName, manifest, jar.url());
      }
      byte[] transformed = transformClass(original);
      return defineClass(
          name,
          transformed,
          0,
          transformed.length,
          new CodeSource(jar.url(), entry.getCodeSigners()));
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** Deletes the copies. Classes that are not loaded yet become unavailable. */
  @Override
  public final void close() {
    try {
      driverDeregistration.run();
    } catch (RuntimeException | LinkageError e) {
      logger.warn("Cannot deregister the JDBC drivers of {}", getName(), e);
    }
    try {
      super.close();
      for (LocalJar jar : jars) {
        jar.archive().close();
        // Reading a resource's URL leaves the JAR open in a cache of the JDK, until it is closed.
        for (String fragment : List.of("", "#runtime")) {
          URL rootUrl = URI.create("jar:" + jar.url() + "!/" + fragment).toURL();
          ((JarURLConnection) rootUrl.openConnection()).getJarFile().close();
        }
        Files.delete(jar.path());
      }
    } catch (IOException e) {
      logger.warn("Cannot delete the JARs of {}", getName(), e);
    }
  }
}
