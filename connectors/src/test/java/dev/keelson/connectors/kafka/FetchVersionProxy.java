package dev.keelson.connectors.kafka;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.apache.kafka.common.protocol.ApiKeys;

/** A loopback proxy that makes a broker advertise the Fetch versions of Kafka 2.6. */
final class FetchVersionProxy implements AutoCloseable {
  private static final byte MAX_FETCH_VERSION = 11;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  FetchVersionProxy() throws IOException {}

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void startForwarding(int brokerPort) {
    Thread.startVirtualThread(() -> acceptConnection(brokerPort));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnection(int brokerPort) {
    try (Socket client = listener.accept()) {
      startForwarding(brokerPort);
      try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
        Thread.startVirtualThread(() -> forwardRequests(client, broker));
        // The first response lists the key, the oldest version and the latest version of each API.
        DataInputStream responses = new DataInputStream(broker.getInputStream());
        byte[] response = responses.readNBytes(responses.readInt());
        byte[] fetchEntry = {
          0, (byte) ApiKeys.FETCH.id, 0, (byte) ApiKeys.FETCH.oldestVersion(), 0
        };
        response[Bytes.indexOf(response, fetchEntry) + fetchEntry.length] = MAX_FETCH_VERSION;
        client.getOutputStream().write(Bytes.concat(Ints.toByteArray(response.length), response));
        responses.transferTo(client.getOutputStream());
      }
    } catch (IOException _) {
      // The proxy or one side of the connection has closed.
    }
  }

  private static void forwardRequests(Socket client, Socket broker) {
    try (broker) {
      client.getInputStream().transferTo(broker.getOutputStream());
    } catch (IOException _) {
      // One side of the connection has closed.
    }
  }
}
