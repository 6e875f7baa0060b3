package dev.keelson.execution.window;

import dev.keelson.columnar.Column;

/**
 * An aggregate without a mergeable state that moves from each frame to the next, so that a row is
 * not read once per frame. It receives all distinct frames, in order.
 */
interface MovingAggregate extends AutoCloseable {
  /** Returns one result per frame. */
  Column aggregateFrames(Frames frames);

  @Override
  void close();
}
