package dev.keelson.spi.publish;

/** Identifies a leader. Epochs compare only within one cluster id. */
public record FencingToken(String clusterId, long epoch) {}
