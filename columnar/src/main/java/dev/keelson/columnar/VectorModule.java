package dev.keelson.columnar;

/**
 * Loads the Vector API on demand. A JVM that starts with this incubator module uses neither the
 * linked classes nor the method profiles of its AOT cache; see journal/cold-start.md.
 */
public final class VectorModule {
  /** The JVM option without which the module cannot be loaded, so that scalar loops run. */
  public static final String JVM_OPTION = "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED";

  /** The system property that keeps the module's classes out of an AOT cache's training run. */
  public static final String DISABLING_PROPERTY = "keelson.disable-vectors";

  private static final String MODULE_NAME = "jdk.incubator.vector";

  private VectorModule() {}

  /** Returns whether classes that use the Vector API can now be loaded. */
  static boolean tryLoadModule() {
    if (ModuleLayer.boot().findModule(MODULE_NAME).isPresent()) {
      return true;
    }
    if (Boolean.getBoolean(DISABLING_PROPERTY)) {
      return false;
    }
    try {
      // The JVM calls this method to load the module of an agent that attaches later.
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, MODULE_NAME);
      return true;
    } catch (ReflectiveOperationException _) {
      return false;
    }
  }
}
