#include "mpi/engine/engine.h"

#include <algorithm>
#include <cstdio>

#include "wire/process_record.h"

namespace metacomm::mpi {
namespace {

// Each sender may have a window of eager bytes unmatched at each receiver. The windows of one receiver total
// 1 GiB, within bounds that cover a 20 Mb/s link's round trip many times and keep small messages eager.
uint64_t GetEagerWindow(Rank world_size) {
  return std::clamp<uint64_t>((uint64_t{1} << 30) / world_size, 256 << 10, 8 << 20);
}

// The time after a death in which a program may still install its error handler.
constexpr Duration kAbortVoteDelay = 2s;

MpiError MakeDeathError(Rank process) {
  return {MPIX_ERR_PROC_FAILED, "rank " + std::to_string(process) + " of MPI_COMM_WORLD has died"};
}

}  // namespace

Engine::Engine(const ProcessContext& process, const std::atomic<bool>& is_tolerant)
    : process_(process),
      world_size_(process.job.GetWorldSize()),
      eager_window_(GetEagerWindow(world_size_)),
      peers_(world_size_),
      is_tolerant_(is_tolerant),
      messenger_(process_, *this) {
  Lock lock = AcquireLock();
  messenger_.Start();
  if (process_.job.mpi_reissue.is_enabled()) {
    StartReissue(lock);
  } else if (process_.launch_id == 0 && process_.rank != kMasterRank) {
    // The process of rank 0 identifies a manual start.
    SendControl(kMasterRank, MessageHeader(MessageKind::kCredit, 0));
    messenger_.WaitUntil(lock, [this] {
      return messenger_.IsIncarnationKnown(kMasterRank) || messenger_.HasEnded(kMasterRank);
    });
  }
}

Engine::~Engine() = default;

Engine::Peer& Engine::CreatePeer(Rank process) {
  peers_[process] = std::make_unique<Peer>(Peer{.send_limit = eager_window_, .receive_limit = eager_window_});
  return *peers_[process];
}

Context& Engine::LookUpContext(ContextId id) {
  std::shared_ptr<Context>& context = contexts_[id];
  if (!context) context = std::make_shared<Context>(id);
  latest_context_ = context.get();
  return *context;
}

std::shared_ptr<Context> Engine::OpenContext(ContextId id, GroupPtr group, GroupPtr other_group, int rank) {
  const Lock lock = AcquireLock();
  Context& context = GetContext(id);
  context.rank = rank;
  context.group = std::move(group);
  context.other_group = std::move(other_group);
  context.agreement.Open(
      context.rank, context.group->size(),
      [this, &context](int destination, const AgreementMessage& message) {
        SendControl(
            context.group->members()[destination],
            MessageHeader(MessageKind::kAgreement, context.id, context.rank).Concatenate(Serialize(message)));
      });
  for (const Rank process : dead_processes_) RecordFailure(context, process);
  return contexts_.at(id);
}

void Engine::CloseContext(Context& context) {
  const Lock lock = AcquireLock();
  // Other ranks may still need this one to repeat a decision or a revocation.
  if (context.agreement.is_used() || context.revoker) return;
  // The sender of an unmatched message may yet cancel it.
  if (!context.GetQueue(Lane::kPointToPoint).is_empty()) return;
  latest_context_ = nullptr;
  contexts_.erase(context.id);
}

std::optional<MpiError> Engine::FindError(Lock& /*lock*/, Context& context, Lane lane, int rank) const {
  return FindError(context, lane, rank);
}

std::optional<MpiError> Engine::FindError(Context& context, Lane lane, int rank) const {
  if (context.revoker) {
    context.is_revocation_reported = true;
    return MpiError(MPIX_ERR_REVOKED, "a rank has called MPIX_Comm_revoke");
  }
  if (dead_processes_.empty()) return std::nullopt;
  if (lane == Lane::kCollective && context.other_group) {
    for (const Rank process : dead_processes_) {
      if (context.other_group->FindRank(process) != MPI_UNDEFINED) return MakeDeathError(process);
    }
  }
  if (lane == Lane::kCollective && !context.failed_ranks.empty()) rank = context.failed_ranks.front();
  if (rank < 0 || !dead_processes_.contains(context.group->members()[rank])) return std::nullopt;
  return MakeDeathError(context.group->members()[rank]);
}

void Engine::FailRequests() {
  ++failure_event_count_;
  const auto fail_if_affected = [&](Request& request, int rank) {
    const std::optional<MpiError> error = FindError(*request.context, request.lane, rank);
    if (error) request.Fail(*error);
    return error.has_value();
  };
  for (const auto& [id, context] : contexts_) {
    for (MatchQueue& queue : context->queues) {
      for (Request* request : queue.ListReceives()) {
        if (fail_if_affected(*request, request->rank)) queue.RemoveReceive(*request);
      }
    }
  }
  std::erase_if(awaiting_sends_,
                [&](const auto& entry) { return fail_if_affected(*entry.second, entry.second->rank); });
  for (const std::unique_ptr<Peer>& peer : peers_) {
    if (!peer) continue;
    std::erase_if(peer->awaited_payloads, [&](const auto& entry) {
      return fail_if_affected(*entry.second.request, entry.second.request->status.MPI_SOURCE);
    });
  }
  messenger_.NotifyWaiters();
}

void Engine::RecordFailure(Context& context, Rank process) {
  const int rank = context.group->FindRank(process);
  if (rank == MPI_UNDEFINED) return;
  context.failed_ranks.push_back(rank);
  // An inter-communicator has no agreements.
  if (context.group->FindRank(process_.rank) != MPI_UNDEFINED) context.agreement.HandleFailure(rank);
  // The revoker may have died before it had told every rank.
  if (context.revoker == process) BroadcastRevocation(context);
}

void Engine::HandlePeerDeath(Rank process) {
  if (reissue_) return HandleAbort(1, "rank 0 has died, and only workers are restarted");
  dead_processes_.insert(process);
  for (const auto& [id, context] : contexts_) {
    if (context->group) RecordFailure(*context, process);
  }
  if (Peer* peer = peers_.at(process).get()) {
    if (Request* request = std::exchange(peer->arriving_request, nullptr)) {
      request->Fail(*FindError(*request->context, request->lane, request->status.MPI_SOURCE));
    }
    peer->arriving_message.reset();
  }
  FailRequests();
  if (!is_tolerant_ && !abort_voter_.joinable()) {
    abort_voter_ = std::jthread(std::bind_front(&Engine::RunAbortVoter, this));
  }
}

void Engine::Revoke(Context& context) {
  CheckNotReissuing();
  const Lock lock = AcquireLock();
  context.is_revocation_reported = true;
  if (context.revoker) return;
  HandleRevocation(context, process_.rank);
  BroadcastRevocation(context);
}

void Engine::HandleRevocation(Context& context, Rank revoker) {
  if (context.revoker) return;
  context.revoker = revoker;
  for (MatchQueue& queue : context.queues) {
    while (Message* message = queue.FindMessage(MPI_ANY_SOURCE, MPI_ANY_TAG)) {
      ReturnCredit(*queue.TakeMessage(*message));
    }
  }
  FailRequests();
}

void Engine::BroadcastRevocation(Context& context) {
  context.revoker = process_.rank;
  for (const Rank process : context.group->members()) {
    if (process != process_.rank) SendControl(process, MessageHeader(MessageKind::kRevoke, context.id));
  }
}

AgreementMessage Engine::Agree(Context& context, uint32_t flag) {
  CheckNotReissuing();
  Lock lock = AcquireLock();
  const auto failed_ranks = context.failed_ranks.begin();
  context.agreement.Start(
      flag, {failed_ranks, failed_ranks + static_cast<ptrdiff_t>(context.acknowledged_failure_count)});
  WaitUntil(lock, [&] {
    return context.agreement.is_decided() &&
           std::ranges::all_of(context.agreement.decision().failed_ranks, [&](int rank) {
             return dead_processes_.contains(context.group->members()[rank]);
           });
  });
  return context.agreement.decision();
}

// A death ends the job even if no call needs the dead rank, unless some live rank handles errors. So each
// rank that does not sends a vote to the lowest live rank, which aborts once it has all of them.
void Engine::RunAbortVoter(const std::stop_token& stop) {
  std::condition_variable_any timer;
  std::optional<Rank> previous_coordinator;
  Lock lock = AcquireLock();
  while (!timer.wait_for(lock, stop, kAbortVoteDelay,
                         [&] { return stop.stop_requested() || is_tolerant_ || is_finalizing_; })) {
    Rank coordinator = 0;
    while (dead_processes_.contains(coordinator)) ++coordinator;
    if (coordinator == process_.rank) {
      std::erase_if(abort_voters_, [&](Rank voter) { return dead_processes_.contains(voter); });
      if (abort_voters_.size() + dead_processes_.size() + 1 < world_size_) continue;
      LogMessage("rank " + std::to_string(*dead_processes_.begin()) +
                 " has died, and every rank has MPI_ERRORS_ARE_FATAL; aborting the job");
      lock.unlock();
      Abort(1);
    }
    if (std::exchange(previous_coordinator, coordinator) != coordinator) {
      SendControl(coordinator, MessageHeader(MessageKind::kAbortVote));
    }
  }
}

void Engine::Finalize() {
  Lock lock = AcquireLock();
  if (reissue_) return reissue_->Finalize(lock, MakeLoggedCall());
  Context& world = GetContext(kWorldContextId);
  lock.unlock();
  // All bits are set, so that it does not change a flag on which other ranks are agreeing.
  Agree(world, UINT32_MAX);
  lock.lock();
  is_finalizing_ = true;
  world.agreement.ForwardDecision();
  messenger_.Finalize(lock);
}

void Engine::Abort(int exit_status) {
  ProcessRecord::Attach().SetAborted();
  std::fflush(stdout);
  Lock lock = AcquireLock();
  messenger_.Abort(lock, exit_status);
  ExitProcess(exit_status);
}

void Engine::HandleAbort(int exit_status, const std::string& reason) {
  LogMessage(reason);
  // A new process would fare no better.
  if (reissue_) ProcessRecord::Attach().SetFinished();
  ExitProcess(exit_status);
}

}  // namespace metacomm::mpi
