package dev.keelson.testservices;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A Kubernetes control plane on loopback ports. Its controllers create pods, which no node runs.
 */
public final class KubernetesServer implements AutoCloseable {
  private final ServiceProcess etcd = new ServiceProcess("etcd");
  private final ServiceProcess apiServer = new ServiceProcess("kube-apiserver");
  private final ServiceProcess controllers = new ServiceProcess("kube-controller-manager");
  private final Path configurationFile = apiServer.getDirectory().resolve("kubeconfig");

  private KubernetesServer() throws IOException {}

  public static KubernetesServer start() throws IOException, GeneralSecurityException {
    KubernetesServer server = new KubernetesServer();
    server.startApiServer(server.startEtcd());
    server.controllers.start(
        List.of(
            findProgram("kube-controller-manager"),
            "--kubeconfig=" + server.configurationFile,
            "--secure-port=0",
            "--leader-elect=false",
            "--controllers=statefulset,deployment,replicaset,serviceaccount"),
        Map.of(),
        () -> {});
    return server;
  }

  /** Returns the path of {@code helm}, {@code kubectl}, {@code promtool} or a server. */
  public static String findProgram(String name) throws IOException {
    return Programs.findCachedFile("test-kubernetes/bin/" + name).toString();
  }

  /** Runs {@code helm} or {@code kubectl} against this server, and returns all that it prints. */
  public String runClient(String program, String... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(findProgram(program)).redirectErrorStream(true);
    builder.command().addAll(List.of(arguments));
    builder.environment().clear();
    builder.environment().put("KUBECONFIG", configurationFile.toString());
    builder.environment().put("HOME", apiServer.getDirectory().toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(builder.command() + " failed: " + output);
    }
    return output;
  }

  private String startEtcd() throws IOException {
    String url = "http://127.0.0.1:" + LoopbackPorts.findFreePort();
    String peerUrl = "http://127.0.0.1:" + LoopbackPorts.findFreePort();
    etcd.start(
        List.of(
            findProgram("etcd"),
            "--listen-client-urls=" + url,
            "--advertise-client-urls=" + url,
            "--listen-peer-urls=" + peerUrl,
            "--initial-advertise-peer-urls=" + peerUrl,
            "--initial-cluster=default=" + peerUrl),
        Map.of(),
        () -> URI.create(url + "/health").toURL().openStream().close());
    return url;
  }

  private void startApiServer(String etcdUrl) throws IOException, GeneralSecurityException {
    Path directory = apiServer.getDirectory();
    int port = LoopbackPorts.findFreePort();
    String token = UUID.randomUUID().toString();
    Files.writeString(directory.resolve("tokens.csv"), token + ",admin,1,system:masters\n");
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Files.writeString(
        directory.resolve("accounts.key"),
        "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
            .formatted(Base64.getMimeEncoder().encodeToString(key)));
    Files.writeString(
        configurationFile,
        """
        clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: apiserver.crt}}]
        users: [{name: test, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: test}}]
        current-context: test
        """
            .formatted(port, token));
    apiServer.start(
        List.of(
            findProgram("kube-apiserver"),
            "--etcd-servers=" + etcdUrl,
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--secure-port=" + port,
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=10.0.0.0/24",
            "--cert-dir=.",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=test",
            "--service-account-key-file=accounts.key",
            "--service-account-signing-key-file=accounts.key"),
        Map.of(),
        () -> runClient("kubectl", "get", "namespace", "default"));
  }

  @Override
  public void close() {
    controllers.close();
    apiServer.close();
    etcd.close();
  }
}
