package dev.keelson.formats.csv;

import com.google.common.collect.Lists;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.SchemaUnion;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Delimited text. With a header, fields map to columns by name; otherwise by position. */
public final class CsvFormat implements FileFormat {
  private record SampledHeader(
      ObjectMetadata file,
      List<Field> columns,
      Optional<HeaderEvidence> evidence,
      boolean isConfirmed) {}

  private final TextFiles files;
  private final CsvDialect dialect;
  private final PreambleReader preambles;
  private final HeaderChecks headerChecks;

  /** Creates the format of files that store {@code storedColumns}, which is empty if undeclared. */
  public CsvFormat(ObjectStore store, TableOptions options, List<Field> storedColumns) {
    this.files = new TextFiles(store, options, CsvDialect.MAX_RECORD_BYTES);
    this.dialect = CsvDialect.parseOptions(options);
    this.preambles =
        new PreambleReader(
            files, dialect, storedColumns, options.findLong("csv.skip-lines").isPresent());
    this.headerChecks = new HeaderChecks(preambles);
    for (Field column : storedColumns) {
      if (!column.type().fields().isEmpty()) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Column %s has type %s, which CSV cannot store"
                .formatted(column.name(), column.type()));
      }
    }
  }

  @Override
  public String getFileSuffix() {
    return ".csv" + files.getCompressionSuffix();
  }

  @Override
  public List<Field> inferColumns(List<ObjectMetadata> sampledFiles) {
    List<SampledHeader> samples = ParallelRequests.mapInParallel(sampledFiles, this::readHeader);
    rejectPossibleTitles(samples);
    List<List<Field>> headers = Lists.transform(samples, SampledHeader::columns);
    Map<List<Field>, ObjectMetadata> filesByHeader = new LinkedHashMap<>();
    for (int index = 0; index < headers.size(); index++) {
      filesByHeader.putIfAbsent(headers.get(index), sampledFiles.get(index));
    }
    // A file without records has no header to compare.
    filesByHeader.remove(List.<Field>of());
    if (filesByHeader.size() > 1) {
      ParallelRequests.runInParallel(
          List.copyOf(filesByHeader.values()),
          file -> preambles.verifyInferredHeader(file, filesByHeader));
    }
    warnOfUnconfirmedHeaders(samples);
    return headers.stream().reduce(SchemaUnion::mergeColumns).orElseThrow();
  }

  @Override
  public List<Field> readNamedColumns(ObjectMetadata file) {
    return preambles.readPreamble(file, List.of()).fieldNames().stream()
        .filter(name -> !name.isEmpty())
        .map(name -> new Field(name, DataType.VARCHAR))
        .toList();
  }

  /** One file in which a row follows the first record settles that record for all files. */
  private void rejectPossibleTitles(List<SampledHeader> samples) {
    List<List<String>> settledNames =
        samples.stream()
            .flatMap(sample -> sample.evidence.stream())
            .filter(evidence -> evidence.resemblesRows() && !evidence.mayBeInferredHeader())
            .map(HeaderEvidence::names)
            .toList();
    for (SampledHeader sample : samples) {
      HeaderEvidence evidence = sample.evidence.orElse(null);
      if (evidence != null
          && !settledNames.contains(evidence.names())
          && evidence.mayBeInferredHeader()) {
        throw preambles.createHeaderAmbiguityError(sample.file, evidence);
      }
    }
  }

  /** A file without evidence has no row, or a header whose line is certain. */
  private static void warnOfUnconfirmedHeaders(List<SampledHeader> samples) {
    Map<List<Field>, Boolean> isConfirmedByHeader = new LinkedHashMap<>();
    samples.stream()
        .filter(sample -> sample.evidence.isPresent())
        .forEach(
            sample ->
                isConfirmedByHeader.merge(sample.columns, sample.isConfirmed, Boolean::logicalOr));
    isConfirmedByHeader.forEach(
        (columns, isConfirmed) -> {
          if (!isConfirmed) {
            ReaderWarnings.reportWarning(
                HeaderChecks.describeUnconfirmedHeader(Lists.transform(columns, Field::name)));
          }
        });
  }

  private SampledHeader readHeader(ObjectMetadata file) {
    if (!dialect.hasHeader()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The table of CSV file %s needs a column list, or a header and 'csv.header' = 'true'"
              .formatted(file.uri()));
    }
    CsvPreamble preamble = preambles.readPreamble(file, List.of());
    List<String> names = preamble.fieldNames();
    if (2 * Collections.frequency(names, "") > names.size()) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Most names in the header of CSV file %s are empty; set 'csv.skip-lines' if it is a title, or declare the columns"
              .formatted(file.uri()));
    }
    List<Integer> paddingIndexes = preambles.listPaddingFields(file, preamble);
    List<Field> columns =
        IntStream.range(0, names.size())
            .filter(index -> !paddingIndexes.contains(index))
            .mapToObj(index -> new Field(preamble.columnNames().get(index), DataType.VARCHAR))
            .toList();
    return new SampledHeader(
        file,
        columns,
        preambles.examineInferredHeader(file, preamble),
        headerChecks.isConfirmedByRows(file, preamble));
  }

  @Override
  public boolean isBlank(ObjectMetadata file) {
    return files.isBlank(file);
  }

  @Override
  public List<FileRange> listRanges(ObjectMetadata file, List<Field> columns, RangeFilter filter) {
    return files.listRanges(file);
  }

  @Override
  public SplitReader openReader(List<FileRead> reads, MemoryReservation memory) {
    Iterator<FileRead> remainingReads = reads.iterator();
    return output -> readRange(remainingReads.next(), output);
  }

  private void readRange(FileRead read, BatchConsumer output) {
    ObjectMetadata file = read.file();
    List<Field> columns = read.columns();
    CsvPreamble preamble =
        preambles.readPreamble(file, read.isSchemaInferred() ? List.of() : columns);
    long endPosition = files.getEndPosition(read);
    if (preamble.fieldNames().isEmpty() || endPosition == 0) {
      return;
    }
    if (read.start() == 0 && preamble.hasSkippedRecords()) {
      headerChecks.rejectRowsBeforeHeader(file, preamble);
    }
    if (read.start() == 0 && dialect.hasHeader()) {
      headerChecks.warnOfAlternativeHeader(file, preamble);
    }
    int[] fieldIndexes =
        columns.stream()
            .mapToInt(
                column ->
                    preamble.lacksField(column)
                        ? CsvTokenizer.MISSING_FIELD
                        : preamble.findField(column))
            .toArray();
    // A query of all inferred columns must not omit a value of a field that was taken for padding.
    int[] paddingIndexes =
        read.selectsAllColumns() ? preambles.listOmittedFields(preamble) : new int[0];
    BatchParser batch = new BatchParser(columns);
    CsvBoundaries boundaries =
        new CsvBoundaries(
            preamble.dialect(),
            position -> files.openFile(file, position, endPosition),
            preamble.endPosition());
    try (TextInput input = boundaries.openAtRecord(read.start())) {
      CsvTokenizer tokenizer = new CsvTokenizer(preamble.dialect(), input);

      DelimiterCheck delimiterCheck = new DelimiterCheck(preamble, columns, fieldIndexes);
      Runnable parser =
          () -> {
            try {
              parseRecord(tokenizer, preamble, fieldIndexes, batch);
            } catch (KeelsonException e) {
              throw delimiterCheck.classifyFailure(tokenizer, e);
            }
          };
      files.readRecords(
          file,
          input::getPosition,
          batch,
          output,
          () ->
              input.getPosition() < endPosition
                  && readRecord(read, tokenizer, preamble, paddingIndexes, parser));
    }
  }

  @Override
  public void validateWritableColumns(List<Field> columns) {
    files.validateWritable();
    if (dialect.skippedLineCount() != 0
        || dialect.escape() != CsvDialect.NO_QUOTE
        || dialect.values().isReadOnly()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Options 'csv.skip-lines', 'csv.escape-character', '%s' and '%s' apply only to a table that is read"
              .formatted(CsvValues.DATE_ORDER, CsvValues.DECIMAL_SEPARATOR));
    }
  }

  @Override
  public FormatWriter createWriter(List<Field> columns, ObjectUpload output) {
    ByteWriter header = new ByteWriter(0);
    if (dialect.hasHeader()) {
      List<DataType> types = Collections.nCopies(columns.size(), DataType.VARCHAR);
      RowBatch names =
          ColumnValues.createBatch(types, List.of(Lists.transform(columns, Field::name)));
      new CsvEncoder(dialect, types).encodeRow(names, 0, header);
      header.writeByte('\n');
    }
    return files.createWriter(
        output,
        header.toByteArray(),
        new CsvEncoder(dialect, columns.stream().map(Field::type).toList()));
  }

  /** Returns false at the end of the file. */
  private boolean readRecord(
      FileRead read,
      CsvTokenizer tokenizer,
      CsvPreamble preamble,
      int[] paddingIndexes,
      Runnable parser) {
    if (!tokenizer.peekRecord()) {
      return false;
    }
    for (int index : paddingIndexes) {
      if (tokenizer.getFieldCount() == preamble.fieldNames().size() && tokenizer.hasValue(index)) {
        throw TextValues.createRecordError(
            "field %d has a value, but the header and the first records have none there; name it in the header, or declare the columns, where its name is %s"
                .formatted(index + 1, preamble.columnNames().get(index)));
      }
    }

    try {
      parser.run();
    } catch (KeelsonException e) {
      files.reportRecord(read, tokenizer.getPosition(), tokenizer.copyRecord(), e);
    }
    tokenizer.consumeRecord();
    return true;
  }

  private void parseRecord(
      CsvTokenizer tokenizer, CsvPreamble preamble, int[] fieldIndexes, BatchParser batch) {
    int fieldCount = preamble.fieldNames().size();
    boolean mayHavePadding = preamble.dialect().mayHavePadding();
    if (mayHavePadding
        && tokenizer.hasOnlyDelimiters()
        && dialect.skipsEmptyRecords().orElse(dialect.hasHeader())) {
      if (dialect.skipsEmptyRecords().isEmpty()) {
        throw CsvDialect.createAmbiguityError(
            "the record has only delimiters, so it may be a row of NULLs or spreadsheet padding",
            "csv.skip-empty-records");
      }
    } else if (fieldCount == 1 && tokenizer.isBlankRecord() && mayHavePadding) {
      if (dialect.skipsEmptyRecords().isEmpty()) {
        throw CsvDialect.createAmbiguityError(
            "the line is blank, so it may be an empty value of the only column or padding",
            "csv.skip-empty-records");
      }
    } else if (tokenizer.getFieldCount() == fieldCount) {
      tokenizer.parseFields(fieldIndexes, batch, preamble.mayQuoteNulls());
      batch.finishRow(tokenizer.getRecordLength());
    } else if (!tokenizer.isBlankRecord()) {
      String reason =
          "the record has %d fields; expected %d, separated by the 'csv.field-delimiter' '%c'%s"
              .formatted(
                  tokenizer.getFieldCount(),
                  fieldCount,
                  (char) preamble.dialect().delimiter(),
                  dialect.hasHeader()
                      ? ". If a title precedes the header, set 'csv.skip-lines'"
                      : "");
      throw TextValues.createRecordError(reason);
    }
  }
}
