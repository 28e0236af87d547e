// Carries the messages of a job with [mpi_reissue] (docs/internals/mpi-protocol.md). Every message to or from
// a worker passes through rank 0, which logs it, so that the worker's next process can replay it.
#pragma once

#include <unordered_map>

#include "messaging/messenger.h"
#include "mpi/reissue/rank_code.h"
#include "mpi/reissue/replay.h"

namespace metacomm::mpi {

// Every method needs the messenger's mutex. Those that a worker's program calls may throw a fatal MpiError.
class ReissueEndpoint {
 public:
  using Lock = Messenger::Lock;
  struct Environment {
    const ProcessContext& process;
    Messenger& messenger;
    // Passes a message to matching. Its id is 0 on rank 0.
    std::function<void(const Event& input)> deliver;
    // A receive of `receiver` has matched a synchronous send of this process.
    std::function<void(Rank receiver, uint64_t transfer_id)> handle_acceptance;
    // Whether a non-blocking collective operation has yet to end.
    std::function<bool()> has_pending_operation;
  };

  static std::unique_ptr<ReissueEndpoint> CreateForMaster(Environment environment);
  static std::unique_ptr<ReissueEndpoint> CreateForWorker(Environment environment);
  virtual ~ReissueEndpoint() = default;

  // As in MessageReceiver. EndMessage throws kProtocol.
  uint8_t* BeginMessage(Rank sender, ByteView header, size_t payload_size);
  void EndMessage(Rank sender);

  // A worker waits for the first part of its replay.
  virtual void Start(Lock& /*lock*/) {}
  // Rank 0 ends the job if `code` differs from its record, before it takes a later message of this process.
  virtual void ReportCode(const RankCode& code) = 0;
  // Copies a borrowed block. Returns whether handle_acceptance will follow. A send with a transfer id awaits
  // its match; with `is_standard`, only beyond the SendWindows. `call` needs only its stream.
  virtual bool Send(Lock& lock, const LoggedCall& call, Event output, bool is_standard) = 0;
  // The same for several destinations; the envelope's peer is ignored.
  virtual void SendToAll(Lock& lock, const LoggedCall& call, std::span<const Rank> destinations,
                         Event output);
  virtual void SendAcceptance(Rank sender, uint64_t transfer_id) = 0;
  virtual void HandleMatch(Rank /*sender*/, uint64_t /*payload_size*/) {}
  virtual void HandleStall(const Stall& stall) = 0;

  // These three serve a worker's calls other than sends. If the log has the call's outcome, ReplayCall
  // returns true, and passes it to `apply` unless it is a failed poll. Otherwise one of the others follows.
  virtual bool ReplayCall(Lock& /*lock*/, const LoggedCall& /*call*/,
                          const std::function<void(const Event&)>& /*apply*/) {
    return false;
  }
  // Of an input, `event` needs the id, the role and the address.
  virtual void RecordEvent(const LoggedCall& /*call*/, const Event& /*event*/) {}
  virtual void RecordFailedPoll(const LoggedCall& /*call*/) {}

  // Returns when every rank has called it.
  virtual void Finalize(Lock& lock, const LoggedCall& call) = 0;

 protected:
  explicit ReissueEndpoint(Environment environment) : environment_(std::move(environment)) {}

  virtual void HandleMessage(Rank sender, const SharedBytes& header, SharedBytes payload) = 0;
  void Transmit(Rank destination, ByteView header, const Block& block) const;

  const Environment environment_;

 private:
  // Headers and payloads, by sender.
  std::unordered_map<Rank, std::pair<SharedBytes, SharedBytes>> arriving_messages_;
};

}  // namespace metacomm::mpi
