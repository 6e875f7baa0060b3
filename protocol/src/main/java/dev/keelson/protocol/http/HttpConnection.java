package dev.keelson.protocol.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one connection, one after another. Only the I/O thread accesses it. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Only one chunk of a response is in direct memory at a time. */
  private static final int WRITE_CHUNK_BYTES = 8 << 10;

  private static final int MAX_PIPELINED_MESSAGE_COUNT = 64;

  private final Channel channel;
  private final HttpServer.Handler handler;
  private final HttpServer.Limits limits;
  private final Runnable endListener;
  private final Queue<HttpObject> unhandledMessages = new ArrayDeque<>();

  /** The body of the current request, until its last byte has arrived. */
  private @Nullable RequestBody incompleteBody;

  private @Nullable Future<?> timeout;
  private boolean isResponsePending;
  private boolean isWriting;
  private boolean isClosed;
  private volatile boolean hasInputEnded;

  /** {@code endListener} runs once the connection is closed and has no pending response. */
  HttpConnection(
      Channel channel, HttpServer.Handler handler, HttpServer.Limits limits, Runnable endListener) {
    this.channel = channel;
    this.handler = handler;
    this.limits = limits;
    this.endListener = endListener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartTimeout(limits.readTimeout());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unhandledMessages.add((HttpObject) message);
    if (unhandledMessages.size() > MAX_PIPELINED_MESSAGE_COUNT) {
      closeChannel();
    }
    handleMessages();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A client that has closed only its output, as netcat does, still gets its response.
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      handleMessages();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeChannel();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    isClosed = true;
    hasInputEnded = true;
    cancelTimeout();
    abortBody();
    unhandledMessages.forEach(ReferenceCountUtil::release);
    unhandledMessages.clear();
    if (!isResponsePending) {
      endListener.run();
    }
  }

  private void handleMessages() {
    while (channel.isActive()
        && !unhandledMessages.isEmpty()
        && (incompleteBody != null || !isResponsePending)) {
      HttpObject message = unhandledMessages.remove();
      try {
        if (message instanceof HttpRequest head) {
          startRequest(head);
        } else if (incompleteBody != null && message.decoderResult().isSuccess()) {
          addContent(incompleteBody, (HttpContent) message);
        } else {
          closeChannel();
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    if (hasInputEnded && (incompleteBody != null || !isResponsePending)) {
      closeChannel();
    }
    channel
        .config()
        .setAutoRead(
            unhandledMessages.isEmpty() && (incompleteBody == null || !incompleteBody.isFull()));
  }

  private void startRequest(HttpRequest head) {
    RequestBody body = new RequestBody(() -> channel.eventLoop().execute(this::handleMessages));
    incompleteBody = body;
    isResponsePending = true;
    restartTimeout(limits.readTimeout());
    if (HttpUtil.is100ContinueExpected(head)) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    HttpHeaders responseHeaders = new DefaultHttpHeaders();
    var _ =
        CompletableFuture.completedFuture(head)
            .thenCompose(_ -> createResponse(head, body, responseHeaders))
            .whenComplete((response, _) -> scheduleResponse(head, responseHeaders, response));
  }

  private CompletionStage<ServerResponse> createResponse(
      HttpRequest head, RequestBody body, HttpHeaders responseHeaders) {
    if (head.decoderResult().isFailure()) {
      return createRefusal("the request line or the headers are malformed or too long\n");
    }
    ServerRequest request;
    try {
      request = new ServerRequest(head, body, responseHeaders, () -> hasInputEnded);
    } catch (IllegalArgumentException e) {
      return createRefusal("the URI has a malformed escape sequence\n");
    }
    return handler.handleRequest(request);
  }

  private static CompletionStage<ServerResponse> createRefusal(String text) {
    return CompletableFuture.completedFuture(ServerResponse.createText(HTTP_BAD_REQUEST, text));
  }

  private void addContent(RequestBody body, HttpContent content) {
    boolean isLast = content instanceof LastHttpContent;
    body.addContent(content.content(), isLast);
    if (isLast) {
      incompleteBody = null;
      if (isResponsePending && !isWriting) {
        cancelTimeout();
      }
    }
  }

  /** Runs on any thread. {@code response} is null if the handler has failed. */
  private void scheduleResponse(
      HttpRequest request, HttpHeaders headers, @Nullable ServerResponse response) {
    try {
      channel
          .eventLoop()
          .execute(
              response == null
                  ? () -> finishResponse(false)
                  : () -> writeResponse(request, headers, response));
    } catch (RejectedExecutionException e) {
      // The server is closed, and so is this connection.
      if (response != null) {
        response.memoryReleaser().run();
      }
    }
  }

  private void writeResponse(HttpRequest request, HttpHeaders headers, ServerResponse response) {
    // The rest of the body is still received: closing would reset a client that is sending it.
    abortBody();
    isWriting = true;
    handleMessages();
    boolean keepsAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
    headers
        .set("Content-Type", response.contentType())
        .set("Content-Length", response.body().size())
        .set(
            "Content-Security-Policy",
            "default-src 'self'; connect-src http: https:; frame-ancestors 'none'")
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store")
        .set("Connection", keepsAlive ? "keep-alive" : "close");
    var _ =
        channel.write(
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), headers));
    writeChunks(
        request.method().equals(HttpMethod.HEAD) ? ByteString.EMPTY : response.body(),
        response.memoryReleaser(),
        keepsAlive);
  }

  private void writeChunks(ByteString unsentBytes, Runnable memoryReleaser, boolean keepsAlive) {
    restartTimeout(limits.writeTimeout());
    int chunkBytes = Math.min(unsentBytes.size(), WRITE_CHUNK_BYTES);
    boolean isLast = chunkBytes == unsentBytes.size();
    ByteBuf chunk = Unpooled.wrappedBuffer(unsentBytes.substring(0, chunkBytes).toByteArray());
    channel
        .writeAndFlush(isLast ? new DefaultLastHttpContent(chunk) : new DefaultHttpContent(chunk))
        .addListener(
            write -> {
              if (write.isSuccess() && !isLast) {
                writeChunks(unsentBytes.substring(chunkBytes), memoryReleaser, keepsAlive);
              } else {
                memoryReleaser.run();
                finishResponse(write.isSuccess() && keepsAlive);
              }
            });
  }

  private void finishResponse(boolean keepsAlive) {
    isResponsePending = false;
    isWriting = false;
    if (isClosed) {
      endListener.run();
    } else if (keepsAlive) {
      restartTimeout(limits.readTimeout());
      handleMessages();
    } else {
      closeChannel();
    }
  }

  private void abortBody() {
    if (incompleteBody != null) {
      incompleteBody.abortTransfer();
    }
  }

  private void restartTimeout(Duration duration) {
    cancelTimeout();
    if (!isClosed) {
      timeout =
          channel
              .eventLoop()
              .schedule(this::closeChannel, duration.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  private void closeChannel() {
    var _ = channel.close();
  }
}
