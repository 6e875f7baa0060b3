package dev.keelson.storage;

import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpClient;

/** Gives the client of another HTTP service the transport and the credentials of the S3 client. */
public final class ServiceClients {
  private ServiceClients() {}

  /**
   * Returns a client that never repeats a request. It blocks in a socket on the caller's thread,
   * which therefore does not count as stalled, and an interrupt aborts the request.
   */
  public static SdkHttpClient createHttpClient() {
    return new InterruptibleHttpClient(S3Clients.configureHttpClient().build());
  }

  /** Returns the credentials that the {@code AWS_*} variables of this process select. */
  public static AwsCredentialsProvider selectCredentials() {
    return S3Clients.selectCredentials(System.getenv());
  }
}
