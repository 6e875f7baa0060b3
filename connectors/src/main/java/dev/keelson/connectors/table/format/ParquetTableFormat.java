package dev.keelson.connectors.table.format;

import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;

/**
 * The parts of a {@link TableFormat} that the options {@code path} and {@code parquet.*} determine.
 */
public abstract class ParquetTableFormat implements TableFormat {
  private final FormatTerms terms;
  private final String tableUri;
  private final ObjectStore store;
  private final ParquetFormat fileFormat;

  protected ParquetTableFormat(FormatTerms terms, ObjectStore store, TableOptions options) {
    this.terms = terms;
    this.store = store;
    tableUri = options.getPathUri();
    fileFormat = ParquetFormat.createFormat(store, options);
  }

  @Override
  public final FormatTerms getTerms() {
    return terms;
  }

  @Override
  public final String getTableUri() {
    return tableUri;
  }

  @Override
  public final ObjectStore getStore() {
    return store;
  }

  @Override
  public final ParquetFormat getFileFormat() {
    return fileFormat;
  }
}
