package dev.keelson.master.simulator;

import java.util.ArrayList;
import java.util.List;

/** A process whose events wait while it is paused, and are dropped once it has been killed. */
class SimulatedProcess {
  final SimulatedCluster cluster;
  private final List<Runnable> deferredActions = new ArrayList<>();
  private long pauseEndMillis;
  private boolean isPaused;
  private boolean isKilled;

  SimulatedProcess(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  final boolean isRunning() {
    return !isPaused && !isKilled;
  }

  final boolean isKilled() {
    return isKilled;
  }

  final void postAction(long delayMillis, Runnable action) {
    cluster.events.addEvent(delayMillis, () -> runAction(action));
  }

  final void repeatAction(long intervalMillis, Runnable action) {
    postAction(
        intervalMillis,
        () -> {
          action.run();
          repeatAction(intervalMillis, action);
        });
  }

  final void pauseProcess(long durationMillis) {
    isPaused = true;
    pauseEndMillis = Math.max(pauseEndMillis, cluster.events.getNowMillis() + durationMillis);
    cluster.events.addEvent(durationMillis, this::resumeProcess);
  }

  final void killProcess() {
    isKilled = true;
  }

  private void resumeProcess() {
    if (cluster.events.getNowMillis() >= pauseEndMillis) {
      isPaused = false;
      List<Runnable> actions = List.copyOf(deferredActions);
      deferredActions.clear();
      actions.forEach(this::runAction);
    }
  }

  private void runAction(Runnable action) {
    if (isRunning()) {
      action.run();
    } else if (!isKilled) {
      deferredActions.add(action);
    }
  }
}
