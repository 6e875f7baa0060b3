package dev.keelson.master.scheduler;

import com.google.protobuf.MessageLite;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects commands, merging those for one worker into one message. */
final class Outbox {
  private static final int MAX_MERGED_PART_BYTES = 64 << 10;

  private final Map<Integer, BatchCommand.Builder> openCommands = new LinkedHashMap<>();
  private final List<SchedulerCommand> commands = new ArrayList<>();

  void addCommand(SchedulerCommand command) {
    commands.add(command);
  }

  BatchCommand.Builder getWorkerCommand(ScheduledWorker worker) {
    return getWorkerCommand(worker.index);
  }

  BatchCommand.Builder getWorkerCommand(int workerIndex) {
    return openCommands.computeIfAbsent(workerIndex, _ -> BatchCommand.newBuilder());
  }

  /** Returns the message for {@code part}: a new one if it is large, so that no frame overflows. */
  BatchCommand.Builder getWorkerCommand(ScheduledWorker worker, MessageLite part) {
    if (part.getSerializedSize() > MAX_MERGED_PART_BYTES) {
      closeWorkerCommand(worker.index);
    }
    return getWorkerCommand(worker);
  }

  /** Lets the workers free what they keep for further tasks of {@code stage}. */
  void sendCompletion(ScheduledStage stage) {
    stage.definitionRecipients.stream()
        .forEach(index -> getWorkerCommand(index).addCompletions(stage.key));
  }

  void releaseStage(int workerIndex, StageKey stage) {
    getWorkerCommand(workerIndex).addReleases(stage);
    // A worker applies definitions before releases, so a new definition needs a later message.
    closeWorkerCommand(workerIndex);
  }

  /** Ends the worker's current message, so that whatever is added next is applied after it. */
  void closeWorkerCommand(int workerIndex) {
    BatchCommand.Builder builder = openCommands.remove(workerIndex);
    if (builder != null) {
      commands.add(new SchedulerCommand.SendCommand(workerIndex, builder.build()));
    }
  }

  /** Drops the messages that were meant for the worker's previous connection. */
  void discardWorkerCommands(int workerIndex) {
    openCommands.remove(workerIndex);
    commands.removeIf(
        command ->
            command instanceof SchedulerCommand.SendCommand send
                && send.workerIndex() == workerIndex);
  }

  /** Tells {@code worker} where the inputs of {@code stage} are, unless it knows. */
  void sendInputSources(ScheduledStage stage, ScheduledWorker worker) {
    stage.getProducers().forEach(producer -> sendUnknownSources(producer, worker));
  }

  /** Tells {@code worker} where the outputs of {@code producer} are, unless it knows. */
  void sendUnknownSources(ScheduledStage producer, ScheduledWorker worker) {
    if (!producer.sourceRecipients.get(worker.index)) {
      producer.sourceRecipients.set(worker.index);
      producer.involvedWorkers.set(worker.index);
      getWorkerCommand(worker).addSources(producer.outputs.createSources());
    }
  }

  /** Sends the definition of {@code stage} to {@code worker}, unless it has it. */
  void sendDefinition(ScheduledStage stage, ScheduledWorker worker) {
    if (stage.definitionRecipients.get(worker.index)) {
      return;
    }
    stage.definitionRecipients.set(worker.index);
    stage.involvedWorkers.set(worker.index);
    StageDefinition.Builder definition =
        StageDefinition.newBuilder()
            .setStage(stage.key)
            .setSettings(stage.job.settings)
            .setFragment(stage.definition.getFragment())
            .setTaskCount(stage.tasks.length)
            .setIsNondeterministic(stage.definition.getIsNondeterministic());
    for (ScheduledStage producer : stage.getProducers()) {
      definition.addInputStages(
          InputStage.newBuilder().setStage(producer.key).setTaskCount(producer.tasks.length));
    }
    getWorkerCommand(worker, definition.getFragment()).addStages(definition);
  }

  List<SchedulerCommand> drainCommands() {
    List.copyOf(openCommands.keySet()).forEach(this::closeWorkerCommand);
    List<SchedulerCommand> result = List.copyOf(commands);
    commands.clear();
    return result;
  }
}
