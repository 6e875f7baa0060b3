package dev.keelson.connectors.file.read;

import dev.keelson.storage.ObjectMetadata;

/** A file of a listing, with its path relative to the monitored directory. */
record ListedFile(String name, ObjectMetadata metadata, FileHead head) {}
