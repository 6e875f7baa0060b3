package dev.keelson.connectors.kafka.network;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import javax.security.auth.Subject;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Gives each connection of one client a {@link ResponseLimit}. One thread builds the channels. */
final class LimitedChannelBuilder implements ChannelBuilder {
  private final BiFunction<String, SelectionKey, ResponseLimit> limitFactory;
  private final ChannelBuilder delegate;

  private final Map<String, ResponseLimit> limitsByConnectionId = new HashMap<>();

  LimitedChannelBuilder(
      AbstractConfig configuration,
      Time time,
      LogContext logContext,
      BiFunction<String, SelectionKey, ResponseLimit> limitFactory) {
    this.limitFactory = limitFactory;
    SecurityProtocol protocol =
        SecurityProtocol.forName(
            configuration.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG));
    if (protocol == SecurityProtocol.PLAINTEXT || protocol == SecurityProtocol.SSL) {
      delegate = ClientUtils.createChannelBuilder(configuration, time, logContext);
    } else {
      Map<String, Object> properties = new HashMap<>(configuration.originals());
      properties.putAll(configuration.values());
      delegate =
          new LimitedSaslBuilder(
              configuration.getString(SaslConfigs.SASL_MECHANISM),
              JaasContext.loadClientContext(properties),
              protocol,
              time,
              logContext);
      delegate.configure(properties);
    }
  }

  @Override
  public KafkaChannel buildChannel(
      String id,
      SelectionKey key,
      int maxReceiveSize,
      MemoryPool memoryPool,
      ChannelMetadataRegistry metadataRegistry) {
    ResponseLimit limit = limitFactory.apply(id, key);
    limitsByConnectionId.put(id, limit);
    return delegate.buildChannel(id, key, maxReceiveSize, limit, metadataRegistry);
  }

  @Override
  public void configure(Map<String, ?> properties) {
    delegate.configure(properties);
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** The SASL authenticator reads from the transport layer itself, without the channel's pool. */
  private final class LimitedSaslBuilder extends SaslChannelBuilder {

    LimitedSaslBuilder(
        String mechanism,
        JaasContext jaasContext,
        SecurityProtocol protocol,
        Time time,
        LogContext logContext) {
      super(
          ConnectionMode.CLIENT,
          Map.of(mechanism, jaasContext),
          protocol,
          null,
          false,
          mechanism,
          null,
          null,
          null,
          time,
          logContext,
          null);
    }

    @Override
    protected SaslClientAuthenticator buildClientAuthenticator(
        Map<String, ?> properties,
        AuthenticateCallbackHandler callbackHandler,
        String id,
        String serverHost,
        String servicePrincipal,
        TransportLayer transport,
        Subject subject) {
      return super.buildClientAuthenticator(
          properties,
          callbackHandler,
          id,
          serverHost,
          servicePrincipal,
          limitTransport(transport, requireNonNull(limitsByConnectionId.get(id))),
          subject);
    }
  }

  /** The authenticator reads each length into a buffer of four bytes. Every response is longer. */
  private static TransportLayer limitTransport(TransportLayer transport, ResponseLimit limit) {
    return Reflection.newProxy(
        TransportLayer.class,
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(transport, arguments);
            if (method.getName().equals("read")
                && arguments[0] instanceof ByteBuffer buffer
                && buffer.capacity() == Integer.BYTES
                && !buffer.hasRemaining()) {
              limit.checkLength(buffer.getInt(0));
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }
}
