package dev.keelson.execution;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.function.ScalarFunction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class JarClassLoaderTest {
  @Test
  void findsResourcesOfAllJars() throws IOException {
    try (JarClassLoader loader = new JarClassLoader("test")) {
      loader.addJar(createJar("rates.properties", "rate=25".getBytes(UTF_8)));
      loader.addJar(createJar("rates.properties", "rate=30".getBytes(UTF_8)));

      assertThat(ResourceBundle.getBundle("rates", Locale.ROOT, loader).getString("rate"))
          .isEqualTo("25");
      assertThat(loader.resources("rates.properties")).hasSize(2);
    }
  }

  @Test
  void prefersLibrariesOfTheJarButNotItsCopyOfTheApi() throws Exception {
    Path localCopy;
    try (JarClassLoader loader = new JarClassLoader("test")) {
      for (String name : List.of(Logger.class.getName(), ScalarFunction.class.getName())) {
        loader.addJar(
            createJar(
                name.replace('.', '/') + ".class",
                ClassFile.of().build(ClassDesc.of(name), _ -> {})));
      }

      Class<?> library = loader.loadClass(Logger.class.getName());
      assertThat(library.getClassLoader()).isSameAs(loader);
      assertThat(loader.loadClass(ScalarFunction.class.getName())).isEqualTo(ScalarFunction.class);
      localCopy = Path.of(library.getProtectionDomain().getCodeSource().getLocation().toURI());
      assertThat(localCopy).exists();
    }
    assertThat(localCopy).doesNotExist();
  }

  @Test
  void findsServicesOfTheNodeUnlessAJarHasTheServiceType() throws IOException {
    String typeName = "org.junit.platform.engine.TestEngine";
    String resourceName = "META-INF/services/" + typeName;
    try (JarClassLoader loader = new JarClassLoader("test")) {
      assertThat(loader.resources(resourceName)).isNotEmpty();
      try (InputStream content = loader.getResourceAsStream(resourceName)) {
        assertThat(content).isNotEmpty();
      }

      loader.addJar(createJar(typeName.replace('.', '/') + ".class", new byte[0]));

      assertThat(loader.resources(resourceName)).isEmpty();
    }
  }

  @Test
  void registersJdbcDriverOfEachLoaderUntilItIsClosed() throws Exception {
    String driverName = BundledDriver.class.getName();
    for (int jobIndex = 0; jobIndex < 2; jobIndex++) {
      try (JarClassLoader loader = new JarClassLoader("test")) {
        byte[] driverClass =
            ClassFile.of()
                .build(
                    ClassDesc.of("JobDriver"),
                    builder ->
                        builder
                            .withFlags(ClassFile.ACC_PUBLIC)
                            .withSuperclass(ClassDesc.of(driverName))
                            .withMethodBody(
                                INIT_NAME,
                                MTD_void,
                                ClassFile.ACC_PUBLIC,
                                code ->
                                    code.aload(0)
                                        .invokespecial(
                                            ClassDesc.of(driverName), INIT_NAME, MTD_void)
                                        .return_()));
        loader.addJar(createJar("JobDriver.class", driverClass));
        loader.addJar(createJar("META-INF/services/java.sql.Driver", "JobDriver".getBytes(UTF_8)));

        loader.registerJdbcDrivers();

        assertThat(BundledDriver.registrationCount).hasValue(1);
      }
      assertThat(BundledDriver.registrationCount).hasValue(0);
    }
  }

  /** The superclass of a driver in a test JAR. */
  public abstract static class BundledDriver implements Driver {
    static final AtomicInteger registrationCount = new AtomicInteger();

    @SuppressWarnings("this-escape")
    protected BundledDriver() throws SQLException {
      DriverManager.registerDriver(this, registrationCount::decrementAndGet);
      registrationCount.incrementAndGet();
    }
  }

  private static InputStream createJar(String entryName, byte[] content) throws IOException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (JarOutputStream output = new JarOutputStream(jar)) {
      output.putNextEntry(new JarEntry(entryName));
      output.write(content);
    }
    return new ByteArrayInputStream(jar.toByteArray());
  }
}
