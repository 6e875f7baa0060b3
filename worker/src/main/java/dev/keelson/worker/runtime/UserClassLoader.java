package dev.keelson.worker.runtime;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's classes from memory. The JVM cannot stop a thread, so this loader makes every loop
 * in user code call {@link TaskThread#checkTermination}.
 */
final class UserClassLoader extends ClassLoader {
  private static final ClassDesc TASK_THREAD = ClassDesc.of(TaskThread.class.getName());

  private final Map<String, byte[]> resources = new HashMap<>();

  UserClassLoader(String name, List<byte[]> jars) {
    super(name, UserClassLoader.class.getClassLoader());
    for (byte[] jar : jars) {
      try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(jar))) {
        for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
          resources.putIfAbsent(entry.getName(), input.readAllBytes());
        }
      } catch (IOException e) {
        throw new KeelsonException(
            ErrorCode.FUNCTION_FAILED,
            "A JAR of %s is not a valid archive: %s".formatted(name, e),
            e);
      }
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] original = resources.get(name.replace('.', '/') + ".class");
    if (original == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] instrumented = instrumentLoops(original);
    return defineClass(name, instrumented, 0, instrumented.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] content = resources.get(name);
    return content == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(content);
  }

  private byte[] instrumentLoops(byte[] original) {
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(this)));
    try {
      return classFile.transformClass(
          classFile.parse(original),
          ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(LoopTransform::new)));
    } catch (IllegalArgumentException e) {
      // The class names a missing optional dependency, or a method would exceed the size limit.
      return original;
    }
  }

  /** Inserts the check before each backward branch. */
  private static final class LoopTransform implements CodeTransform {
    private final Set<Label> earlierLabels = new HashSet<>();

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      if (element instanceof LabelTarget target) {
        earlierLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && earlierLabels.contains(branch.target())) {
        builder.invokestatic(TASK_THREAD, "checkTermination", ConstantDescs.MTD_void);
      }
      builder.with(element);
    }
  }
}
