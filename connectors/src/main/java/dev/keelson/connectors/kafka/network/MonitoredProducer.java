package dev.keelson.connectors.kafka.network;

import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.metrics.Metrics;

/** A producer, whose own metrics lack those of its connections. */
public record MonitoredProducer(
    KafkaProducer<byte[], byte[]> producer,
    Metrics networkMetrics,
    ProducerConfig configuration,
    ProducerTransaction transaction) {}
