package dev.keelson.execution.expression.function;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Straight-line code on 64-bit registers, which becomes the body of a generated loop over rows. */
final class LoopProgram {
  /** The register that holds zero. */
  static final int ZERO = 0;

  private static final ClassDesc OPERATIONS = ClassDesc.of(FusedOperations.class.getName());
  private static final ClassDesc LONG_ARRAY = CD_long.arrayType();
  private static final ClassDesc FLAG_ARRAY = CD_boolean.arrayType();

  // The generated method's local variables. Each input's values and NULL flags follow, then the
  // registers.
  private static final int INPUT_VALUES = 1;
  private static final int INPUT_NULLS = 2;
  private static final int OUTPUT_VALUES = 3;
  private static final int OUTPUT_NULLS = 4;
  private static final int ROW_INDEX = 5;
  private static final int ERRORS = 6;
  private static final int FIRST_INPUT = 8;

  /** A generated loop. */
  interface Loop {
    /** Fills the outputs, and returns a value other than zero if a row fails. */
    long computeRows(
        long[][] inputValues,
        boolean[] @Nullable [] inputNulls,
        long[] values,
        boolean @Nullable [] nulls);
  }

  /** Computes one register: a constant, an input, a bitwise operation or a call. */
  private record Instruction(String name, long constant, List<Integer> operands) {}

  private final int inputCount;
  private final List<Instruction> instructions = new ArrayList<>();

  LoopProgram(int inputCount) {
    this.inputCount = inputCount;
    loadConstant(0);
  }

  int loadConstant(long value) {
    return addInstruction(new Instruction("constant", value, List.of()));
  }

  int loadValue(int inputIndex) {
    return addInstruction(new Instruction("value", inputIndex, List.of()));
  }

  int loadNullFlag(int inputIndex) {
    return addInstruction(new Instruction("null", inputIndex, List.of()));
  }

  int or(int left, int right) {
    return left == ZERO ? right : right == ZERO ? left : call("or", left, right);
  }

  /** Returns {@code ifTrue} or {@code ifFalse} for a {@code condition} of 1 or 0. */
  int select(int condition, int ifTrue, int ifFalse) {
    return condition == ZERO || ifTrue == ifFalse
        ? ifFalse
        : call("select", condition, ifTrue, ifFalse);
  }

  int not(int condition) {
    return condition == ZERO ? loadConstant(1) : call("xor", condition, loadConstant(1));
  }

  /** Calls a method of {@link FusedOperations}. */
  int call(String name, Integer... operands) {
    return addInstruction(new Instruction(name, 0, List.of(operands)));
  }

  /** Equal instructions share a register. */
  private int addInstruction(Instruction instruction) {
    if (!instructions.contains(instruction)) {
      instructions.add(instruction);
    }
    return instructions.indexOf(instruction);
  }

  /**
   * Generates a loop that stores two registers, unless {@code isNull} is zero, and accumulates one.
   */
  Loop generateLoop(int value, int isNull, int error) {
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(LoopProgram.class.getPackageName(), "GeneratedLoop"),
                builder ->
                    builder
                        .withInterfaceSymbols(ClassDesc.of(Loop.class.getName()))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "computeRows",
                            MethodTypeDesc.of(
                                CD_long,
                                LONG_ARRAY.arrayType(),
                                FLAG_ARRAY.arrayType(),
                                LONG_ARRAY,
                                FLAG_ARRAY),
                            ClassFile.ACC_PUBLIC,
                            code -> emitLoop(code, value, isNull, error)));
    try {
      return (Loop)
          MethodHandles.lookup()
              .defineHiddenClass(classFile, true)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The generated loop cannot be instantiated", e);
    }
  }

  private void emitLoop(CodeBuilder code, int value, int isNull, int error) {
    for (int input = 0; input < inputCount; input++) {
      code.aload(INPUT_VALUES).loadConstant(input).aaload().astore(FIRST_INPUT + 2 * input);
      code.aload(INPUT_NULLS).loadConstant(input).aaload().astore(FIRST_INPUT + 2 * input + 1);
    }
    code.lconst_0().lstore(ERRORS).iconst_0().istore(ROW_INDEX);
    Label end = code.newLabel();
    Label start = code.newBoundLabel();
    code.iload(ROW_INDEX).aload(OUTPUT_VALUES).arraylength().if_icmpge(end);
    for (int register = 0; register < instructions.size(); register++) {
      emitInstruction(code, instructions.get(register));
      code.lstore(getSlot(register));
    }
    code.aload(OUTPUT_VALUES).iload(ROW_INDEX).lload(getSlot(value)).lastore();
    if (isNull != ZERO) {
      code.aload(OUTPUT_NULLS).iload(ROW_INDEX).lload(getSlot(isNull)).l2i().bastore();
    }
    code.lload(ERRORS).lload(getSlot(error)).lor().lstore(ERRORS);
    code.iinc(ROW_INDEX, 1).goto_(start).labelBinding(end).lload(ERRORS).lreturn();
  }

  private void emitInstruction(CodeBuilder code, Instruction instruction) {
    instruction.operands().forEach(operand -> code.lload(getSlot(operand)));
    int inputSlot = FIRST_INPUT + 2 * (int) instruction.constant();
    switch (instruction.name()) {
      case "constant" -> code.loadConstant(instruction.constant());
      case "value" -> code.aload(inputSlot).iload(ROW_INDEX).laload();
      case "null" -> code.aload(inputSlot + 1).iload(ROW_INDEX).baload().i2l();
      case "or" -> code.lor();
      case "xor" -> code.lxor();
      default ->
          code.invokestatic(
              OPERATIONS,
              instruction.name(),
              MethodTypeDesc.of(
                  CD_long, Collections.nCopies(instruction.operands().size(), CD_long)));
    }
  }

  private int getSlot(int register) {
    return FIRST_INPUT + 2 * inputCount + 2 * register;
  }
}
