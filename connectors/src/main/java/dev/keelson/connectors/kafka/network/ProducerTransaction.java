package dev.keelson.connectors.kafka.network;

import java.lang.reflect.Field;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Lets another client add record batches to a producer's open transaction. {@code KafkaProducer}
 * accepts only single records, and does not expose its transaction.
 */
public final class ProducerTransaction {
  private final TransactionManager manager;
  private final KafkaClient network;

  /** {@code network} is the client of {@code producer}. */
  ProducerTransaction(KafkaProducer<?, ?> producer, KafkaClient network) {
    this.manager = (TransactionManager) readField(producer, "transactionManager");
    this.network = network;
  }

  /** The coordinator cannot tell this, because it would report the epoch of a successor. */
  public ProducerIdAndEpoch getProducerIdAndEpoch() {
    return (ProducerIdAndEpoch) readField(manager, "producerIdAndEpoch");
  }

  /** Returns whether a produce request adds its partitions to the transaction by itself. */
  public boolean usesVersion2() {
    return manager.isTransactionV2Enabled();
  }

  /**
   * Starts to add {@code partition} to the transaction, and returns whether records may be sent to
   * it. Throws if the transaction has failed.
   */
  public boolean addPartition(TopicPartition partition) {
    manager.maybeAddPartition(partition);
    if (manager.transactionContainsPartition(partition)) {
      return true;
    }
    network.wakeup();
    return false;
  }

  private static Object readField(Object owner, String fieldName) {
    try {
      Field field = owner.getClass().getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new KafkaException(e);
    }
  }
}
