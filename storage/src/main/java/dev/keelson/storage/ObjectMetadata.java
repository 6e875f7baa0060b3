package dev.keelson.storage;

/**
 * One version of an object.
 *
 * @param version an opaque value that changes when the object is replaced
 */
public record ObjectMetadata(String uri, long length, String version) {}
