// MPI's message semantics on a Messenger: matching, flow control, failure notification and revocation.
// engine.cc has the life cycle and the failure handling, engine_transfer.cc the sends and receives, and
// engine_reissue.cc their form in a job with [mpi_reissue].
#pragma once

#include <atomic>
#include <condition_variable>
#include <set>
#include <thread>

#include "messaging/messenger.h"
#include "mpi/common/process_exit.h"
#include "mpi/datatype/type_dictionary.h"
#include "mpi/engine/context.h"
#include "mpi/engine/message_header.h"
#include "mpi/reissue/endpoint.h"

namespace metacomm::mpi {

enum class SendMode : uint8_t {
  kStandard,
  kSynchronous,
  kBuffered,  // Completes at once. The request must have a block that owns its bytes.
};

enum class CompletionGoal : uint8_t { kOne, kSome, kAll };
using IndexedRequests = std::map<uint32_t, Request*>;  // By their index in a call's array.

// Methods that take a Lock need it held. The others lock by themselves.
class Engine final : private MessageReceiver {
 public:
  using Lock = Messenger::Lock;

  // `is_tolerant` says whether the program handles errors, so that a death does not end the job by itself.
  Engine(const ProcessContext& process, const std::atomic<bool>& is_tolerant);
  ~Engine() override;

  const ProcessContext& process() const { return process_; }
  // Whether the site's transport is shm.
  bool has_shared_memory() const { return has_shared_memory_; }
  Lock AcquireLock() { return Lock(messenger_.mutex()); }

  // `group` has the processes that messages can name, and `rank` is the source of those that this one sends.
  std::shared_ptr<Context> OpenContext(ContextId id, GroupPtr group, GroupPtr other_group, int rank);
  // Pending requests still complete.
  void CloseContext(Context& context);

  // A standard send that needs no request. Returns false, and has sent nothing, unless it is complete.
  bool TrySend(Lock& lock, const Context& context, Lane lane, int rank, int tag, const TypePtr& type,
               ByteView payload);
  // A logged send may wait for its replay, and so has none.
  std::optional<Messenger::Batch> StartBatch(Lock& /*lock*/) {
    using Batch = std::optional<Messenger::Batch>;
    return is_logging_ ? Batch() : Batch(std::in_place, messenger_);
  }
  // These report errors in the request, except for fatal ones.
  void StartSend(Lock& lock, Request& request, SendMode mode);
  void StartReceive(Lock& lock, Request& request);
  // Receives a message that TakeMessage returned.
  void StartMatchedReceive(Lock& lock, Request& request, MessagePtr message);
  // The request then completes whatever other ranks do.
  void Cancel(Lock& lock, Request& request);
  // These start and end a request that stands for the work of another thread.
  void StartOperation(Request& request) {
    request.state = Request::State::kReceiving;
    ++pending_operation_count_;
  }
  void CompleteOperation(Request& request, const std::optional<MpiError>& error);
  bool IsComplete(Lock& /*lock*/, const Request& request) const {
    if (request.state != Request::State::kDone) return false;
    return !request.is_transmitting || messenger_.IsSendComplete(GetProcess(request), request.sequence);
  }
  // Whether it is an unmatched MPI_ANY_SOURCE receive, and a failure is not acknowledged.
  static bool IsInterrupted(Lock& /*lock*/, const Request& request) {
    return request.state == Request::State::kPosted && request.rank == MPI_ANY_SOURCE &&
           request.context->has_unacknowledged_failure();
  }
  // Waits for completion, as a blocking call does: an interrupted receive fails.
  void Wait(Lock& lock, Request& request) {
    if (is_logging_) return WaitLogged(lock, request);
    if (!IsComplete(lock, request)) WaitForPending(lock, request);
  }

  // The rest of this group is for jobs with [mpi_reissue].
  bool is_reissuing() const { return reissue_ != nullptr; }
  // Sends one block of a collective operation to several ranks.
  void SendToAll(Lock& lock, const Context& context, std::span<const int> ranks, int tag, const Block& block);
  // The program has asked for MPI_THREAD_MULTIPLE on this thread.
  void AllowConcurrentCalls();
  // Says of which context this thread runs a non-blocking collective operation, if any.
  static void SetThreadOperation(std::optional<ContextId> context_id);
  // While this is set, a restarted worker's outputs from this thread may differ from the logged ones.
  static void SetThreadHostDependence(bool depends_on_host);
  // Whether this is a worker, whose calls have logged outcomes. Its tests, waits and probes must then be the
  // following two.
  bool is_logging() const { return is_logging_; }
  // Returns the indices of the requests that a test or wait call completes. `requests` must not be empty.
  std::vector<uint32_t> CompleteLogged(Lock& lock, const IndexedRequests& requests, CompletionGoal goal,
                                       bool is_blocking);
  // Returns null for a failed poll. Without `takes_message`, the result is a copy without a payload.
  MessagePtr ProbeLogged(Lock& lock, Context& context, int source, int tag, bool is_blocking,
                         bool takes_message);

  // The error that ends a probe which has found no message, if any.
  std::optional<MpiError> FindProbeError(Lock& lock, Context& context, int source) const;

  void Progress(Lock& lock) noexcept { messenger_.Progress(lock); }
  // `is_done` may throw only fatal errors.
  void WaitUntil(Lock& lock, const std::function<bool()>& is_done) { messenger_.WaitUntil(lock, is_done); }

  // The error that ends an operation with `rank` now, if any. Any failure ends a collective operation.
  std::optional<MpiError> FindError(Lock& lock, Context& context, Lane lane, int rank) const;
  // Counts the deaths and revocations, which may end any request. Needs no lock.
  uint32_t failure_event_count() const { return failure_event_count_; }
  void Revoke(Context& context);
  // Returns the decision, once this rank has the notice of each failure in it. Works on a revoked context.
  AgreementMessage Agree(Context& context, uint32_t flag);

  // Returns when every live rank has called it. Only the destructor may follow.
  void Finalize();
  // Ends every process of the job.
  [[noreturn]] void Abort(int exit_status);

 private:
  // A receive that has accepted an offer.
  struct AwaitedPayload {
    Request* request;
    TypePtr type;
  };

  struct ExcessSend {
    uint64_t end_offset;
    uint64_t transfer_id;
  };

  // The state for one other process; it exists only if the two talk.
  struct Peer {
    // In eager bytes since the start. The limits are the ends of the windows.
    uint64_t send_limit = 0;
    uint64_t receive_limit = 0;
    uint64_t sent_size = 0;
    uint64_t received_size = 0;
    uint64_t consumed_size = 0;                            // The credit to return.
    std::unique_ptr<std::deque<ExcessSend>> excess_sends;  // Null until there is one.
    TypeEncoder sent_types;
    TypeDecoder received_types;
    std::unordered_map<uint64_t, AwaitedPayload> awaited_payloads;  // By transfer id.

    // The message that is arriving. Its payload goes to the request's buffer, or else to message.block.
    Request* arriving_request = nullptr;
    MessagePtr arriving_message;
    std::optional<uint64_t> unmatched_address;  // Its context id * 2 + lane, if no receive has matched.
  };

  uint8_t* BeginMessage(Rank sender, ByteView header, size_t payload_size) override;
  void EndMessage(Rank sender) override;
  void HandlePeerDeath(Rank process) override;
  void HandleAbort(int exit_status, const std::string& reason) override;

  static Rank GetProcess(const Request& request) { return request.context->group->members()[request.rank]; }
  Peer& GetPeer(Rank process) { return peers_.at(process) ? *peers_[process] : CreatePeer(process); }
  Peer& CreatePeer(Rank process);
  // Creates it if necessary.
  Context& GetContext(ContextId id) {
    return latest_context_ != nullptr && latest_context_->id == id ? *latest_context_ : LookUpContext(id);
  }
  Context& LookUpContext(ContextId id);
  bool MayHaveError(const Context& context) const { return context.revoker || !dead_processes_.empty(); }
  std::optional<MpiError> FindError(Context& context, Lane lane, int rank) const;
  void SendControl(Rank destination, ByteView header);
  // Delivers the messages that this process has sent to itself, before the lock is released.
  void DeliverOwnMessages();

  void WaitForPending(Lock& lock, Request& request);
  uint32_t AnnounceType(Rank destination, Peer& peer, const TypePtr& type);
  void Transmit(Request& request, ByteView header);
  uint8_t* BeginEnvelope(Rank sender, MessageKind kind, ByteReader& reader, size_t payload_size);
  uint8_t* BeginPayload(Peer& peer, Request* request, const TypePtr& type, const MessageEnvelope& envelope);
  void CompleteReceive(Request& request, MessagePtr message);
  void HandleControl(Rank sender, MessageKind kind, ByteReader& reader);
  void HandleSendAnswer(Rank sender, MessageKind kind, uint64_t transfer_id);
  void MatchMessage(uint64_t address, MessagePtr message);
  void AcceptMessage(Request& request, const MessageEnvelope& envelope);
  void DeliverMessage(Request& request, MessagePtr message);
  void HandleCredit(Rank sender, uint64_t size);
  void ReturnCredit(const MessageEnvelope& envelope);

  void StartReissue(Lock& lock);
  // Rank 0 ends the job if this process has loaded other code than an earlier one.
  void ReportLoadedCode() const;
  MessagePtr CreateLoggedMessage(const Event& input);
  LoggedCall MakeLoggedCall(bool is_poll = false, std::function<bool(const Event&)> matches = {});
  void RecordInput(Event::Kind kind, uint64_t receipt, Lane lane);
  // A receive from `source` has found no message. `is_exclusive` says that the call waits for nothing else.
  void ReportStall(const Context& context, int source, bool is_poll, bool is_exclusive);
  void SendLogged(Lock& lock, Request& request, SendMode mode);
  bool MayReceiveInput(const Context& context, int source) const;
  // Whether `request` is an unmatched receive of a message that another rank may send.
  bool AwaitsInput(const Request& request) const;
  // Returns whether the log has its outcome.
  bool ReplayReceive(Lock& lock, Request& request, bool may_be_cancelled);
  void WaitLogged(Lock& lock, Request& request);
  void LogCancellation(Lock& lock, Request& request);
  std::vector<uint32_t> ListCompleteRequests(Lock& lock, const IndexedRequests& requests,
                                             CompletionGoal goal) const;
  std::vector<uint32_t> SelectRequests(Lock& lock, const IndexedRequests& requests, CompletionGoal goal,
                                       bool is_blocking);
  void CheckNotReissuing() const;

  void RecordFailure(Context& context, Rank process);
  void HandleRevocation(Context& context, Rank revoker);
  void BroadcastRevocation(Context& context);
  // Fails the requests for which FindError now has an error.
  void FailRequests();
  void RunAbortVoter(const std::stop_token& stop);

  const ProcessContext process_;
  const Rank world_size_;
  const uint64_t eager_window_;
  const bool has_shared_memory_ = process_.job.sites.at(process_.site).transport == "shm";
  std::vector<std::unique_ptr<Peer>> peers_;
  std::unordered_map<ContextId, std::shared_ptr<Context>> contexts_;
  Context* latest_context_ = nullptr;
  MessagePool messages_;
  uint64_t next_transfer_id_ = 1;
  std::unordered_map<uint64_t, Request*> awaiting_sends_;  // By transfer id.

  std::deque<std::pair<Bytes, ByteView>> own_messages_;  // Headers and payloads.

  std::atomic<uint32_t> pending_operation_count_ = 0;
  std::set<Rank> dead_processes_;
  std::atomic<uint32_t> failure_event_count_ = 0;
  const std::atomic<bool>& is_tolerant_;
  bool is_finalizing_ = false;
  std::set<Rank> abort_voters_;

  std::unique_ptr<ReissueEndpoint> reissue_;
  bool is_logging_ = false;
  std::optional<std::thread::id> main_thread_;  // Set if threads may call concurrently.
  bool has_other_caller_ = false;               // Then: a thread other than that one has communicated.
  Messenger messenger_;
  std::jthread abort_voter_;
};

}  // namespace metacomm::mpi
