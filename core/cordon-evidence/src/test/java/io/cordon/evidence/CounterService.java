package io.cordon.evidence;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ServiceResolver;
import java.util.Arrays;
import java.util.List;

/** Counts the requests with each payload. */
final class CounterService implements Service {
  static final ServiceResolver RESOLVER =
      new ClassPathServiceResolver(List.of(new CounterService()));

  @Override
  public String getName() {
    return "counter";
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    byte[] value = context.get(payload).orElse(new byte[200]).clone();
    value[0]++;
    context.put(payload, value);
    return Arrays.copyOf(value, 1);
  }
}
