package io.cordon.execution;

/**
 * This host cannot read a node of a stored state: the read failed, or the record is absent or does
 * not have its hash. It says nothing about a request, a proof or another host.
 */
public final class StateReadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient NodePosition position;

  public StateReadException(NodePosition position, Exception cause) {
    super("the state's node at " + position + " is unreadable: " + cause.getMessage(), cause);
    this.position = position;
  }

  public NodePosition getPosition() {
    return position;
  }
}
