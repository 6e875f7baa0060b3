package dev.keelson.planner.expression;

import dev.keelson.api.function.AggregateFunction;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.ConstantDynamicEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Shows from the bytecode of a Java function, without running it, that its result depends only on
 * its arguments. That holds if its classes can reach no mutable object of an earlier call, and use
 * only JDK classes without such state. Anything else may be random.
 */
public final class PurityAnalysis {
  private static final int MAX_CLASS_COUNT = 64;
  private static final int MAX_CLASS_BYTES = 1 << 18;

  private static final Pattern IMMUTABLE_CLASS =
      Pattern.compile(
          """
          java/( lang/(String|Boolean|Byte|Character|Short|Integer|Long|Float|Double)
               | math/\\w+ | nio/charset/Charset | util/(HexFormat|Locale|regex/Pattern)
               | time/(Local\\w+|Offset\\w+|Zone\\w+|Instant|Duration|Period|Year\\w*|Month|DayOfWeek
                      |format/DateTimeFormatter|temporal/Chrono\\w+))""",
          Pattern.COMMENTS);

  private static final Pattern IMMUTABLE_ELEMENTS =
      Pattern.compile("Ljava/util/(List|Set|Map)<(L" + IMMUTABLE_CLASS + ";)+>;", Pattern.COMMENTS);
  private static final Pattern COLLECTION_FACTORY =
      Pattern.compile("java/util/(List|Set|Map)\\.(of|ofEntries|copyOf)");

  /** The other JDK classes whose methods read only their receiver and their arguments. */
  private static final Pattern SELF_CONTAINED_CLASS =
      Pattern.compile(
          """
          java/( lang/(Object|Record|Math|StrictMath|Number|CharSequence|StringBuilder|Comparable|Iterable
                      |\\w*Exception|AssertionError|invoke/(LambdaMetafactory|StringConcatFactory)|runtime/\\w+)
               | util/(Objects|Arrays|Collections?|Comparator|Iterator|(Array|Linked)?List|Map\\$Entry
                      |(Hash|LinkedHash|Tree)?(Map|Set)|Optional\\w*|StringJoiner|Base64[$\\w]*
                      |regex/Matcher|zip/CRC32C?|function/\\w+|stream/\\w+)
               | io/Serializable | security/MessageDigest | text/Normalizer)""",
          Pattern.COMMENTS);

  /** The exceptions among the methods of those classes, as {@code owner.name}. */
  private static final Pattern RANDOM_METHOD =
      Pattern.compile("java/lang/Object\\.hashCode|java/.*\\.(random|now|shuffle|parallel\\w*)");

  private final Class<?> functionClass;

  /** The classes of the instance that outlives a call. An aggregate has one instance per result. */
  private final Set<String> instanceClassNames = new HashSet<>();

  private final Map<String, Optional<ClassModel>> modelsByName = new HashMap<>();
  private final Queue<ClassModel> pendingModels = new ArrayDeque<>();

  private PurityAnalysis(Class<?> functionClass) {
    this.functionClass = functionClass;
    if (!AggregateFunction.class.isAssignableFrom(functionClass)) {
      for (Class<?> type = functionClass;
          type.getSuperclass() != null;
          type = type.getSuperclass()) {
        instanceClassNames.add(getInternalName(type));
      }
    }
  }

  /** Returns whether equal arguments are shown to give equal results of {@code functionClass}. */
  public static boolean isPure(Class<?> functionClass) {
    try {
      return new PurityAnalysis(functionClass).checkReachableClasses();
    } catch (IllegalArgumentException e) {
      // The class file is malformed, or longer than MAX_CLASS_BYTES.
      return false;
    }
  }

  private static String getInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private boolean checkReachableClasses() {
    boolean isPure = acceptClass(getInternalName(functionClass));
    while (isPure && !pendingModels.isEmpty()) {
      isPure = checkClass(pendingModels.remove());
    }
    return isPure;
  }

  /** Any method may be the target of a virtual call, so all of them are checked. */
  private boolean checkClass(ClassModel model) {
    boolean isInstanceClass = instanceClassNames.contains(model.thisClass().asInternalName());
    String superName = model.superclass().map(ClassEntry::asInternalName).orElse("");
    return acceptClass(superName)
        && model.interfaces().stream().map(ClassEntry::asInternalName).allMatch(this::acceptClass)
        && model.methods().stream()
            .filter(method -> !method.methodName().equalsString("<clinit>"))
            .filter(method -> !isInstanceClass || !method.methodName().equalsString("<init>"))
            .allMatch(this::checkMethod);
  }

  private boolean checkMethod(MethodModel method) {
    return !method.flags().has(AccessFlag.NATIVE)
        && method.code().stream()
            .allMatch(code -> code.elementStream().allMatch(this::checkInstruction));
  }

  private boolean checkInstruction(CodeElement instruction) {
    return switch (instruction) {
      case FieldInstruction access -> checkFieldAccess(access);
      case InvokeInstruction call -> checkCall(call.method());
      case InvokeDynamicInstruction call ->
          checkConstant(call.invokedynamic().bootstrap().bootstrapMethod())
              && call.invokedynamic().bootstrap().arguments().stream()
                  .allMatch(this::checkConstant);
      case ConstantInstruction.LoadConstantInstruction load -> checkConstant(load.constantEntry());
      default -> true;
    };
  }

  private boolean checkConstant(LoadableConstantEntry constant) {
    return constant instanceof MethodHandleEntry handle
        ? checkCall(handle.reference())
        : !(constant instanceof ConstantDynamicEntry);
  }

  private boolean checkCall(MemberRefEntry method) {
    String owner = method.owner().asInternalName();
    return !RANDOM_METHOD.matcher(owner + "." + method.name().stringValue()).matches()
        && !(instanceClassNames.contains(owner) && method.name().equalsString("<init>"))
        && (owner.startsWith("[") || acceptClass(owner));
  }

  private boolean checkFieldAccess(FieldInstruction access) {
    String owner = access.owner().asInternalName();
    String descriptor = access.type().stringValue();
    boolean isImmutable =
        access.typeSymbol().isPrimitive()
            || IMMUTABLE_CLASS.matcher(descriptor.substring(1, descriptor.length() - 1)).matches();
    return switch (access.opcode()) {
      case PUTSTATIC -> false;
      case GETSTATIC ->
          (isImmutable || isConstantCollection(access))
              && (isJdkClass(owner) || isFinalField(access));
      default ->
          !instanceClassNames.contains(owner)
              || (isImmutable && access.opcode() == Opcode.GETFIELD);
    };
  }

  /** Returns whether the field only ever holds an unmodifiable collection of immutable elements. */
  private boolean isConstantCollection(FieldInstruction access) {
    Optional<String> signature =
        findField(access)
            .flatMap(field -> field.findAttribute(Attributes.signature()))
            .map(attribute -> attribute.signature().stringValue());
    if (signature.filter(IMMUTABLE_ELEMENTS.asMatchPredicate()).isEmpty()) {
      return false;
    }
    // A label between two instructions is a jump target, and separates them in this list.
    List<CodeElement> elements =
        findModel(access.owner().asInternalName()).stream()
            .flatMap(model -> model.methods().stream())
            .filter(method -> method.methodName().equalsString("<clinit>"))
            .flatMap(method -> method.code().stream())
            .flatMap(CodeModel::elementStream)
            .filter(element -> !(element instanceof LineNumber))
            .toList();
    return IntStream.range(1, elements.size())
        .filter(
            index ->
                elements.get(index) instanceof FieldInstruction store
                    && store.opcode() == Opcode.PUTSTATIC
                    && store.name().equalsString(access.name().stringValue()))
        .allMatch(
            index ->
                elements.get(index - 1) instanceof InvokeInstruction call
                    && COLLECTION_FACTORY
                        .matcher(call.owner().asInternalName() + "." + call.name().stringValue())
                        .matches());
  }

  private boolean isFinalField(FieldInstruction access) {
    return findField(access).filter(field -> field.flags().has(AccessFlag.FINAL)).isPresent();
  }

  private Optional<FieldModel> findField(FieldInstruction access) {
    return findModel(access.owner().asInternalName()).stream()
        .flatMap(model -> model.fields().stream())
        .filter(field -> field.fieldName().equalsString(access.name().stringValue()))
        .findFirst();
  }

  /** Returns whether the class {@code name} is a listed JDK class, or is queued for its check. */
  private boolean acceptClass(String name) {
    return isJdkClass(name)
        ? !instanceClassNames.contains(name)
            && (IMMUTABLE_CLASS.matcher(name).matches()
                || SELF_CONTAINED_CLASS.matcher(name).matches())
        : findModel(name).isPresent();
  }

  private static boolean isJdkClass(String name) {
    return name.startsWith("java/");
  }

  private Optional<ClassModel> findModel(String name) {
    return modelsByName.computeIfAbsent(name, this::readModel);
  }

  private Optional<ClassModel> readModel(String name) {
    try (InputStream input = functionClass.getResourceAsStream("/" + name + ".class")) {
      if (input == null || modelsByName.size() >= MAX_CLASS_COUNT) {
        return Optional.empty();
      }
      ClassModel model = ClassFile.of().parse(input.readNBytes(MAX_CLASS_BYTES));
      pendingModels.add(model);
      return Optional.of(model);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
