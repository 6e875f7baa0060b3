package dev.keelson.connectors.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/** A loopback proxy that injects a fault just before a request reaches a broker. */
final class RequestProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Map<ApiKeys, Callable<Boolean>> faults = new ConcurrentHashMap<>();
  private final Map<String, String> responseReplacements = new ConcurrentHashMap<>();

  private final Map<ApiKeys, byte[]> lastRequests = new ConcurrentHashMap<>();
  private int attachedPort;
  private volatile Predicate<String> droppedClientIds = _ -> false;

  RequestProxy() throws IOException {}

  /** Starts to forward, and returns the property that makes the broker advertise this proxy. */
  String attachBroker(int brokerPort) {
    attachedPort = brokerPort;
    startAccepting(brokerPort);
    return "advertised.listeners=PLAINTEXT://127.0.0.1:" + listener.getLocalPort();
  }

  /** Calls {@code fault} before the next such request, and drops that if it returns false. */
  void injectFault(ApiKeys request, Callable<Boolean> fault) {
    faults.put(request, fault);
  }

  /** Returns an action that delivers the last such request, as a network does after a delay. */
  Callable<Integer> captureLastRequest(ApiKeys key) {
    byte[] request = requireNonNull(lastRequests.get(key));
    return () -> {
      try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), attachedPort)) {
        broker.getOutputStream().write(Bytes.concat(Ints.toByteArray(request.length), request));
        return new DataInputStream(broker.getInputStream()).readInt();
      }
    };
  }

  /** Replaces {@code target} in all responses until {@link #clearReplacements}. */
  void replaceInResponses(byte[] target, byte[] replacement) {
    responseReplacements.put(new String(target, ISO_8859_1), new String(replacement, ISO_8859_1));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void dropRequests(Predicate<String> clientIds) {
    droppedClientIds = clientIds;
  }

  void clearReplacements() {
    responseReplacements.clear();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void startAccepting(int brokerPort) {
    Thread.ofPlatform().daemon().start(() -> forwardRequests(brokerPort));
  }

  private void forwardRequests(int brokerPort) {
    try (Socket client = listener.accept()) {
      startAccepting(brokerPort);
      try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
        Thread.startVirtualThread(() -> forwardResponses(broker, client));
        DataInputStream requests = new DataInputStream(client.getInputStream());
        while (true) {
          byte[] request = requests.readNBytes(requests.readInt());
          ApiKeys key = ApiKeys.forId(Shorts.fromByteArray(request));
          lastRequests.put(key, request);
          Callable<Boolean> fault = faults.remove(key);
          if (droppedClientIds.test(RequestHeader.parse(ByteBuffer.wrap(request)).clientId())
              || (fault != null && !fault.call())) {
            return;
          }
          broker.getOutputStream().write(Bytes.concat(Ints.toByteArray(request.length), request));
        }
      }
    } catch (IOException _) {
      // The proxy or one side of the connection has closed.
    } catch (Exception e) {
      throw new IllegalStateException("The fault injection failed", e);
    }
  }

  private void forwardResponses(Socket broker, Socket client) {
    try (client) {
      DataInputStream responses = new DataInputStream(broker.getInputStream());
      while (true) {
        byte[] frame = new byte[responses.readInt()];
        responses.readFully(frame);
        String response = new String(frame, ISO_8859_1);
        for (Map.Entry<String, String> entry : responseReplacements.entrySet()) {
          response = response.replace(entry.getKey(), entry.getValue());
        }
        client
            .getOutputStream()
            .write(
                Bytes.concat(Ints.toByteArray(response.length()), response.getBytes(ISO_8859_1)));
      }
    } catch (IOException _) {
      // One side of the connection has closed.
    }
  }
}
