package dev.keelson.planner.dialect;

import dev.keelson.planner.relational.RexNodes;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Placeholders for the {@link ZeroSigns} of stored columns, from which {@link StoredZeroChecks}
 * learns the columns that a sign depends on. No plan contains one.
 *
 * <p>A placeholder has the ids of those columns. Unless it also has {@link #DERIVED_ID}, the sign
 * is positive if none of them has a -0.0.
 */
final class StoredSigns {
  static final int DERIVED_ID = -1;

  private static final SqlOperator PLACEHOLDER =
      new SqlSpecialOperator("$STORED_SIGN", SqlKind.OTHER_FUNCTION);

  private StoredSigns() {}

  static RexNode createPlaceholder(Collection<Integer> ids) {
    return new Calls(SqlParserPos.ZERO)
        .createCall(
            PLACEHOLDER,
            TrinoType.BOOLEAN,
            ids.stream().sorted().map(id -> Calls.createLong(id)).toList());
  }

  static boolean isPlaceholder(RexNode sign) {
    return RexUtil.isCallTo(sign, PLACEHOLDER);
  }

  /** Returns whether {@code sign} is a placeholder without {@link #DERIVED_ID}. */
  static boolean isStored(RexNode sign) {
    return isPlaceholder(sign) && !collectIds(List.of(sign)).contains(DERIVED_ID);
  }

  static Set<Integer> collectIds(List<RexNode> signs) {
    return RexNodes.findNodes(signs, StoredSigns::isPlaceholder).stream()
        .flatMap(placeholder -> ((RexCall) placeholder).getOperands().stream())
        .map(RexLiteral::intValue)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns a sign that is unknown, but keeps the dependencies of {@code signs}. */
  static RexNode createDerived(List<RexNode> signs) {
    Set<Integer> ids = collectIds(signs);
    if (ids.isEmpty()) {
      return ZeroSigns.UNKNOWN;
    }
    ids.add(DERIVED_ID);
    return createPlaceholder(ids);
  }

  /** Returns the sign of a value that has either of two different constant signs. */
  static RexNode mergeDifferentSigns(RexNode left, RexNode right) {
    List<RexNode> signs = List.of(left, right);
    return signs.stream().allMatch(sign -> isPlaceholder(sign) || sign.equals(ZeroSigns.POSITIVE))
        ? createPlaceholder(collectIds(signs))
        : createDerived(signs);
  }
}
