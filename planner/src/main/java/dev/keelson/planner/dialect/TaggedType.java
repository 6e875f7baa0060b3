package dev.keelson.planner.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.apache.calcite.sql.SqlCollation;
import org.apache.calcite.sql.type.AbstractSqlType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/**
 * A type with a property that its stored values lack: the zone of an instant, or that a text is
 * JSON or a UUID.
 */
final class TaggedType extends AbstractSqlType {
  private final int precision;
  private final String tag;

  TaggedType(SqlTypeName name, int precision, String tag) {
    super(name, true, null);
    this.precision = precision;
    this.tag = tag;
    computeDigest();
  }

  String getTag() {
    return tag;
  }

  @Override
  public int getPrecision() {
    return precision;
  }

  @Override
  public @Nullable Charset getCharset() {
    return typeName == SqlTypeName.VARCHAR ? UTF_8 : null;
  }

  @Override
  public @Nullable SqlCollation getCollation() {
    return typeName == SqlTypeName.VARCHAR ? SqlCollation.IMPLICIT : null;
  }

  @Override
  protected void generateTypeString(StringBuilder text, boolean hasDetail) {
    text.append("%s(%d, %s)".formatted(typeName, precision, tag));
  }
}
