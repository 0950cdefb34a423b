package io.tenure.peers.etcd;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.LeaseGrantRequest;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.LeaseRevokeRequest;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Reply;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerLock;
import io.tenure.peers.driver.Retries;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * etcd's gRPC API, with calls spread round-robin over one connection to each member, as its Go
 * client does.
 */
final class EtcdClient extends PeerClient {
  /** Longer than a run, so the session's lease needs no renewal. */
  private static final Duration SESSION_TTL = Duration.ofDays(2);

  private final List<ManagedChannel> channels;
  private final AtomicInteger nextChannelIndex;
  private final Duration callTimeout;
  private final Duration attemptTimeout;

  /** The grant of the lease that all of this client's locks share. Its version is the lease id. */
  private @Nullable CompletableFuture<Reply> session;

  EtcdClient(ConnectOptions connection, int clientId, Duration attemptTimeout) {
    this.channels =
        Arrays.stream(connection.endpoints().split(",", -1)).map(EtcdClient::openChannel).toList();
    this.nextChannelIndex = new AtomicInteger(clientId);
    this.callTimeout = connection.callTimeout();
    this.attemptTimeout = attemptTimeout;
  }

  static ManagedChannel openChannel(String address) {
    return ManagedChannelBuilder.forTarget(address)
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .build();
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return sendRequest(
        KVGrpc.getRangeMethod(),
        RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).build(),
        response ->
            response.getKvsCount() == 0
                ? EMPTY_REPLY
                : Reply.ofValue(
                    response.getKvs(0).getModRevision(),
                    response.getKvs(0).getValue().toByteArray()));
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    return sendRequest(
        KVGrpc.getPutMethod(),
        PutRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setValue(UnsafeByteOperations.unsafeWrap(value))
            .build(),
        response -> Reply.ofVersion(response.getHeader().getRevision()));
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return sendRequest(
        KVGrpc.getDeleteRangeMethod(),
        DeleteRangeRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).build(),
        _ -> EMPTY_REPLY);
  }

  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    return openSession()
        .thenCompose(
            grant ->
                grant.isOk()
                    ? tryLock(name + "/", grant.version())
                    : CompletableFuture.completedFuture(grant));
  }

  /**
   * The recipe of concurrency.Mutex: one transaction creates this session's key and reads the
   * oldest key.
   */
  private CompletableFuture<Reply> tryLock(String prefix, long leaseId) {
    String ownKey = prefix + Long.toHexString(leaseId);
    ByteString ownKeyBytes = ByteString.copyFromUtf8(ownKey);
    RequestOp readOwner =
        RequestOp.newBuilder()
            .setRequestRange(
                RangeRequest.newBuilder()
                    .setKey(ByteString.copyFromUtf8(prefix))
                    .setRangeEnd(computeRangeEnd(prefix))
                    .setSortTarget(RangeRequest.SortTarget.CREATE)
                    .setSortOrder(RangeRequest.SortOrder.ASCEND)
                    .setLimit(1))
            .build();
    TxnRequest request =
        TxnRequest.newBuilder()
            .addCompare(
                Compare.newBuilder()
                    .setKey(ownKeyBytes)
                    .setTarget(Compare.CompareTarget.CREATE)
                    .setCreateRevision(0))
            .addSuccess(
                RequestOp.newBuilder()
                    .setRequestPut(PutRequest.newBuilder().setKey(ownKeyBytes).setLease(leaseId)))
            .addSuccess(readOwner)
            .addFailure(readOwner)
            .build();
    return sendRequest(
            KVGrpc.getTxnMethod(),
            request,
            response -> {
              KeyValue owner = response.getResponsesList().getLast().getResponseRange().getKvs(0);
              return owner.getKey().equals(ownKeyBytes)
                  ? Reply.ofLock(new PeerLock(owner.getCreateRevision(), () -> delete(ownKey)))
                  : Reply.REJECTED;
            })
        .thenCompose(
            reply ->
                reply.status() == Reply.Status.REJECTED
                    ? delete(ownKey).thenApply(_ -> reply)
                    : CompletableFuture.completedFuture(reply));
  }

  private synchronized CompletableFuture<Reply> openSession() {
    if (session == null) {
      session =
          sendRequest(
              LeaseGrpc.getLeaseGrantMethod(),
              LeaseGrantRequest.newBuilder().setTTL(SESSION_TTL.toSeconds()).build(),
              response -> Reply.ofVersion(response.getID()));
    }
    return session;
  }

  @Override
  public void subscribeToChanges(String keyPrefix, IntConsumer listener) {
    CompletableFuture<Boolean> created = new CompletableFuture<>();
    ClientCalls.asyncBidiStreamingCall(
            getChannel(nextChannelIndex.get())
                .newCall(WatchGrpc.getWatchMethod(), CallOptions.DEFAULT),
            new ResponseObserver<>(
                created,
                response -> {
                  listener.accept(response.getEventsCount());
                  return true;
                }))
        .onNext(
            WatchRequest.newBuilder()
                .setCreateRequest(
                    WatchCreateRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8(keyPrefix))
                        .setRangeEnd(computeRangeEnd(keyPrefix)))
                .build());
    created.orTimeout(callTimeout.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  @Override
  public synchronized void close() {
    if (session != null && session.join().isOk()) {
      sendRequest(
              LeaseGrpc.getLeaseRevokeMethod(),
              LeaseRevokeRequest.newBuilder().setID(session.join().version()).build(),
              _ -> EMPTY_REPLY)
          .join();
    }
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** Each retry goes to the next member. */
  private <Q, R> CompletableFuture<Reply> sendRequest(
      MethodDescriptor<Q, R> method, Q request, Function<R, Reply> converter) {
    AtomicInteger channelIndex = new AtomicInteger(nextChannelIndex.getAndIncrement());
    return Retries.retryCall(
        callTimeout,
        () -> {
          CompletableFuture<Reply> reply = new CompletableFuture<>();
          ClientCalls.asyncUnaryCall(
              getChannel(channelIndex.getAndIncrement())
                  .newCall(method, CallOptions.DEFAULT.withDeadlineAfter(attemptTimeout)),
              request,
              new ResponseObserver<>(reply, converter));
          return reply;
        });
  }

  private ManagedChannel getChannel(int index) {
    return channels.get(Math.floorMod(index, channels.size()));
  }

  /** {@code prefix} ends with '/', and '0' is the next character. */
  private static ByteString computeRangeEnd(String prefix) {
    return ByteString.copyFromUtf8(prefix.substring(0, prefix.length() - 1) + "0");
  }

  /** Converts every response, and completes {@code result} with the first. */
  private record ResponseObserver<R, T>(CompletableFuture<T> result, Function<R, T> converter)
      implements StreamObserver<R> {
    @Override
    public void onNext(R response) {
      result.complete(converter.apply(response));
    }

    @Override
    public void onError(Throwable failure) {
      result.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {}
  }
}
