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
 * The Kafka source of the upgrade fixture. A stored position has the topic's id, so the fixture
 * holds the files of a broker with only this topic.
 */
final class SourceTopic {
  static final String NAME = "scans";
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
    kafka.createTopic(new NewTopic(NAME, 1, (short) 1).configs(Map.of("retention.ms", "-1")));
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
    readBrokerFiles(NAME + "-0");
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

  void sendRecords(List<String> values) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            // The restored broker assigns the producer ids of the stored records again.
            Map.of("bootstrap.servers", kafka.getBootstrapServers(), "enable.idempotence", false),
            new StringSerializer(),
            new StringSerializer())) {
      values.stream()
          .map(value -> producer.send(new ProducerRecord<>(NAME, value)))
          .toList()
          .forEach(Futures::getUnchecked);
    }
  }
}
