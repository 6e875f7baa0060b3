package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sink finds a missing permission at submission, before any commit is decided. */
@Timeout(120)
class KafkaPermissionTest {
  private static KafkaServer server;
  @TempDir Path directory;

  @BeforeAll
  static void startServer() throws IOException {
    server =
        KafkaServer.start(
            _ ->
                """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        """);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "first, TOPIC, first, READ, WRITE permission",
    "second, TOPIC, second, WRITE, authoriz",
    "third, TRANSACTIONAL_ID, keelson-v1-third, DESCRIBE, authoriz",
    "fourth, GROUP, keelson-v1-fourth-batch, DESCRIBE, authoriz"
  })
  void refusesJobThatLacksPermission(
      String topic,
      ResourceType type,
      String prefix,
      AclOperation onlyOperation,
      String expectedFragment)
      throws Exception {
    server.createTopic(topic, 1);
    AclBinding binding =
        new AclBinding(
            new ResourcePattern(type, prefix, PatternType.PREFIXED),
            new AccessControlEntry("User:ANONYMOUS", "*", onlyOperation, AclPermissionType.ALLOW));
    try (Admin admin = server.createAdmin()) {
      admin.createAcls(List.of(binding)).all().get();
      while (admin.describeAcls(binding.toFilter()).values().get().isEmpty()) {
        Thread.sleep(10);
      }
    }
    TableDefinition table =
        TestTables.defineTable(
            List.of(new Field("id", DataType.BIGINT)),
            "connector",
            "kafka",
            "topic",
            topic,
            "properties.bootstrap.servers",
            server.getBootstrapServers());

    try (SinkCommitter committer =
        new TestTables(directory).createSink(table, Mode.APPEND).createCommitter(TOKEN)) {
      assertFailure(
          ErrorCode.ACCESS_DENIED,
          () -> committer.verifyCommit(new SinkCommit("job", 1, false, List.of())),
          expectedFragment);
    }
  }
}
