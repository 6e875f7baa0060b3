package dev.keelson.planner.catalog;

/** The catalog against which a script is planned. */
public record Catalog(CatalogSnapshot snapshot, SecretCipher cipher) {
  public static final Catalog EMPTY = new Catalog(CatalogSnapshot.EMPTY, SecretCipher.NONE);
}
