package dev.keelson.planner.dialect;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.protocol.client.ClientType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;

/** Describes types to Trino's clients. */
public final class ClientTypes {
  private ClientTypes() {}

  /** Describes a column of a table: times have six fractional digits, and instants are in UTC. */
  public static ClientType describeType(DataType type) {
    return describeType(TrinoType.convertType(TypeMapping.toCalciteType(type)));
  }

  /** Refuses a result whose values a client would get in another zone than from Trino. */
  public static List<ClientType> describeResult(List<Field> columns, List<RelDataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> describeColumn(columns.get(index).name(), types.get(index)))
        .toList();
  }

  private static ClientType describeColumn(String columnName, RelDataType type) {
    TrinoType converted = TrinoType.convertType(type);
    if (converted
        .streamParts()
        .anyMatch(part -> part.kind().isZoned() && part.zone().equals(TrinoType.VARYING_ZONE))) {
      throw TrinoCasts.createVaryingZoneError("Column " + columnName);
    }
    return describeType(converted);
  }

  static ClientType describeType(TrinoType type) {
    ClientType.Builder description =
        ClientType.newBuilder().setName(type.kind().getSqlName()).setTimeZone(type.zone());
    if (type.kind() == TrinoKind.DECIMAL) {
      description.addParameters(type.precision()).addParameters(type.scale());
    } else if (type.kind().hasSeconds()) {
      description.addParameters(type.precision());
    }
    for (TrinoType component : type.components()) {
      description.addComponents(
          describeType(component).toBuilder()
              .setFieldName(type.fieldNames().get(description.getComponentsCount())));
    }
    return description.build();
  }

  public static String formatType(ClientType type) {
    List<String> arguments = new ArrayList<>();
    type.getParametersList().forEach(parameter -> arguments.add(parameter.toString()));
    for (ClientType component : type.getComponentsList()) {
      arguments.add(
          (component.getFieldName().isEmpty() ? "" : component.getFieldName() + " ")
              + formatType(component));
    }
    if (arguments.isEmpty()) {
      return type.getName();
    }
    int wordEnd = (type.getName() + " ").indexOf(' ');
    return "%s(%s)%s"
        .formatted(
            type.getName().substring(0, wordEnd),
            String.join(type.getComponentsCount() > 0 ? ", " : ",", arguments),
            type.getName().substring(wordEnd));
  }
}
