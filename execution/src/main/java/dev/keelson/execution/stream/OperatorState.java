package dev.keelson.execution.stream;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.stream.schema.StateSchemas;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyConversion;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.execution.stream.state.RowListState;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.execution.stream.state.TimeExpiry;
import dev.keelson.execution.stream.state.ValueLayouts;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.RowConversion;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StateSchema;
import dev.keelson.protocol.control.StateTimes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TimeBound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The stores of one stateful operator in one task. */
final class OperatorState implements AutoCloseable {
  private record NamedStore(
      StateSchema schema,
      List<DataType> keyTypes,
      List<DataType> rowTypes,
      List<RowConversion> valueConversions,
      KeyedStateStore store) {}

  private final StreamNode node;
  private final StateEnvironment environment;
  private final OperatorContext context;

  /** The operator's parts of the restored checkpoint, except those of removed stores. */
  private final List<OperatorSnapshot> restoredStores;

  private final StateTimes restoredTimes;
  private final StateTimeTracker times;
  private final Map<KeyedStateStore, ValueExpiry> valueExpiries = new HashMap<>();
  private long joinedTimeMicros = Long.MIN_VALUE;
  private final List<NamedStore> stores = new ArrayList<>();
  private long counter;

  OperatorState(StreamNode node, StateEnvironment environment, OperatorContext context) {
    this.node = node;
    this.environment = environment;
    this.context = context;
    this.restoredStores =
        environment.checkpoint().getOperatorsList().stream()
            .filter(store -> StoreNames.getOperatorId(store).equals(node.getOperatorId()))
            .collect(Collectors.toCollection(ArrayList::new));
    StateTimes.Builder restored = StateTimes.newBuilder();
    restoredStores.forEach(store -> restored.mergeFrom(store.getTimes()));
    this.restoredTimes = restored.build();
    this.counter =
        restoredStores.stream()
            .flatMap(store -> store.getCountersList().stream())
            .reduce(0L, Math::max);
    this.times = new StateTimeTracker(node, restoredTimes);
    restoredStores.forEach(
        store -> store.getJoinedTimesMicrosList().forEach(this::recordJoinedTime));
  }

  /**
   * Returns the latest time of the rows that a temporal join has emitted; after a restore, in any
   * task.
   */
  long getJoinedTimeMicros() {
    return joinedTimeMicros;
  }

  void recordJoinedTime(long timeMicros) {
    joinedTimeMicros = Math.max(joinedTimeMicros, timeMicros);
  }

  /** Lets later snapshots drop the entries of {@code store} that {@code expiry} selects. */
  void setValueExpiry(KeyedStateStore store, ValueExpiry expiry) {
    valueExpiries.put(store, expiry);
  }

  StoreSizes getStoreSizes() {
    return environment.sizes();
  }

  StateTimes getRestoredTimes() {
    return restoredTimes;
  }

  /** Records the event times that the state depends on once it has the rows of {@code batch}. */
  void recordInputTimes(int inputIndex, RowBatch batch) {
    times.addRows(inputIndex, batch);
  }

  /**
   * Returns the effective watermark from which no change has {@code value} in the bound's column.
   */
  static long computeExpiryMicros(TimeBound bound, long value) {
    long micros =
        LongMath.saturatedAdd(
            LongMath.saturatedMultiply(value, bound.getUnitMicros()), bound.getOffsetMicros());
    return bound.getTimeZone().isEmpty()
        ? micros
        : LongMath.saturatedAdd(
            LocalTimes.findPassingMicros(micros, bound.getTimeZone()),
            bound.getInstantOffsetMicros());
  }

  KeyedStateStore openStore(String storeName, List<DataType> keyTypes) {
    return restoreStore(storeName, keyTypes, List.of(), List.of());
  }

  /**
   * Opens a store whose values are lists of rows.
   *
   * @param rowTypes end with the weight
   * @param mergeCalls the aggregate calls whose states the rows hold, if any
   */
  RowListState openLists(
      String storeName,
      List<DataType> keyTypes,
      List<DataType> rowTypes,
      List<AggregateCall> mergeCalls) {
    return new RowListState(
        restoreStore(storeName, keyTypes, rowTypes, mergeCalls, true), rowTypes);
  }

  /**
   * Closes {@code store}, and returns an empty one in its place. Unlike deleting each key, this
   * leaves no tombstones.
   */
  KeyedStateStore clearStore(KeyedStateStore store) {
    int index = Lists.transform(stores, NamedStore::store).indexOf(store);
    NamedStore named = stores.get(index);
    KeyedStateStore emptyStore =
        createStore(formatStoreId(named.schema()), environment.keyGroups(), List.of());
    stores.set(
        index,
        new NamedStore(named.schema(), named.keyTypes(), named.rowTypes(), List.of(), emptyStore));
    store.close();
    return emptyStore;
  }

  /**
   * Closes {@code store}, and omits it from later snapshots. A store that is then opened with the
   * same name is empty.
   */
  void removeStore(KeyedStateStore store) {
    NamedStore named = stores.remove(Lists.transform(stores, NamedStore::store).indexOf(store));
    String id = formatStoreId(named.schema());
    restoredStores.removeIf(part -> part.getOperatorId().equals(id));
    store.close();
  }

  /**
   * Returns a number that no task of the operator has used in this execution or before the restored
   * checkpoint.
   */
  long allocateNumber() {
    return counter++ * KeyGroupRange.KEY_GROUP_COUNT + environment.keyGroups().start();
  }

  /**
   * Returns the flag of {@link #setHasPendingWork}. After a restore, it is set if any task had set
   * it.
   */
  boolean hasPendingWork() {
    return counter > 0;
  }

  /** Stores a flag in place of the counter, for an operator without {@link #allocateNumber}. */
  void setHasPendingWork(boolean hasPendingWork) {
    counter = hasPendingWork ? 1 : 0;
  }

  /** Returns whether any task of the operator has the store in the restored checkpoint. */
  boolean hasRestoredStore(String storeName) {
    return restoredStores.stream().map(StoreNames::getStoreName).anyMatch(storeName::equals);
  }

  /** Throws unless the stores that the operator has opened are those of the checkpoint. */
  void verifyStoreNames() {
    StateSchemas.verifyStoreNames(
        restoredStores, stores.stream().map(store -> store.schema().getStoreName()).toList());
  }

  private String formatStoreId(StateSchema schema) {
    return StoreNames.formatStoreId(node.getOperatorId(), schema.getStoreName());
  }

  /** Opens a store whose values consist of rows of {@code rowTypes}. */
  KeyedStateStore restoreStore(
      String storeName,
      List<DataType> keyTypes,
      List<DataType> rowTypes,
      List<AggregateCall> mergeCalls) {
    return restoreStore(storeName, keyTypes, rowTypes, mergeCalls, false);
  }

  private KeyedStateStore restoreStore(
      String storeName,
      List<DataType> keyTypes,
      List<DataType> rowTypes,
      List<AggregateCall> mergeCalls,
      boolean hasLists) {
    StateSchema schema = StateSchemas.createSchema(storeName, keyTypes, rowTypes, mergeCalls);
    String id = formatStoreId(schema);
    List<StateFile> files = new ArrayList<>();
    OperatorSnapshot restored = OperatorSnapshot.getDefaultInstance();
    for (OperatorSnapshot part : restoredStores) {
      if (part.getOperatorId().equals(id)) {
        StateSchemas.verifySchema(part, schema);
        files.addAll(part.getFilesList());
        restored = part;
      }
    }
    KeyedStateStore store =
        createStore(id, environment.keyGroups(), restored.hasKeyConversion() ? List.of() : files);
    store.setLayouts(new ValueLayouts(restored.getValueConversionsList(), keyTypes, hasLists));
    stores.add(
        new NamedStore(schema, keyTypes, rowTypes, restored.getValueConversionsList(), store));
    if (restored.hasKeyConversion()) {
      try (KeyedStateStore formerStore = createStore(id, KeyGroupRange.ofTask(0, 1), files)) {
        KeyConversion.copyEntries(formerStore, restored.getKeyConversion(), keyTypes, store);
      }
    }
    return store;
  }

  private KeyedStateStore createStore(String id, KeyGroupRange keyGroups, List<StateFile> files) {
    return new KeyedStateStore(
        environment.files(),
        keyGroups,
        files,
        context.createReservation("The state of operator " + id),
        environment.executor(),
        environment.sizes());
  }

  List<CompletableFuture<OperatorSnapshot>> takeSnapshots(long effectiveWatermarkMicros) {
    return stores.stream().map(store -> takeSnapshot(store, effectiveWatermarkMicros)).toList();
  }

  private CompletableFuture<OperatorSnapshot> takeSnapshot(
      NamedStore named, long effectiveWatermarkMicros) {
    OperatorSnapshot.Builder snapshot =
        OperatorSnapshot.newBuilder()
            .setOperatorId(formatStoreId(named.schema()))
            .setSchema(named.schema())
            .addAllValueConversions(named.valueConversions());
    if (counter > 0) {
      snapshot.addCounters(counter);
    }
    if (named.equals(stores.getFirst()) && !StateTimeTracker.listBounds(node, 0).isEmpty()) {
      snapshot.setTimes(times.takeSnapshot(effectiveWatermarkMicros));
    }
    if (named.equals(stores.getFirst()) && joinedTimeMicros != Long.MIN_VALUE) {
      snapshot.addJoinedTimesMicros(joinedTimeMicros);
    }
    return named
        .store()
        .takeSnapshot(
            createExpiry(named.keyTypes(), effectiveWatermarkMicros),
            createListExpiry(named, effectiveWatermarkMicros))
        .thenApply(files -> snapshot.addAllFiles(files).build());
  }

  private KeyExpiry createExpiry(List<DataType> keyTypes, long effectiveWatermarkMicros) {
    if (!node.hasKeyExpiry()) {
      return KeyExpiry.NEVER;
    }
    TimeBound bound = node.getKeyExpiry();
    return new TimeExpiry(
        keyTypes,
        bound.getColumnIndex(),
        time -> computeExpiryMicros(bound, time) <= effectiveWatermarkMicros);
  }

  private ValueExpiry createListExpiry(NamedStore named, long effectiveWatermarkMicros) {
    if (!node.getIncremental().hasListExpiry() || named.rowTypes().isEmpty()) {
      return valueExpiries.getOrDefault(named.store(), ValueExpiry.NEVER);
    }
    TimeBound bound = node.getIncremental().getListExpiry();
    return RowListState.createExpiry(
        named.keyTypes(),
        named.rowTypes(),
        bound.getColumnIndex(),
        time -> computeExpiryMicros(bound, time) <= effectiveWatermarkMicros);
  }

  @Override
  public void close() {
    stores.forEach(named -> named.store().close());
  }
}
