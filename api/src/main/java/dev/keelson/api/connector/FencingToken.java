package dev.keelson.api.connector;

/** Identifies a leader. Epochs compare only within one cluster id. */
public record FencingToken(String clusterId, long epoch) {}
