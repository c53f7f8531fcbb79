package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.CachingService;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceSetting;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A batch that runs speculatively has the outcome of one whose calls run one at a time. */
class ServiceSpeculationTest extends JarBatchFixture {
  /** A payload is a program, in which each operation's letter precedes a key. */
  private static final String INTERPRETER =
      """
      package example;
      import io.cordon.api.*;
      public final class CounterService implements Service {
        public String getName() { return "counter"; }
        public byte[] execute(ServiceContext context, byte[] program) {
          int sum = context.getClass().getName().hashCode();
          for (int i = 0; i + 1 < program.length; i += 2) {
            byte[] key = {program[i + 1]};
            byte[] value = {(byte) ('0' + (sum + i & 7))};
            switch (program[i]) {
              case 'g' -> sum = 31 * sum + context.get(key).map(found -> (int) found[0]).orElse(-1);
              case 'p' -> { context.put(key, value); value[0] = 0; key[0] = 0; }
              case 'e' -> context.put(key, value, 0);
              case 'd' -> context.delete(key);
              case 'f' -> { for (int depth = 0; depth < 6; depth++) key = context.get(key).orElse(key); sum += key[0]; }
              case 't' -> context.get(key).orElseThrow()[0]++;
              case 'r' -> sum += context.hasRole(key[0] < '4' ? "audit" : "backup") ? 3 : context.getSetting("a").orElse("").length();
              case 'b' -> { try { context.chargeBudget(73_000L * (key[0] - '0')); } catch (RuntimeException e) { sum++; } }
              case 'x' -> context.chargeBudget((512 << 10) - 100);
              case 'l' -> { for (int n = (key[0] - '0') * 15_000; n > 0; n--) sum++; }
              case 'm' -> { for (int n = 0; n < 40; n++) context.get(new byte[] {key[0], (byte) n}); }
              case 'n' -> { try { context.put(key, null); } catch (RuntimeException e) { sum++; } }
              case 'h' -> { if (context.get(key).isEmpty()) new java.util.concurrent.Semaphore(0).acquireUninterruptibly(); }
              case 's' -> sum = context.getSetting("a").get() == context.getSetting("a").get() ? 1 : 0;
              default -> {}
            }
          }
          return ("" + sum).getBytes();
        }
      }
      """;

  private final Random random = new Random(1);
  private int requestCount;

  /** Hides that a service can speculate. */
  private record InteractiveService(CachingService service) implements CachingService {
    @Override
    public String getName() {
      return service.getName();
    }

    @Override
    public byte[] execute(ServiceContext context, byte[] payload) {
      return service.execute(context, payload);
    }

    @Override
    public byte[] executeWithRetry(
        ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
      return service.executeWithRetry(context, payload, prepareRetry);
    }
  }

  @Test
  void randomBatchesHaveTheSameResultsUnitsAndProofs() throws IOException {
    CachingService service = loadInterpreter();
    Set<ResultStatus> statuses = EnumSet.noneOf(ResultStatus.class);
    ObjectState state = ObjectState.EMPTY;
    for (int height = 0; height < 60; height++) {
      Batch batch =
          createBatch(Stream.generate(this::createProgram).limit(1 + random.nextInt(20)).toList());
      ProofRecorder expectedProof = new ProofRecorder(state);
      ExecutedBatch expected =
          executeBatch(expectedProof.getRecordedState(), batch, new InteractiveService(service));
      ProofRecorder proof = new ProofRecorder(state);
      ExecutedBatch executed = executeBatch(proof.getRecordedState(), batch, service);

      assertThat(executed.results()).isEqualTo(expected.results());
      assertThat(executed.header()).isEqualTo(expected.header());
      assertThat(executed.usedUnits()).isEqualTo(expected.usedUnits());
      assertThat(proof.encodeProof()).isEqualTo(expectedProof.encodeProof());
      executed.results().stream().map(Result::getStatus).forEach(statuses::add);
      state = proof.detachState(executed.state());
    }
    assertThat(statuses)
        .contains(
            ResultStatus.RESULT_STATUS_EXECUTED,
            ResultStatus.RESULT_STATUS_SERVICE_FAILED,
            ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED);
  }

  /** Otherwise a verifier that speculates would reject the proof of a host that does not. */
  @Test
  void aCallReadsNoKeyAfterItsChargesHaveExhaustedTheBudget() throws IOException {
    CachingService service = loadInterpreter();
    List<String> writes = IntStream.range('!', '~').mapToObj(key -> "p" + (char) key).toList();
    ObjectState state = executeBatch(ObjectState.EMPTY, createBatch(writes), service).state();
    Batch batch = createBatch(List.of("x0g0g1g2g3g4g5g6g7g8g9"));
    ProofRecorder expectedProof = new ProofRecorder(state);
    executeBatch(expectedProof.getRecordedState(), batch, new InteractiveService(service));
    ProofRecorder proof = new ProofRecorder(state);

    ExecutedBatch executed = executeBatch(proof.getRecordedState(), batch, service);

    assertThat(executed.results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED);
    assertThat(proof.encodeProof().size()).isEqualTo(expectedProof.encodeProof().size());
  }

  @Test
  void theIdentityOfASettingDoesNotRevealSpeculation() throws IOException {
    settings = List.of(ServiceSetting.newBuilder().setName("a").setValue("strict").build());
    CachingService service = loadInterpreter();
    Batch batch = createBatch(List.of("s0"));
    ExecutedBatch expected =
        executeBatch(ObjectState.EMPTY, batch, new InteractiveService(service));

    ExecutedBatch executed = executeBatch(ObjectState.EMPTY, batch, service);

    assertThat(executed.results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_EXECUTED);
    assertThat(executed.results()).isEqualTo(expected.results());
  }

  @Test
  void aHangOnAnAssumedStateDoesNotStopTheBatch() throws IOException {
    CachingService service = loadInterpreter();
    ObjectState state =
        executeBatch(ObjectState.EMPTY, createBatch(List.of("p1")), service).state();
    List<ProcessHandle> processes = ProcessHandle.current().children().toList();

    ExecutedBatch executed = executeBatch(state, createBatch(List.of("h1")), service);

    assertThat(executed.results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_EXECUTED);
    assertThat(ProcessHandle.current().children()).anyMatch(child -> !processes.contains(child));
  }

  private CachingService loadInterpreter() throws IOException {
    installJarFile(CounterJars.compileJar(directory.resolve("a.jar"), INTERPRETER));
    return (CachingService) ServiceJar.readJar(directory.resolve("a.jar")).getService();
  }

  private String createProgram() {
    String letters = random.nextInt(4) == 0 ? "gpedftrblmn" : "ggppdr";
    StringBuilder program = new StringBuilder();
    for (int count = random.nextInt(6); count > 0; count--) {
      program.append(letters.charAt(random.nextInt(letters.length()))).append(random.nextInt(8));
    }
    return program.toString();
  }

  /** Some requests repeat the previous one, so the batch does not make their calls. */
  private Batch createBatch(List<String> programs) {
    Batch.Builder batch = Batch.newBuilder();
    for (String program : programs) {
      batch.addRequests(
          cluster.signRequest(
              Request.newBuilder()
                  .setRequestId(ByteString.copyFromUtf8("r" + requestCount++))
                  .setPayload(ByteString.copyFromUtf8(program))
                  .setDeadlineMs(2)
                  .build()));
      if (random.nextInt(10) == 0) {
        batch.addRequests(batch.getRequests(batch.getRequestsCount() - 1));
      }
    }
    return batch.build();
  }

  private ExecutedBatch executeBatch(ObjectState state, Batch batch, Service service) {
    ExecutionInput input = createInput();
    return executor.executeBatch(
        state,
        input.entry().toBuilder().setBatchDigest(MessageDigests.hashBatch(batch)).build(),
        batch,
        input.clients(),
        service);
  }
}
