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
  Messenger::Batch StartBatch(Lock& /*lock*/) { return Messenger::Batch(messenger_); }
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
    if (!IsComplete(lock, request)) WaitForPending(lock, request);
    if (request.receipt != 0) ReportConsumption(lock, request, request.tag != MPI_ANY_TAG);
  }

  // The rest of this group is for jobs with [mpi_reissue].
  bool is_reissuing() const { return reissue_ != nullptr; }
  // Sends one block of a collective operation to several ranks.
  void SendToAll(Lock& lock, const Context& context, std::span<const int> ranks, int tag, const Block& block);
  // The program learns that a receive with a receipt is complete.
  // `is_specific` is as in Replay.
  void ReportConsumption(Lock& lock, Request& request, bool is_specific = false);
  void ReportProbe(Lock& /*lock*/, Stall::Kind kind, int tag) { reissue_->HandleProbe(kind, tag); }
  // Says which non-blocking collective operation this thread runs, or null. The program consumes the last
  // message of that operation only when it completes `operation`.
  static void SetThreadOperation(Request* operation);
  // The program blocks until this non-blocking collective operation is complete.
  void ReportAwaitedOperation(Request& operation);
  // The program waits for, or has polled for, a message that has not arrived. This may deliver one.
  void ReportStall(Lock& lock, Stall::Kind kind, const Context& context, Lane lane, int source, int tag);
  void ReportStall(Lock& lock, Stall::Kind kind, const Request& request) {
    if (request.state == Request::State::kPosted) {
      ReportStall(lock, kind, *request.context, request.lane, request.rank, request.tag);
    }
  }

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
  // Reports the consumption that the operation of this thread has deferred.
  void ReportDeferredConsumption();
  void SendLogged(Request& request, SendMode mode);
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
  std::set<const Request*>
      stalled_operations_;  // Under [mpi_reissue]: those that wait for the next delivery.
  std::set<Rank> dead_processes_;
  std::atomic<uint32_t> failure_event_count_ = 0;
  const std::atomic<bool>& is_tolerant_;
  bool is_finalizing_ = false;
  std::set<Rank> abort_voters_;

  std::unique_ptr<ReissueEndpoint> reissue_;
  Messenger messenger_;
  std::jthread abort_voter_;
};

}  // namespace metacomm::mpi
