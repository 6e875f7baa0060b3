package dev.keelson.formats.protobuf;

import com.google.common.base.Suppliers;
import com.google.common.graph.Traverser;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.avro.SchemaCache;
import dev.keelson.formats.avro.SchemaRegistry;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.SequentialDecoder;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The format {@code protobuf}: each record is one message, whose type is in a file of descriptors.
 */
public final class ProtobufFormat implements RecordFormat {
  public static final String COUNTS_MAP_ENTRIES = "indexes-count-map-entries";

  public static final String SINGLE_FILE = "single-file";

  private static final int MAX_FILE_BYTES = 16 << 20;

  private final TableOptions options;
  private final String fileKey;
  private final String nameKey;
  private final String fileUri;
  private final String messageName;
  private final boolean readsDefaults;
  private final String mapEntryKey;
  private final Optional<Boolean> countsMapEntries;
  private final Optional<SchemaRegistry> registry;
  private final String optionPrefix;
  private final boolean allowsOtherSchemaIds;
  private final List<Field> declaredColumns;
  private final ObjectStore store;
  private final Supplier<Descriptor> messageType = Suppliers.memoize(this::readMessageType);

  /** The keys of the options start with {@code prefix}. */
  public ProtobufFormat(
      TableOptions options, String prefix, List<Field> declaredColumns, ObjectStore store) {
    this.options = options;
    this.declaredColumns = declaredColumns;
    this.store = store;
    nameKey = prefix + "message-class-name";
    fileKey = prefix + "descriptor-file";
    messageName = options.getString(nameKey);
    fileUri = options.getUri(fileKey);
    readsDefaults = options.findBoolean(prefix + "read-default-values").orElse(false);
    mapEntryKey = prefix + COUNTS_MAP_ENTRIES;
    countsMapEntries = options.findBoolean(mapEntryKey);
    registry =
        options
            .findString(prefix + "url")
            .map(
                _ ->
                    SchemaRegistry.parseOptions(
                        options, prefix, SchemaRegistry.SchemaType.PROTOBUF));
    optionPrefix = prefix;
    allowsOtherSchemaIds =
        options.findBoolean(prefix + SINGLE_FILE).orElse(false)
            || registry.isPresent()
            || options.acceptsAmbiguousRecords();
  }

  @Override
  public RecordDecoder createDecoder(List<Field> columns) {
    return new Decoder(messageType.get(), columns);
  }

  @Override
  public void validateColumns() {
    Descriptor type = messageType.get();
    try {
      var _ = new Decoder(type, declaredColumns);
    } catch (KeelsonException e) {
      throw options.createValueError(
          nameKey, "a message that has the table's columns (%s)".formatted(e.getMessage()));
    }
  }

  private Descriptor readMessageType() {
    String expectation =
        "a file from protoc --include_imports --descriptor_set_out, of at most %d bytes"
            .formatted(MAX_FILE_BYTES);
    byte[] content =
        store
            .getMetadata(fileUri)
            .filter(file -> file.length() <= MAX_FILE_BYTES)
            .flatMap(_ -> store.readObject(fileUri))
            .orElseThrow(() -> options.createValueError(fileKey, expectation));
    Map<String, FileDescriptor> filesByName = new HashMap<>();
    List<Descriptor> types = new ArrayList<>();
    try {
      for (FileDescriptorProto file : FileDescriptorSet.parseFrom(content).getFileList()) {
        if (!filesByName.keySet().containsAll(file.getDependencyList())) {
          throw options.createValueError(fileKey, expectation);
        }
        FileDescriptor built =
            FileDescriptor.buildFrom(
                file,
                file.getDependencyList().stream()
                    .map(filesByName::get)
                    .toArray(FileDescriptor[]::new));
        filesByName.put(file.getName(), built);
        Traverser.forTree(Descriptor::getNestedTypes)
            .breadthFirst(built.getMessageTypes())
            .forEach(types::add);
      }
    } catch (InvalidProtocolBufferException | DescriptorValidationException e) {
      throw options.createValueError(fileKey, expectation);
    }
    List<Descriptor> matches =
        types.stream().filter(type -> type.getFullName().equals(messageName)).toList();
    if (matches.isEmpty()) {
      matches = types.stream().filter(this::hasJavaName).toList();
    }
    if (matches.size() != 1) {
      throw options.createValueError(
          nameKey,
          "the name of one message, such as "
              + types.stream().limit(20).map(Descriptor::getFullName).toList());
    }
    return matches.getFirst();
  }

  /** A generated class is in the file's Java package, and possibly inside one outer class. */
  private boolean hasJavaName(Descriptor type) {
    FileDescriptor file = type.getFile();
    String javaPackage =
        file.getOptions().hasJavaPackage() ? file.getOptions().getJavaPackage() : file.getPackage();
    String localName =
        type.getFullName()
            .substring(file.getPackage().isEmpty() ? 0 : file.getPackage().length() + 1);
    return messageName
        .replace('$', '.')
        .matches(
            Pattern.quote(javaPackage.isEmpty() ? "" : javaPackage + ".")
                + (file.getOptions().getJavaMultipleFiles() ? "" : "(\\w+\\.)?")
                + Pattern.quote(localName));
  }

  private final class Decoder extends SequentialDecoder {
    private final MessageReader reader;
    private final MessageIndexes messageIndexes;
    private final BinaryInput input = new BinaryInput();
    private OptionalInt firstSchemaId = OptionalInt.empty();

    /** Each supplies a schema's top-level messages, or throws why its records are malformed. */
    private final @Nullable SchemaCache<Supplier<List<String>>> schemas =
        registry
            .map(
                client ->
                    new SchemaCache<Supplier<List<String>>>(
                        client,
                        (_, texts) ->
                            Suppliers.ofInstance(SchemaText.listMessageNames(texts.getLast())),
                        reason ->
                            () -> {
                              throw TextValues.createRecordError(reason);
                            }))
            .orElse(null);

    Decoder(Descriptor type, List<Field> columns) {
      super(columns);
      messageIndexes = new MessageIndexes(type, mapEntryKey, countsMapEntries);
      reader = new MessageReader(type, columns, getSinks(), readsDefaults, readsDefaults);
    }

    @Override
    public Optional<String> findWaitCause(byte[] bytes, int start, int end) {
      return schemas == null ? Optional.empty() : schemas.findWaitCause(bytes, start, end);
    }

    @Override
    protected void decodeRecord(byte[] bytes, int start, int end) {
      input.setRecord(bytes, start, end);
      // No message starts with 0. Confluent's serializers write it before a schema id and a list of
      // indexes.
      boolean hasHeader = start < end && bytes[start] == 0;
      if (hasHeader) {
        input.skipBytes(SchemaCache.HEADER_BYTES);
        messageIndexes.verifyIndexes(
            input, schemas == null ? null : schemas.getValue(bytes, start).get());
      }
      // Without a registry, only the fields can reveal a message of another file.
      reader.setChecksUnreadFields(hasHeader && schemas == null);
      reader.startMessage();
      reader.readFields(input);
      reader.finishMessage();
      if (hasHeader && !allowsOtherSchemaIds) {
        checkSchemaId(SchemaCache.getSchemaId(bytes, start));
      }
    }

    /** A dead letter would drop every record of a new version of the declared file. */
    private void checkSchemaId(int schemaId) {
      if (firstSchemaId.isEmpty()) {
        firstSchemaId = OptionalInt.of(schemaId);
      } else if (firstSchemaId.getAsInt() != schemaId) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "The records have the schema ids %d and %d, so some may be of another .proto file than message %s. Set '%surl' to the schema registry, or '%4$s%5$s' = 'true' if all ids are versions of one file"
                .formatted(
                    firstSchemaId.getAsInt(), schemaId, messageName, optionPrefix, SINGLE_FILE));
      }
    }
  }
}
