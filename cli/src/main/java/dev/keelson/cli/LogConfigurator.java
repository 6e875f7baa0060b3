package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;

/**
 * Logs to standard error at {@code KEELSON_LOG_LEVEL}, as text or, with {@code
 * KEELSON_LOG_FORMAT=json}, as JSON Lines. It is code because an XML file would load a parser into
 * every node. The property {@code logback.configurationFile} overrides it.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    Encoder<ILoggingEvent> encoder =
        "json".equals(System.getenv("KEELSON_LOG_FORMAT"))
            ? createJsonEncoder()
            : createTextEncoder();
    encoder.setContext(loggerContext);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.toLevel(System.getenv("KEELSON_LIBRARY_LOG_LEVEL"), Level.WARN));
    loggerContext
        .getLogger("dev.keelson")
        .setLevel(Level.toLevel(System.getenv("KEELSON_LOG_LEVEL"), Level.INFO));
    // It warns twice a second while a follower is down; RatisRpc reports that once.
    loggerContext.getLogger("org.apache.ratis.server.leader.LogAppender").setLevel(Level.ERROR);
    // It logs the value of an invalid store location, which may come from a secret variable.
    loggerContext
        .getLogger("org.apache.kafka.common.security.ssl.DefaultSslEngineFactory")
        .setLevel(Level.OFF);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static PatternLayoutEncoder createTextEncoder() {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern(
        "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n");
    encoder.setCharset(UTF_8);
    return encoder;
  }

  private static JsonEncoder createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    return encoder;
  }
}
