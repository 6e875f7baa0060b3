package dev.keelson.planner.state;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.Derivation.Term;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.Changelog;
import java.util.List;
import java.util.Optional;

/** Describes the outputs of changelog and temporal join nodes, which have no body. */
final class ChangelogDerivations {
  private ChangelogDerivations() {}

  /** Returns nothing for a node of another kind. */
  static Optional<Derivation> describeOutput(StreamNode node, List<Derivation> inputs) {
    if (!node.hasChangelog() && !node.hasTemporalJoin()) {
      return Optional.empty();
    }
    List<Term> changes = inputs.getLast().columns();
    List<Term> values = changes.subList(0, changes.size() - Changelog.COLUMNS.size());
    int keyCount = node.getChangelog().getKeyCount() + node.getTemporalJoin().getKeyCount();
    List<Term> columns = changes;
    if (node.hasTemporalJoin()) {
      columns =
          Nodes.concatenate(
              inputs.getFirst().columns(), values.subList(keyCount + 1, values.size()));
    } else if (!node.getChangelog().getEmitsVersions()) {
      columns = Nodes.concatenate(values, List.of(Term.createTerm("weight", List.of())));
    }
    Term rows =
        Term.createTerm(
            "%s keys, versions %s".formatted(keyCount, node.getChangelog().getEmitsVersions()),
            List.of());
    return Optional.of(Derivation.combineInputs(rows, columns, inputs));
  }
}
