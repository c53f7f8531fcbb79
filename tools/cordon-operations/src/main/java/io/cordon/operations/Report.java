package io.cordon.operations;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** The result of an operation, for programs and for people. */
public record Report(ObjectNode json, List<String> textLines, boolean successful) {}
