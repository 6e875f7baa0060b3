package dev.keelson.master.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.protocol.raft.RecordBatch;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link LogApplication} to Ratis: applies record batches and keeps snapshot files. */
final class RatisStateMachine extends BaseStateMachine {
  /** The reply to a batch that took effect. */
  static final Message APPLIED = Message.valueOf("applied");

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final LogApplication application;
  private final Runnable roleListener;
  private final Consumer<Throwable> failureListener;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private volatile @Nullable SnapshotInfo latestSnapshot;
  private volatile @Nullable RatisFiles files;

  RatisStateMachine(
      LogApplication application, Runnable roleListener, Consumer<Throwable> failureListener) {
    this.application = application;
    this.roleListener = roleListener;
    this.failureListener = failureListener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    files = new RatisFiles(raftStorage.getStorageDir());
    storage.init(raftStorage);
    reinitialize();
    getFiles().checkLogStart(getLastAppliedTermIndex().getIndex());
    RatisFiles.deleteSupersededLog(raftStorage, getLastAppliedTermIndex().getIndex());
  }

  /**
   * Ratis calls it between a snapshot's last chunk and its installation, which a failure prevents.
   */
  @Override
  public synchronized void pause() {
    try {
      getFiles().syncReceivedSnapshots();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      FileInfo file = snapshot.getFile();
      MD5Hash expectedDigest = file.getFileDigest();
      if (expectedDigest != null
          && !expectedDigest.equals(MD5FileUtil.computeMd5ForFile(file.getPath().toFile()))) {
        throw new IOException(
            "the snapshot %s does not match its checksum".formatted(file.getPath()));
      }
      getFiles().syncSnapshot(file.getPath());
      application.restoreSnapshot(
          UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file.getPath())));
      setLastAppliedTermIndex(snapshot.getTermIndex());
      latestSnapshot = snapshot;
      bytesSinceSnapshot.set(0);
    }
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    try {
      RecordBatch batch =
          RecordBatch.parseFrom(
              entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      // Otherwise the member was elected again while a batch of its previous epoch was queued.
      boolean isCurrent = batch.getEpoch() == entry.getTerm();
      if (isCurrent) {
        batch.getRecordsList().forEach(application::applyRecord);
      }
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      bytesSinceSnapshot.addAndGet(entry.getSerializedSize());
      return CompletableFuture.completedFuture(isCurrent ? APPLIED : Message.EMPTY);
    } catch (IOException | RuntimeException e) {
      IllegalStateException failure =
          new IllegalStateException(
              "cannot apply log entry %d: %s".formatted(entry.getIndex(), e.getMessage()), e);
      failureListener.accept(failure);
      throw failure;
    }
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    ByteString snapshot = application.createSnapshot();
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    try {
      writeFile(file, snapshot);
      MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
      getFiles().syncSnapshot(file.toPath());
      latestSnapshot =
          storage.updateLatestSnapshot(
              new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), position));
    } catch (IOException e) {
      // Ratis would only log the error after every entry, while the log grows without bound.
      failureListener.accept(
          new IOException("cannot write the snapshot %s: %s".formatted(file, e), e));
      throw e;
    }
    bytesSinceSnapshot.set(0);
    return position.getIndex();
  }

  private static void writeFile(File file, ByteString content) throws IOException {
    AtomicFileOutputStream output = new AtomicFileOutputStream(file);
    try {
      content.writeTo(output);
    } catch (IOException e) {
      output.abort(); // Closing would rename the partial file to `file`.
      throw e;
    }
    output.close();
  }

  /** Ratis calls it before each flush of the log, and fails the log if the result fails. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      getFiles().syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private RatisFiles getFiles() {
    return Objects.requireNonNull(files, "the state machine is not initialized");
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  /**
   * Ratis asks for every append, and its storage lists the directory while there is no snapshot.
   */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public void notifyLeaderReady() {
    roleListener.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    roleListener.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    failureListener.accept(cause);
  }
}
