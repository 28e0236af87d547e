#include "mpi/engine/engine.h"

namespace metacomm::mpi {
namespace {

thread_local Request* thread_operation = nullptr;

}  // namespace

void Engine::SetThreadOperation(Request* operation) { thread_operation = operation; }

void Engine::ReportAwaitedOperation(Request& operation) {
  if (!reissue_) return;
  const Lock lock = AcquireLock();
  operation.is_awaited_operation = true;
  messenger_.NotifyWaiters();
}

void Engine::ReportDeferredConsumption() {
  if (thread_operation != nullptr && thread_operation->receipt != 0)
    reissue_->HandleConsumption(std::exchange(thread_operation->receipt, 0), false);
}

void Engine::StartReissue(Lock& lock) {
  // An acceptance for an earlier process of this rank must not complete a send of this one.
  next_transfer_id_ = process_.incarnation << 10;
  ReissueEndpoint::Environment environment{
      process_, messenger_,
      [this](const Envelope& envelope, const Block& block, Receipt receipt) {
        MessagePtr message = messages_.Create({.sender = envelope.peer,
                                               .source = envelope.source,
                                               .tag = envelope.tag,
                                               .size = block.bytes.size(),
                                               .transfer_id = envelope.transfer_id,
                                               .receipt = receipt},
                                              block.type);
        message->block.bytes = block.bytes;
        stalled_operations_.clear();
        MatchMessage(envelope.address, std::move(message));
        messenger_.NotifyWaiters();
      },
      [this](Rank receiver, uint64_t transfer_id) {
        HandleSendAnswer(receiver, MessageKind::kAccept, transfer_id);
      }};
  reissue_ = process_.rank == kMasterRank ? ReissueEndpoint::CreateForMaster(std::move(environment))
                                          : ReissueEndpoint::CreateForWorker(std::move(environment));
  reissue_->Start(lock);
  ReportLoadedCode();
}

void Engine::ReportLoadedCode() const {
  if (const std::optional<RankCode> code = PinLoadedCode(process_.site)) reissue_->ReportCode(*code);
}

void Engine::SendLogged(Request& request, SendMode mode) {
  ReportLoadedCode();
  ReportDeferredConsumption();
  const Context& context = *request.context;
  const bool is_standard = mode == SendMode::kStandard && request.lane == Lane::kPointToPoint;
  request.transfer_id = is_standard || mode == SendMode::kSynchronous ? next_transfer_id_++ : 0;
  const Envelope envelope{GetProcess(request), MakeAddress(context.id, request.lane), context.rank,
                          request.tag, request.transfer_id};
  const Block block = request.datatype == nullptr
                          ? request.block
                          : Block{request.GetMessageType(), {nullptr, request.GetPayload()}, true};
  if (!reissue_->Send(envelope, block, is_standard)) return;
  request.state = Request::State::kAwaitingPeer;
  awaiting_sends_.emplace(request.transfer_id, &request);
}

void Engine::SendToAll(Lock& /*lock*/, const Context& context, std::span<const int> ranks, int tag,
                       const Block& block) {
  ReportLoadedCode();
  ReportDeferredConsumption();
  std::vector<Rank> destinations;
  for (const int rank : ranks) destinations.push_back(context.group->members()[rank]);
  reissue_->SendToAll(destinations, {0, MakeAddress(context.id, Lane::kCollective), context.rank, tag},
                      block);
}

void Engine::ReportConsumption(Lock& /*lock*/, Request& request, bool is_specific) {
  const Receipt receipt = std::exchange(request.receipt, 0);
  if (thread_operation == nullptr) return reissue_->HandleConsumption(receipt, is_specific);
  ReportDeferredConsumption();
  thread_operation->receipt = receipt;
}

void Engine::ReportStall(Lock& /*lock*/, Stall::Kind kind, const Context& context, Lane lane, int source,
                         int tag) {
  const auto sender =
      source == MPI_ANY_SOURCE ? std::nullopt : std::optional(context.group->members()[source]);
  if (thread_operation != nullptr && stalled_operations_.insert(thread_operation).second)
    messenger_.NotifyWaiters();
  // The program, or the thread of a non-blocking collective operation, may yet repeat a send.
  const bool may_send = pending_operation_count_ > stalled_operations_.size() ||
                        (thread_operation != nullptr && !thread_operation->is_awaited_operation);
  if (kind == Stall::Kind::kExclusive && may_send && process_.rank != kMasterRank) kind = Stall::Kind::kAnyOf;
  reissue_->HandleStall({kind, MakeAddress(context.id, lane), sender, tag});
}

void Engine::CheckNotReissuing() const {
  if (reissue_)
    throw MpiError(kFatalErrorClass, "a job with [mpi_reissue] has no failures to agree on or revoke");
}

}  // namespace metacomm::mpi
