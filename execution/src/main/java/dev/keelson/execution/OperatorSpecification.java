package dev.keelson.execution;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;

/**
 * Everything needed to instantiate one node of a fragment.
 *
 * @param inputTypes the column types of each input
 * @param output passes a batch to the node's consumers; it ignores an empty batch
 */
public record OperatorSpecification(
    int nodeIndex,
    PlanNode node,
    List<List<DataType>> inputTypes,
    List<DataType> outputTypes,
    OperatorContext context,
    BatchConsumer output) {}
