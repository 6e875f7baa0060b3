package dev.keelson.execution;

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
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;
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

  private static InputStream createJar(String entryName, byte[] content) throws IOException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (JarOutputStream output = new JarOutputStream(jar)) {
      output.putNextEntry(new JarEntry(entryName));
      output.write(content);
    }
    return new ByteArrayInputStream(jar.toByteArray());
  }
}
