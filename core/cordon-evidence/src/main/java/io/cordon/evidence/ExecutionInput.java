package io.cordon.evidence;

import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;

/** One height: its order entry, and the batch and configuration that the entry names. */
public record ExecutionInput(OrderEntry entry, Batch batch, ClientDirectory clients) {}
