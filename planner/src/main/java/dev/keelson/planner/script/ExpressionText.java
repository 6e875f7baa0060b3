package dev.keelson.planner.script;

import java.util.List;

/** The tokens of an expression that is not yet parsed. Its parentheses are balanced. */
public record ExpressionText(List<Token> tokens) {}
