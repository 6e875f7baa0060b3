package dev.keelson.master.rest;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class DisconnectDetectorTest {
  @Test
  @Timeout(60)
  void detectsOnlyTheClientThatHasClosedItsConnection() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 2, loopback);
        Socket waitingClient = new Socket(loopback, server.getLocalPort())) {
      DisconnectDetector waiting =
          new DisconnectDetector(server.getLocalPort(), waitingClient.getLocalPort());
      DisconnectDetector closed;
      try (Socket closingClient = new Socket(loopback, server.getLocalPort())) {
        closed = new DisconnectDetector(server.getLocalPort(), closingClient.getLocalPort());
      }

      while (!waiting.isDisconnected() && !closed.isDisconnected()) {
        Thread.sleep(10);
      }

      assertThat(waiting.isDisconnected()).isFalse();
    }
  }
}
