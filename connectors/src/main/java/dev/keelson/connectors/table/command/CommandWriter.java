package dev.keelson.connectors.table.command;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.DroppedFields;
import dev.keelson.connectors.table.write.FileEditor;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.VacuumCandidates;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.spi.write.TaskServices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Executes the splits of a {@link CommandSource} in a task. It changes nothing that a reader sees.
 */
public final class CommandWriter implements SinkWriter {
  /** Few enough that their lookup never lists a directory, which could have a million files. */
  private static final int OPEN_FILE_COUNT = 32;

  private final TableTarget target;
  private final String jobId;
  private final String writerName;
  private final TaskServices task;
  private final List<FileSplit> splits = new ArrayList<>();

  /** The empty write tells the committer that the job has run. */
  private final List<ByteString> writes = new ArrayList<>(List.of(ByteString.EMPTY));

  private int groupCount;

  public CommandWriter(TableTarget target, String jobId, String writerName, TaskServices task) {
    this.target = target;
    this.jobId = jobId;
    this.writerName = writerName;
    this.task = task;
  }

  @Override
  public void addBatch(RowBatch descriptors) {
    for (int rowIndex = 0; rowIndex < descriptors.getRowCount(); rowIndex++) {
      splits.add(
          Messages.parseMessage(
              FileSplit.parser(),
              ByteString.copyFrom(descriptors.getBytesColumn(0).getBytes(rowIndex))));
    }
  }

  @Override
  public void finishInput() {
    for (FileSplit split : splits) {
      if (!split.getUri().isEmpty()) {
        RewriteManifest.readGroups(target.context().objectStore(), split, this::processGroup);
      } else if (TableCommands.findVacuum(target.definition().getCommandsList()).isPresent()) {
        try (VacuumCandidateFinder finder = new VacuumCandidateFinder(target, task)) {
          finder.findCandidates(this::stageCandidates);
        }
      }
    }
    splits.clear();
  }

  @Override
  public List<ByteString> prepareCommit() {
    Preconditions.checkState(splits.isEmpty(), "finishInput must precede prepareCommit");
    return writes;
  }

  @Override
  public void close() {}

  private void processGroup(FileGroup group) {
    if (!group.getNeedsFooterCheck()) {
      rewriteGroup(group.getFilesList());
      return;
    }
    // With one file per group, a concurrent change of a file does not discard the other rewrites.
    for (FileSplit file : group.getFilesList()) {
      if (DroppedFields.hasDroppedField(target, file)) {
        rewriteGroup(List.of(file));
      }
      task.progressReporter().run();
    }
  }

  private void rewriteGroup(List<FileSplit> files) {
    String groupName = writerName + "-g" + groupCount++;
    FileWriterFactory writers = FileWriterFactory.createForTask(target);
    try (PartitionedWriter writer =
        writers.createFileWriter(target.getStagingUri(jobId), groupName)) {
      writer.assumeSinglePartition();
      for (List<FileSplit> chunk : Lists.partition(files, OPEN_FILE_COUNT)) {
        writers
            .createReader()
            .readFiles(
                chunk,
                task.reservations().get(),
                batch -> {
                  writer.addBatch(batch);
                  task.progressReporter().run();
                });
      }
      int firstIndex = writes.size();
      Stream.concat(
              files.stream()
                  .map(file -> FileEditor.describeRemoval(file).setLength(file.getLength())),
              writer.completeFiles().stream()
                  .map(file -> FileEditor.describeCopy(file, target.format(), files)))
          .forEach(
              write ->
                  writes.add(
                      write
                          .setRewriteGroup(groupName)
                          .setRewriteIndex(writes.size() - firstIndex)
                          .build()
                          .toByteString()));
    }
  }

  private void stageCandidates(VacuumCandidates candidates) {
    String uri =
        "%s/vacuum/%s-%d"
            .formatted(target.context().getJobDirectory(jobId), writerName, writes.size());
    byte[] content = candidates.toByteArray();
    target.context().objectStore().writeObject(uri, content);
    writes.add(
        StagedFile.newBuilder()
            .setContent(StagedFile.Content.VACUUM_CANDIDATES)
            .setUri(uri)
            .setLength(content.length)
            .build()
            .toByteString());
  }
}
