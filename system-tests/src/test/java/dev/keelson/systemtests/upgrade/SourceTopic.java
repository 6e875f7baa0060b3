package dev.keelson.systemtests.upgrade;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The Kafka sources of the upgrade fixture. A stored position has its topic's id, so the fixture
 * holds the files of a broker with only these topics.
 */
final class SourceTopic {
  static final String NAME = "scans";
  static final String CHANGELOG_NAME = "invoices";
  static final String RATES_NAME = "rates";
  static final String ORDERS_NAME = "orders";
  static final String ACCOUNTS_NAME = "accounts";
  private static final List<String> TOPIC_NAMES =
      List.of(NAME, CHANGELOG_NAME, RATES_NAME, ORDERS_NAME, ACCOUNTS_NAME);
  private static final String FILE_PREFIX = "kafka/";

  private final KafkaServer kafka;
  private final Map<String, byte[]> brokerFiles = new TreeMap<>();

  /**
   * Restarts {@code kafka} on the broker files in {@code fixtureFiles}, or on new ones if it is
   * empty.
   */
  SourceTopic(KafkaServer kafka, Map<String, byte[]> fixtureFiles) throws IOException {
    this.kafka = kafka;
    Path directory = kafka.getDataDirectory();
    for (String name : TOPIC_NAMES) {
      kafka.createTopic(new NewTopic(name, 1, (short) 1).configs(Map.of("retention.ms", "-1")));
    }
    kafka.kill();
    brokerFiles.putAll(Maps.filterKeys(fixtureFiles, name -> name.startsWith(FILE_PREFIX)));
    if (brokerFiles.isEmpty()) {
      readBrokerFiles("");
    }
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    new UpgradeFixture(brokerFiles).extractFiles(FILE_PREFIX, directory);
    kafka.restart();
  }

  Map<String, byte[]> exportBrokerFiles() throws IOException {
    for (String name : TOPIC_NAMES) {
      readBrokerFiles(name + "-0");
    }
    return brokerFiles;
  }

  private void readBrokerFiles(String subdirectory) throws IOException {
    Path directory = kafka.getDataDirectory();
    try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
      // The broker rebuilds its indexes, which are preallocated.
      for (Path file :
          paths
              .filter(path -> Files.isRegularFile(path) && !path.toString().endsWith("index"))
              .toList()) {
        brokerFiles.put(FILE_PREFIX + directory.relativize(file), Files.readAllBytes(file));
      }
    }
  }

  void sendRecords(String topicName, List<String> values) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            // The restored broker assigns the producer ids of the stored records again.
            Map.of("bootstrap.servers", kafka.getBootstrapServers(), "enable.idempotence", false),
            new StringSerializer(),
            new StringSerializer())) {
      values.stream()
          .map(value -> producer.send(new ProducerRecord<>(topicName, value)))
          .toList()
          .forEach(Futures::getUnchecked);
    }
  }
}
