package dev.keelson.execution;

/** Instantiates plan nodes. */
@FunctionalInterface
public interface OperatorFactory {
  Operator createOperator(OperatorSpecification specification);
}
