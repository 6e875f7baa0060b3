package dev.keelson.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.keelson.worker.runtime.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class StallDetectorTest {
  @Test
  void reportsAStallOnlyWhileTheEventLoopIsBlocked(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (EventLoop loop = new EventLoop("test-events");
        StallDetector detector = new StallDetector(loop, directory, Duration.ofMillis(100))) {
      loop.execute(release::join);
      try {
        waitForCause(detector, cause -> cause.contains("event loop"));
      } finally {
        release.complete(null);
      }

      waitForCause(detector, String::isEmpty);
    }
  }

  @Test
  void logsTheCauseAndTheLockThatBlocksTheEventLoop(@TempDir Path directory) throws Exception {
    BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            messages.add(event.getFormattedMessage());
          }
        };
    Logger logger = (Logger) LoggerFactory.getLogger(StallDetector.class);
    appender.start();
    logger.addAppender(appender);
    ReentrantLock lock = new ReentrantLock();
    try (EventLoop loop = new EventLoop("blocked-events")) {
      lock.lock();
      try {
        Thread loopThread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
        loop.execute(lock::lock);
        while (!lock.hasQueuedThreads() || loopThread.getState() != Thread.State.WAITING) {
          Thread.sleep(10);
        }
        try (StallDetector _ = new StallDetector(loop, directory, Duration.ofMillis(100))) {
          assertThat(waitForMessage(messages, "is stalled")).contains("has been blocked for over");
          String expectedText =
              "\"%s\" WAITING on %s owned by \"%s\""
                  .formatted(
                      loopThread.getName(),
                      Objects.toIdentityString(LockSupport.getBlocker(loopThread)),
                      Thread.currentThread().getName());
          assertThat(waitForMessage(messages, expectedText)).contains("EventLoop.runEvent");
        }
      } finally {
        lock.unlock();
      }
    } finally {
      logger.detachAppender(appender);
    }
  }

  private static String waitForMessage(BlockingQueue<String> messages, String expectedText)
      throws InterruptedException {
    String message;
    do {
      message = messages.poll(60, TimeUnit.SECONDS);
      assertThat(message).as("a log message with '%s'", expectedText).isNotNull();
    } while (!message.contains(expectedText));
    return message;
  }

  private static void waitForCause(StallDetector detector, Predicate<String> condition)
      throws InterruptedException {
    String cause = detector.getStallCause();
    for (int count = 0; count < 6_000 && !condition.test(cause); count++) {
      Thread.sleep(10);
      cause = detector.getStallCause();
    }
    assertThat(cause).matches(condition);
  }
}
