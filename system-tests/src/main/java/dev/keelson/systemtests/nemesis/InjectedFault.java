package dev.keelson.systemtests.nemesis;

/** A fault that has been injected into {@code target}, a node or a server, and repaired. */
public record InjectedFault(String kind, String target) {}
