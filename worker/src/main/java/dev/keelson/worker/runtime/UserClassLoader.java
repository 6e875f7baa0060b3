package dev.keelson.worker.runtime;

import dev.keelson.execution.JarClassLoader;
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
import java.util.HashSet;
import java.util.Set;

/**
 * Loads a job's classes. The JVM cannot stop a thread, so this loader makes every loop in user code
 * call {@link TaskThread#checkTermination}.
 */
final class UserClassLoader extends JarClassLoader {
  private static final ClassDesc TASK_THREAD = ClassDesc.of(TaskThread.class.getName());

  UserClassLoader(String name) {
    super(name);
  }

  @Override
  protected byte[] transformClass(byte[] original) {
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(this)
                    .orElse(
                        ClassHierarchyResolver.ofResourceParsing(
                            UserClassLoader.class.getClassLoader()))));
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
