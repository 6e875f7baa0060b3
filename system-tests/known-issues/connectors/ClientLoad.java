import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;

/** Arguments: URLS TOKEN_FILE SECONDS. Threads share one client, and print one line per outcome. */
void main(String[] arguments) throws Exception {
  List<URI> servers = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
  long deadlineMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[2]);
  AtomicLong operationCounter = new AtomicLong();
  try (KeelsonClient client = new KeelsonClient(servers, Files.readString(Path.of(arguments[1])).strip());
      ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (int index = 0; index < 12; index++) {
      threads.execute(() -> {
        while (System.currentTimeMillis() < deadlineMillis) {
          long id = operationCounter.incrementAndGet();
          try {
            runOperation(client, id);
          } catch (RuntimeException error) {
            IO.println("VIOLATION " + id + " " + error);
          }
        }
      });
    }
  }
}

void runOperation(KeelsonClient client, long id) {
  boolean isQuery = id % 2 == 0;
  SubmitJobRequest request = SubmitJobRequest.forScript(isQuery
      ? "CREATE TABLE r WITH ('connector' = 'range', 'end' = '20000'); SELECT id + " + id + ", REPEAT('x', 150) FROM r ORDER BY 1"
      : "CREATE TABLE t (id BIGINT) WITH ('connector' = 'delta', 'path' = 'ids'); INSERT INTO t VALUES (" + id + ")");
  String jobId = retryRequest(() -> client.submitJob(request));
  boolean isCancelled = id % 5 == 0;
  JobState cancelState = isCancelled ? retryRequest(() -> client.cancelJob(jobId)).state() : null;
  var status = retryRequest(() -> client.waitForJob(jobId, _ -> {}));
  if (!jobId.equals(retryRequest(() -> client.submitJob(request)))
      || (isCancelled ? cancelState.isTerminal() && cancelState != status.state() : status.state() != JobState.SUCCEEDED)) {
    throw new IllegalStateException("unexpected job id or state: " + status.state() + " " + status.error());
  }
  if (isQuery && status.state() == JobState.SUCCEEDED) {
    List<Long> values = retryRequest(() -> {
      List<Long> rows = new ArrayList<>();
      client.readResult(jobId, page -> {
        page.rows().forEach(row -> rows.add(Long.valueOf(row.getFirst())));
        LockSupport.parkNanos(400_000_000);
      });
      return rows;
    });
    if (!values.equals(LongStream.range(id, id + 20000).boxed().toList())) {
      throw new IllegalStateException("wrong result of " + values.size() + " rows");
    }
  }
  IO.println((isQuery ? "QUERY_" : "INSERT_") + status.state() + " " + id);
}

<T> T retryRequest(Supplier<T> request) {
  while (true) {
    try {
      return request.get();
    } catch (ClientException error) {
      if (!Set.of("NO_QUORUM", "OUTCOME_UNKNOWN", "SERVER_UNREACHABLE").contains(error.getCode())) {
        throw error;
      }
      IO.println(error.getCode() + " -");
    }
  }
}
