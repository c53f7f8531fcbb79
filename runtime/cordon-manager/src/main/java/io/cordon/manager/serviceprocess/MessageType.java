package io.cordon.manager.serviceprocess;

/** The first byte of a message. Both processes run one build, so the encoding has no version. */
enum MessageType {
  // The parent calls the service.
  EXECUTE,
  SPECULATE,
  CONTINUE_SPECULATION,
  GET_NAME,
  GET_REVISION,
  GET_ROLES,
  GET_RETENTION,
  VALIDATE_SETTINGS,

  // The child calls the parent, and waits for the reply.
  GET_JAR,
  GET,
  PUT,
  DELETE,
  CHARGE_BUDGET,
  HAS_ROLE,
  GET_SETTING,
  PREPARE_RETRY,
  RECORD_STEP_BLOCKS,

  /** Precedes a call of the child that gets no reply. */
  NO_REPLY,

  // Either process ends a call.
  RETURN,
  THROW
}
