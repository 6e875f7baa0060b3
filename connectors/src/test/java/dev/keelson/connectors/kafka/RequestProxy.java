package dev.keelson.connectors.kafka;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;

/** A loopback proxy that injects a fault just before a request reaches a broker. */
final class RequestProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Map<ApiKeys, Callable<Boolean>> faults = new ConcurrentHashMap<>();

  RequestProxy() throws IOException {}

  /** Starts to forward, and returns the property that makes the broker advertise this proxy. */
  String attachBroker(int brokerPort) {
    startAccepting(brokerPort);
    return "advertised.listeners=PLAINTEXT://127.0.0.1:" + listener.getLocalPort();
  }

  /** Calls {@code fault} before the next such request, and drops that if it returns false. */
  void injectFault(ApiKeys request, Callable<Boolean> fault) {
    faults.put(request, fault);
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
          Callable<Boolean> fault = faults.remove(ApiKeys.forId(Shorts.fromByteArray(request)));
          if (fault != null && !fault.call()) {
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

  private static void forwardResponses(Socket broker, Socket client) {
    try (client) {
      broker.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // One side of the connection has closed.
    }
  }
}
