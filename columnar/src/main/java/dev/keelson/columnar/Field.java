package dev.keelson.columnar;

/** A named column of a table, or a component of a nested type. */
public record Field(String name, DataType type) {}
