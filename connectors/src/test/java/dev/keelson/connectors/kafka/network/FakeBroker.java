package dev.keelson.connectors.kafka.network;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** The responses with which a client starts. */
public final class FakeBroker {
  private FakeBroker() {}

  /** Answers the next request of {@code client}, which asks for API versions or for metadata. */
  public static void answerRequest(Socket client, MetadataResponseData metadata)
      throws IOException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
    ApiVersionsResponseData versions = new ApiVersionsResponseData();
    for (ApiKeys key :
        List.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.METADATA,
            ApiKeys.SASL_HANDSHAKE,
            ApiKeys.INIT_PRODUCER_ID)) {
      versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
    }
    ResponseHeader responseHeader = header.toResponseHeader();
    byte[] response =
        Utils.toArray(
            RequestUtils.serialize(
                responseHeader.data(),
                responseHeader.headerVersion(),
                header.apiKey() == ApiKeys.API_VERSIONS ? versions : metadata,
                header.apiVersion()));
    client.getOutputStream().write(Bytes.concat(Ints.toByteArray(response.length), response));
  }
}
