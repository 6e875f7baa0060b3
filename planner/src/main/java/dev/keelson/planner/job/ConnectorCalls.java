package dev.keelson.planner.job;

import com.google.common.base.Throwables;
import com.google.common.reflect.TypeToken;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.ExternalCatalog;
import dev.keelson.spi.Split;
import dev.keelson.spi.StoredTable;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one planner has made to connectors and their tables, in order, with the results.
 * Results are compared with {@code equals}, so one that is not a value never matches.
 */
final class ConnectorCalls {
  /** These only choose among plans with equal results, and can be expensive. */
  private static final Set<String> ESTIMATE_METHOD_NAMES =
      Set.of("estimateRangeFraction", "estimateDistinctCount", "hasMostlyDistinctValues");

  private static final int BYTES_PER_VALUE = 256;

  /**
   * @param receiverIndex 0 for the registry, or the position of a table among those that the
   *     earlier calls have returned
   * @param expectedResult has the class of a table instead of the table
   */
  private record Call(
      int receiverIndex,
      Function<Object, @Nullable Object> invocation,
      @Nullable Object expectedResult) {}

  private final List<Call> calls = new ArrayList<>();
  private boolean hasFailedCall;

  /** Returns a registry, for one thread, that adds its calls and those of its tables. */
  ConnectorRegistry createRecordingRegistry(ConnectorContext context) {
    return new RecordingRegistry(context);
  }

  /**
   * Repeats the calls in {@code context}, which pins the tables as a planner would. Returns false
   * at the first result that differs.
   */
  boolean replayCalls(ConnectorContext context) {
    if (hasFailedCall) {
      return false;
    }
    List<Object> receivers = new ArrayList<>(List.of(new ConnectorRegistry(context)));
    for (Call call : calls) {
      Object result = call.invocation().apply(receivers.get(call.receiverIndex()));
      if (!Objects.equals(call.expectedResult(), registerResult(result, receivers))) {
        return false;
      }
    }
    return true;
  }

  long estimateRetainedBytes() {
    long byteCount = (long) calls.size() * BYTES_PER_VALUE;
    for (Call call : calls) {
      if (call.expectedResult() instanceof List<?> values) {
        for (Object value : values) {
          byteCount +=
              BYTES_PER_VALUE + (value instanceof Split split ? 2L * split.descriptor().size() : 0);
        }
      }
    }
    return byteCount;
  }

  /**
   * Returns the value by which {@code result} is compared, and adds a table to {@code receivers}.
   */
  private static @Nullable Object registerResult(@Nullable Object result, List<Object> receivers) {
    if (result instanceof TableSource
        || result instanceof StoredTable
        || result instanceof ExternalCatalog) {
      receivers.add(result);
      return result.getClass();
    }
    return result;
  }

  private static @Nullable Object invokeMethod(Object receiver, Method method, Object[] arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (InvocationTargetException e) {
      Throwables.throwIfUnchecked(e.getTargetException());
      throw new IllegalStateException(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot call " + method, e);
    }
  }

  private final class RecordingRegistry extends ConnectorRegistry {
    private final List<Object> receivers = new ArrayList<>();

    RecordingRegistry(ConnectorContext context) {
      super(context);
      receivers.add(new ConnectorRegistry(context));
    }

    @Override
    public TableSource createSource(TableDefinition table) {
      return (TableSource) createProxy(callRegistry(registry -> registry.createSource(table)));
    }

    @Override
    public Optional<StoredTable> findStoredTable(TableDefinition table) {
      return Optional.ofNullable(
              recordCall(
                  0,
                  registry -> ((ConnectorRegistry) registry).findStoredTable(table).orElse(null)))
          .map(stored -> (StoredTable) createProxy(stored));
    }

    @Override
    public ExternalCatalog openCatalog(TableDefinition catalog) {
      return (ExternalCatalog) createProxy(callRegistry(registry -> registry.openCatalog(catalog)));
    }

    @Override
    public TableSink createSink(SinkDefinition sink) {
      return callRegistry(registry -> registry.createSink(sink));
    }

    @Override
    public List<String> resolveWrittenIdentities(TableDefinition table) {
      return callRegistry(registry -> registry.resolveWrittenIdentities(table));
    }

    @Override
    public List<String> resolveReadIdentities(TableDefinition table) {
      return callRegistry(registry -> registry.resolveReadIdentities(table));
    }

    @Override
    public boolean excludesIdentity(TableDefinition table, String identity) {
      return callRegistry(registry -> registry.excludesIdentity(table, identity));
    }

    @Override
    public void rejectDiscoveredSink(TableDefinition table, TableDefinition writtenTable) {
      var _ =
          callRegistry(
              registry -> {
                registry.rejectDiscoveredSink(table, writtenTable);
                return true;
              });
    }

    private <T> T callRegistry(Function<ConnectorRegistry, T> invocation) {
      return Objects.requireNonNull(
          recordCall(0, registry -> invocation.apply((ConnectorRegistry) registry)));
    }

    /** The information schema describes tables concurrently. */
    private synchronized <T> @Nullable T recordCall(
        int receiverIndex, Function<Object, @Nullable T> invocation) {
      try {
        T result = invocation.apply(receivers.get(receiverIndex));
        calls.add(new Call(receiverIndex, invocation::apply, registerResult(result, receivers)));
        return result;
      } catch (RuntimeException e) {
        hasFailedCall = true;
        throw e;
      }
    }

    /** Returns a recording proxy of {@code table}, which is the last receiver. */
    @SuppressWarnings("ReferenceEquality")
    private Object createProxy(Object table) {
      int receiverIndex = receivers.size() - 1;
      return Proxy.newProxyInstance(
          table.getClass().getClassLoader(),
          TypeToken.of(table.getClass()).getTypes().interfaces().rawTypes().stream()
              .filter(type -> !type.isSealed() && Modifier.isPublic(type.getModifiers()))
              .toArray(Class<?>[]::new),
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "equals" -> proxy == arguments[0];
                case "hashCode" -> System.identityHashCode(proxy);
                case String name when ESTIMATE_METHOD_NAMES.contains(name) ->
                    invokeMethod(table, method, arguments);
                default ->
                    recordCall(
                        receiverIndex, receiver -> invokeMethod(receiver, method, arguments));
              });
    }
  }
}
