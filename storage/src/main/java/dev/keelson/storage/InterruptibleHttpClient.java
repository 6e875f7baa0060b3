package dev.keelson.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts a request when its thread is interrupted. An interrupt alone does not end a platform
 * thread's read or write of a socket.
 */
record InterruptibleHttpClient(SdkHttpClient delegate) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new Exchange(delegate.prepareRequest(request));
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private interface BlockingCall<T> {
    T call() throws IOException;
  }

  /** The superclass is the JDK's only way to run code when a thread is interrupted. */
  private static final class Exchange extends AbstractInterruptibleChannel
      implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;

    Exchange(ExecutableHttpRequest request) {
      this.request = request;
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      HttpExecuteResponse response = callInterruptibly(request::call);
      long contentLength =
          response
              .httpResponse()
              .firstMatchingHeader("Content-Length")
              .map(Long::parseLong)
              .orElse(Long.MAX_VALUE);
      return HttpExecuteResponse.builder()
          .response(response.httpResponse())
          .responseBody(
              response
                  .responseBody()
                  .map(body -> new ResponseBody(this, body, contentLength))
                  .map(body -> AbortableInputStream.create(body, request))
                  .orElse(null))
          .build();
    }

    <T> T callInterruptibly(BlockingCall<T> call) throws IOException {
      begin();
      try {
        return call.call();
      } finally {
        end(true);
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    @Override
    protected void implCloseChannel() {
      request.abort();
    }
  }

  private static final class ResponseBody extends InputStream {
    private final Exchange exchange;
    private final InputStream body;
    private long remainingByteCount;

    ResponseBody(Exchange exchange, InputStream body, long contentLength) {
      this.exchange = exchange;
      this.body = body;
      this.remainingByteCount = contentLength;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return readNBytes(bytes, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int byteCount = exchange.callInterruptibly(() -> body.read(bytes, offset, length));
      remainingByteCount = byteCount < 0 ? 0 : remainingByteCount - byteCount;
      return byteCount;
    }

    /** Closing {@code body} would read all remaining bytes, in order to reuse the connection. */
    @Override
    public void close() throws IOException {
      if (remainingByteCount > 0) {
        exchange.abort();
      } else {
        body.close();
      }
    }
  }
}
