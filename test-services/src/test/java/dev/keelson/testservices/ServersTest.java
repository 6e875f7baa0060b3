package dev.keelson.testservices;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

class ServersTest {
  @Test
  void kafkaKeepsTopicsAcrossRestart() throws Exception {
    try (KafkaServer kafka = KafkaServer.start()) {
      kafka.createTopic("scans", 2);
      kafka.kill();
      kafka.restart();
      try (Admin admin = kafka.createAdmin()) {
        assertThat(admin.listTopics().names().get()).containsExactly("scans");
      }
    }
  }

  @Test
  void postgresKeepsTablesAcrossRestart() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      try (Connection connection = postgres.openConnection()) {
        connection.createStatement().execute("CREATE TABLE totals AS SELECT 7 AS total");
      }
      postgres.kill();
      postgres.restart();
      try (Connection connection = postgres.openConnection();
          ResultSet rows = connection.createStatement().executeQuery("SELECT total FROM totals")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isEqualTo(7);
      }
    }
  }

  @Test
  void minioRefusesAnonymousRequests() throws Exception {
    try (MinioServer minio = MinioServer.start();
        HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(minio.getEndpoint().resolve("/" + MinioServer.BUCKET)).build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(403);
    }
  }
}
