package dev.keelson.planner.state;

import com.google.protobuf.ByteString;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.WindowCall;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Replaces the expressions and the calls of a physical plan, including those inside its stateful
 * operators.
 *
 * @param expressionRewriter gets each whole expression
 * @param aggregateRewriter gets each call of a window, and each call of an aggregation as a {@link
 *     WindowCall} without a frame
 */
public record PlanRewriter(
    UnaryOperator<Expression> expressionRewriter, UnaryOperator<WindowCall> aggregateRewriter) {
  /**
   * Returns a rewriter that applies {@code callRewriter} to each scalar call, arguments first. That
   * includes the calls in the body of TRY or of a lambda.
   */
  public static PlanRewriter createForCalls(
      UnaryOperator<Expression> callRewriter, UnaryOperator<WindowCall> aggregateRewriter) {
    return new PlanRewriter(
        expression -> rewriteCalls(expression, callRewriter), aggregateRewriter);
  }

  static Expression rewriteCalls(Expression expression, UnaryOperator<Expression> callRewriter) {
    return expression.hasCall()
        ? callRewriter.apply(
            Expressions.mapArgumentsAndBody(expression, part -> rewriteCalls(part, callRewriter)))
        : expression;
  }

  public StreamPlan rewritePlan(StreamPlan plan) {
    StreamPlan.Builder result = plan.toBuilder();
    result
        .getStagesBuilderList()
        .forEach(stage -> stage.setFragment(rewriteFragment(stage.getFragment())));
    return result.build();
  }

  public Fragment rewriteFragment(Fragment fragment) {
    Fragment.Builder result = fragment.toBuilder();
    result.getNodesBuilderList().forEach(this::rewriteNode);
    return result.build();
  }

  private void rewriteNode(PlanNode.Builder node) {
    if (node.hasProject()) {
      rewriteProjection(node.getProjectBuilder());
    } else if (node.hasExpand()) {
      node.getExpandBuilder().getProjectionsBuilderList().forEach(this::rewriteProjection);
    } else if (node.getJoin().hasResidualCondition()) {
      node.getJoinBuilder()
          .setResidualCondition(expressionRewriter.apply(node.getJoin().getResidualCondition()));
    } else if (node.hasAggregate()) {
      List<AggregateCall> calls =
          node.getAggregate().getCallsList().stream()
              .map(call -> WindowCall.newBuilder().setFunction(call).build())
              .map(aggregateRewriter)
              .map(WindowCall::getFunction)
              .toList();
      node.getAggregateBuilder().clearCalls().addAllCalls(calls);
    } else if (node.hasWindow()) {
      List<WindowCall> calls =
          node.getWindow().getCallsList().stream().map(aggregateRewriter).toList();
      node.getWindowBuilder().clearCalls().addAllCalls(calls);
    } else if (node.hasRecursion()) {
      node.getRecursionBuilder().setStep(rewriteFragment(node.getRecursion().getStep()));
    } else if (node.hasStream()) {
      rewriteStreamNode(node.getStreamBuilder());
    }
  }

  private void rewriteStreamNode(StreamNode.Builder node) {
    if (node.hasIncremental()) {
      IncrementalNode.Builder incremental = node.getIncrementalBuilder();
      incremental.setBody(rewriteBody(incremental.getBody()));
      incremental.setReducer(rewriteBody(incremental.getReducer()));
    }
    if (node.hasKeyConditions()) {
      List<Expression> conjuncts = rewriteAll(node.getKeyConditions().getConjunctsList());
      node.getKeyConditionsBuilder().clearConjuncts().addAllConjuncts(conjuncts);
    }
  }

  private ByteString rewriteBody(ByteString body) {
    return rewriteFragment(BodyFragment.decodeBody(body)).toByteString();
  }

  private void rewriteProjection(ProjectNode.Builder project) {
    if (project.hasCondition()) {
      project.setCondition(expressionRewriter.apply(project.getCondition()));
    }
    List<Expression> projections = rewriteAll(project.getProjectionsList());
    project.clearProjections().addAllProjections(projections);
  }

  private List<Expression> rewriteAll(List<Expression> expressions) {
    return expressions.stream().map(expressionRewriter).toList();
  }
}
