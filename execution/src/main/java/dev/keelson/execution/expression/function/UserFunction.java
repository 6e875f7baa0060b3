package dev.keelson.execution.expression.function;

import dev.keelson.api.function.ScalarFunction;
import dev.keelson.api.function.TableFunction;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.execution.ContextLoaderScope;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.Kernel;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The signature of a {@link ScalarFunction} or a {@link TableFunction}, which is a scalar function
 * that returns an ARRAY. Loading it runs no user code, so a master can do it.
 */
public final class UserFunction {
  private static final String METHOD_NAME = "evaluate";
  private static final int MAX_QUOTED_LENGTH = 200;

  private final Class<?> functionClass;
  private final Method method;
  private final List<JavaType> parameterTypes;
  private final JavaType resultType;

  public UserFunction(Class<?> functionClass) {
    this.functionClass = functionClass;
    if (!ScalarFunction.class.isAssignableFrom(functionClass) && !isTableFunction()) {
      throw createDeclarationError("implements none of the interfaces in dev.keelson.api.function");
    }
    List<Method> methods =
        Arrays.stream(functionClass.getMethods())
            .filter(candidate -> candidate.getName().equals(METHOD_NAME) && !candidate.isBridge())
            .toList();
    if (methods.size() != 1) {
      throw createDeclarationError(
          "has %d public methods named %s; expected 1".formatted(methods.size(), METHOD_NAME));
    }
    this.method = methods.getFirst();
    this.parameterTypes =
        Arrays.stream(method.getAnnotatedParameterTypes()).map(JavaType::resolveType).toList();
    this.resultType = JavaType.resolveType(method.getAnnotatedReturnType());
    if (isTableFunction() && getResultType().kind() != TypeKind.ARRAY) {
      throw createDeclarationError("is a table function, but does not return a List");
    }
  }

  /** Loads a class that can be instantiated, without initializing it. */
  public static Class<?> loadClass(String className, ClassLoader loader) {
    try {
      Class<?> loaded = Class.forName(className, false, loader);
      // These calls also resolve the types that the signatures name.
      if (Modifier.isPublic(loaded.getConstructor().getDeclaringClass().getModifiers())
          && !Modifier.isAbstract(loaded.getModifiers())
          && loaded.getMethods().length > 0) {
        return loaded;
      }
      throw new NoSuchMethodException(className);
    } catch (NoSuchMethodException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Class %s must be public, with a public constructor without parameters"
              .formatted(className),
          e);
    } catch (ClassNotFoundException | LinkageError e) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Class %s cannot be loaded from the JARs of ADD JAR: %s".formatted(className, e),
          e);
    }
  }

  /** Returns the type of an {@link AggregateFunction}'s result. */
  public static JavaType getAggregateResultType(Class<?> functionClass) {
    Method getter =
        Arrays.stream(functionClass.getMethods())
            .filter(
                method ->
                    method.getName().equals("getResult")
                        && !method.isBridge()
                        && method.getParameterCount() == 0)
            .findFirst()
            .orElseThrow();
    return JavaType.resolveType(getter.getAnnotatedReturnType());
  }

  public String getClassName() {
    return functionClass.getName();
  }

  public boolean isTableFunction() {
    return TableFunction.class.isAssignableFrom(functionClass);
  }

  public List<DataType> getParameterTypes() {
    return parameterTypes.stream().map(JavaType::sqlType).toList();
  }

  public DataType getResultType() {
    return resultType.sqlType();
  }

  Kernel bindFunction(String functionName, CallSignature call) {
    if (call.getArgumentCount() != parameterTypes.size()) {
      throw call.createUnsupportedError();
    }
    return new InvokingKernel(functionName);
  }

  private KeelsonException createDeclarationError(String problem) {
    return new KeelsonException(
        ErrorCode.INVALID_SQL, "Class %s %s".formatted(getClassName(), problem));
  }

  private final class InvokingKernel implements Kernel {
    private final String functionName;
    private final @Nullable Object[] values = new Object[parameterTypes.size()];

    /** Created by the first row, because the planner binds functions too. */
    private @Nullable Object instance;

    InvokingKernel(String functionName) {
      this.functionName = functionName;
    }

    @Override
    public Column computeColumn(Column[] arguments, int rowCount) {
      ColumnBuilder output = ColumnBuilder.create(getResultType().getLayout(), rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try (var _ = new ContextLoaderScope(functionClass)) {
          Object result = readArguments(arguments, rowIndex) ? invokeMethod() : null;
          if (result instanceof Long || result instanceof Integer) {
            ((LongColumnBuilder) output).appendLong(((Number) result).longValue());
          } else {
            ColumnValues.appendObject(output, getResultType(), result);
          }
        } catch (ReflectiveOperationException | LinkageError | IllegalArgumentException e) {
          throw translateFailure(e);
        }
        ExpressionMemory.reserveRowBuffer(output.getRetainedBytes());
      }
      return output.build();
    }

    /** Returns false if a primitive parameter is NULL. */
    private boolean readArguments(Column[] arguments, int rowIndex)
        throws ReflectiveOperationException {
      for (int index = 0; index < values.length; index++) {
        JavaType type = parameterTypes.get(index);
        values[index] =
            type.convertRows(
                ColumnValues.getObject(type.sqlType(), arguments[index], rowIndex), true);
        if (values[index] == null && type.javaClass().isPrimitive()) {
          return false;
        }
      }
      return true;
    }

    private @Nullable Object invokeMethod() throws ReflectiveOperationException {
      if (instance == null) {
        instance = functionClass.getConstructor().newInstance();
      }
      return resultType.convertRows(method.invoke(instance, values), false);
    }

    private KeelsonException translateFailure(Throwable failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      boolean isUserError =
          cause instanceof LinkageError
              || cause instanceof AssertionError
              || cause instanceof StackOverflowError;
      if (cause instanceof Error error && !isUserError) {
        // The worker handles exhausted memory and its own termination of the task.
        throw error;
      }
      String text =
          Arrays.stream(values).map(ValueText::formatValue).collect(Collectors.joining(", "));
      return new KeelsonException(
          ErrorCode.FUNCTION_FAILED,
          "%s(%s) threw %s"
              .formatted(
                  functionName,
                  text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)),
                  cause),
          cause);
    }
  }
}
