package dev.keelson.connectors.file.monitor;

import dev.keelson.connectors.file.fingerprint.ListedFile;

/** A listed file that may have unread text. If it is new, {@code key} has no position yet. */
record UnreadFile(String key, ListedFile file) {}
