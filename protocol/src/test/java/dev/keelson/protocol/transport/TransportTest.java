package dev.keelson.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TransportTest {
  private static final ClusterCredentials CREDENTIALS =
      new ClusterCredentials("cluster-a", "secret");

  private final List<Transport> transports = new ArrayList<>();
  private final RecordingHandler serverHandler = new RecordingHandler();
  private final RecordingHandler clientHandler = new RecordingHandler();

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @Test
  void tellsRefusalFromTimeoutInAnyLanguage() {
    Throwable refusal =
        Transport.classifyFailure(
            new ConnectException("Verbindungsaufbau abgelehnt"), Duration.ofMillis(1));
    Throwable timeout =
        Transport.classifyFailure(
            new ConnectException("Wartezeit abgelaufen"), Duration.ofSeconds(3));

    assertThat(Transport.isRefusedConnection(refusal)).isTrue();
    assertThat(Transport.isRefusedConnection(timeout)).isFalse();
  }

  @Test
  void exchangesNodeIdsAndFramesInBothDirections() throws Exception {
    Connection client =
        connect(CREDENTIALS, startServer(CREDENTIALS), ConnectionKind.SHUFFLE).get();
    Connection server = serverHandler.opened.get();

    client.send(StringValue.of("request"), Unpooled.copiedBuffer("payload", UTF_8));
    server.send(StringValue.getDefaultInstance());

    assertThat(client.getPeerId()).isEqualTo("server");
    assertThat(server.getPeerId()).isEqualTo("client");
    assertThat(serverHandler.headers.take()).isEqualTo("request");
    assertThat(serverHandler.payloads.take()).asString(UTF_8).isEqualTo("payload");
    assertThat(clientHandler.headers.take()).isEmpty();
    assertThat(clientHandler.payloads.take()).isEmpty();
  }

  @Test
  void deliversFramesOfADedicatedKindWhileTheOtherThreadsAreBlocked() throws Exception {
    Transport transport =
        new Transport(CREDENTIALS, "node", "node", 1, Map.of(ConnectionKind.STREAM, 1));
    transports.add(transport);
    NodeAddress address =
        NodeAddress.createLoopback(
            transport
                .listen(
                    NodeAddress.createLoopback(0),
                    Map.of(
                        ConnectionKind.SHUFFLE,
                        _ -> new RecordingHandler(),
                        ConnectionKind.STREAM,
                        _ -> serverHandler))
                .getPort());
    Connection shuffle =
        transport.connect(address, ConnectionKind.SHUFFLE, new RecordingHandler()).get();
    Connection stream = transport.connect(address, ConnectionKind.STREAM, clientHandler).get();
    CompletableFuture<Void> blockStart = new CompletableFuture<>();
    CompletableFuture<Void> blockEnd = new CompletableFuture<>();
    shuffle
        .getExecutor()
        .execute(
            () -> {
              blockStart.complete(null);
              blockEnd.join();
            });
    blockStart.get();

    try {
      stream.send(StringValue.of("credit"));
      serverHandler.opened.get().send(StringValue.of("barrier"));

      assertThat(serverHandler.headers.take()).isEqualTo("credit");
      assertThat(clientHandler.headers.take()).isEqualTo("barrier");
    } finally {
      blockEnd.complete(null);
    }
  }

  @Test
  void connectsByHostName() throws Exception {
    NodeAddress address = new NodeAddress("localhost", startServer(CREDENTIALS).port());

    assertThat(connect(CREDENTIALS, address, ConnectionKind.SHUFFLE).get().getPeerId())
        .isEqualTo("server");
  }

  @Test
  void concatenatesBuffersAndFileRegions(@TempDir Path directory) throws Exception {
    byte[] expected = new byte[3_000_000];
    new Random(1).nextBytes(expected);
    Path file = Files.write(directory.resolve("block"), expected);
    Connection client =
        connect(CREDENTIALS, startServer(CREDENTIALS), ConnectionKind.SHUFFLE).get();

    client.send(
        StringValue.of("block"),
        List.of(
            Unpooled.wrappedBuffer(expected, 0, 10),
            new DefaultFileRegion(file.toFile(), 10, expected.length - 10)));

    assertThat(serverHandler.payloads.take()).isEqualTo(expected);
  }

  @Test
  void signalsBackpressureUntilThePeerReads() throws Exception {
    Connection client =
        connect(CREDENTIALS, startServer(CREDENTIALS), ConnectionKind.SHUFFLE).get();
    serverHandler.opened.get().setReadingEnabled(false);

    // Netty briefly counts no bytes while it moves a frame from the I/O thread's task queue to
    // the socket's queue, so the test observes the states before and after that.
    CompletableFuture<Void> ioThreadRelease = new CompletableFuture<>();
    client.getExecutor().execute(ioThreadRelease::join);
    client.send(StringValue.of("large"), Unpooled.wrappedBuffer(new byte[48 << 20]));
    boolean isWritableWhileQueued = client.isWritable();
    ioThreadRelease.complete(null);
    assertThat(isWritableWhileQueued).isFalse();
    assertThat(client.getExecutor().submit(client::isWritable).get()).isFalse();
    client.getExecutor().submit(clientHandler.writableEvents::clear).get();
    serverHandler.opened.get().setReadingEnabled(true);

    assertThat(clientHandler.writableEvents.take().isWritable()).isTrue();
    assertThat(serverHandler.payloads.take()).hasSize(48 << 20);
  }

  @Test
  void closesTheConnectionOnAnOversizedFrame() throws Exception {
    Connection client =
        connect(CREDENTIALS, startServer(CREDENTIALS), ConnectionKind.SHUFFLE).get();
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[Transport.MAX_FRAME_BYTES + 1]);

    client.send(StringValue.getDefaultInstance(), payload);

    assertThat(clientHandler.closeCause.get()).contains("frame size is 67108865 bytes");
    assertThat(payload.refCnt()).isZero();
  }

  @Test
  void refusesMismatchedCredentialsAndKinds() throws Exception {
    NodeAddress address = startServer(CREDENTIALS);

    assertRefused(
        connect(new ClusterCredentials("cluster-a", "other"), address, ConnectionKind.SHUFFLE),
        "token is wrong");
    assertRefused(
        connect(new ClusterCredentials("cluster-b", "secret"), address, ConnectionKind.SHUFFLE),
        "cluster id is 'cluster-b'; expected 'cluster-a'");
    assertRefused(connect(CREDENTIALS, address, ConnectionKind.CONTROL), "kind CONTROL");
    assertThat(serverHandler.opened).isNotDone();
  }

  @Test
  void refusesClientOfAnotherRelease() throws Exception {
    NodeAddress address = startServer(CREDENTIALS);
    try (Socket socket = new Socket(address.host(), address.port())) {
      writeFrame(
          socket, HandshakeRequest.newBuilder().setNodeId("old").setProtocolVersion(7).build());

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("node old has protocol version 7; expected 8", "stop all nodes");
    }
    assertThat(serverHandler.opened).isNotDone();
  }

  @Test
  void refusesServerOfAnotherRelease() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Connection> attempt =
          connect(
              CREDENTIALS,
              NodeAddress.createLoopback(server.getLocalPort()),
              ConnectionKind.SHUFFLE);
      try (Socket socket = server.accept()) {
        writeFrame(
            socket, HandshakeChallenge.newBuilder().setNodeId("old").setProtocolVersion(7).build());

        assertRefused(attempt, "node old has protocol version 7; expected 8");
      }
    }
  }

  private static void writeFrame(Socket socket, MessageLite header) throws IOException {
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(header.getSerializedSize());
    output.writeInt(0);
    header.writeTo(output);
  }

  @Test
  void closesAnUnauthenticatedConnectionThatDeclaresALargeFrame() throws Exception {
    NodeAddress address = startServer(CREDENTIALS);
    try (Socket socket = new Socket(address.host(), address.port())) {
      new DataOutputStream(socket.getOutputStream()).writeLong(1 << 20);

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("secret");
      assertThat(serverHandler.opened).isNotDone();
    }
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    TransportServer server =
        createTransport(CREDENTIALS, "server").listen(NodeAddress.createLoopback(0), Map.of());
    NodeAddress address = NodeAddress.createLoopback(server.getPort());
    transports.removeFirst().close();

    assertThatThrownBy(() -> connect(CREDENTIALS, address, ConnectionKind.SHUFFLE).get())
        .hasCauseInstanceOf(ConnectException.class);
  }

  private static void assertRefused(CompletableFuture<Connection> attempt, String expectedMessage) {
    assertThatThrownBy(() -> attempt.get(30, SECONDS))
        .hasCauseInstanceOf(HandshakeException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Transport createTransport(ClusterCredentials credentials, String nodeId) {
    transports.add(new Transport(credentials, nodeId, nodeId, 1));
    return transports.getLast();
  }

  private NodeAddress startServer(ClusterCredentials credentials) throws IOException {
    return NodeAddress.createLoopback(
        createTransport(credentials, "server")
            .listen(
                NodeAddress.createLoopback(0), Map.of(ConnectionKind.SHUFFLE, _ -> serverHandler))
            .getPort());
  }

  private CompletableFuture<Connection> connect(
      ClusterCredentials credentials, NodeAddress address, ConnectionKind kind) {
    return createTransport(credentials, "client").connect(address, kind, clientHandler);
  }

  private static final class RecordingHandler implements FrameHandler<StringValue> {
    final CompletableFuture<Connection> opened = new CompletableFuture<>();
    final BlockingQueue<Connection> writableEvents = new LinkedBlockingQueue<>();
    final CompletableFuture<String> closeCause = new CompletableFuture<>();
    final BlockingQueue<String> headers = new LinkedBlockingQueue<>();
    final BlockingQueue<byte[]> payloads = new LinkedBlockingQueue<>();

    @Override
    public Parser<StringValue> getHeaderParser() {
      return StringValue.parser();
    }

    @Override
    public void handleOpen(Connection connection) {
      opened.complete(connection);
    }

    @Override
    public void handleFrame(Connection connection, StringValue header, ByteBuf payload) {
      headers.add(header.getValue());
      payloads.add(ByteBufUtil.getBytes(payload));
    }

    @Override
    public void handleWritable(Connection connection) {
      writableEvents.add(connection);
    }

    @Override
    public void handleClose(Connection connection, @Nullable Throwable cause) {
      closeCause.complete(String.valueOf(cause));
    }
  }
}
