#include "mpi/engine/engine.h"

namespace metacomm::mpi {
namespace {

thread_local std::optional<ContextId> thread_operation_context;
thread_local bool thread_depends_on_host = false;

// A receipt has an input's id, and below it the role.
constexpr int kRoleBitCount = 3;

// Unlike a thread's id, it is never reused.
uint64_t GetThreadKey() {
  static std::atomic<uint64_t> thread_count = 0;
  thread_local const uint64_t key = ++thread_count;
  return key;
}

bool MatchesInput(const Event& event, Event::Kind kind, uint64_t address, int source, int tag) {
  const Envelope& envelope = event.envelope;
  return event.kind == kind && envelope.address == address &&
         (source == MPI_ANY_SOURCE || source == envelope.source) &&
         (tag == MPI_ANY_TAG || tag == envelope.tag);
}

// Returns nullopt if `requests` lacks one of `indices`.
std::optional<Selection> MakeSelection(const IndexedRequests& requests,
                                       const std::vector<uint32_t>& indices) {
  Selection selection{indices};
  for (const uint32_t index : indices) {
    const auto entry = requests.find(index);
    if (entry == requests.end()) return std::nullopt;
    const Request& request = *entry->second;
    if (request.receipt != 0) ++selection.receive_count;
    selection.has_operation |= request.context == nullptr;
    for (const uint64_t value :
         {request.context != nullptr ? request.context->id : 0, uint64_t{request.is_send},
          static_cast<uint64_t>(request.rank), static_cast<uint64_t>(request.tag)})
      selection.checksum = selection.checksum * 0x9e3779b97f4a7c15 + value + 1;
  }
  return selection;
}

std::vector<uint32_t> ListIndices(const IndexedRequests& requests) {
  std::vector<uint32_t> indices;
  for (const auto& [index, request] : requests) indices.push_back(index);
  return indices;
}

}  // namespace

void Engine::SetThreadOperation(std::optional<ContextId> context_id) {
  thread_operation_context = context_id;
}

void Engine::SetThreadHostDependence(bool depends_on_host) { thread_depends_on_host = depends_on_host; }

void Engine::AllowConcurrentCalls() {
  const Lock lock = AcquireLock();
  main_thread_ = std::this_thread::get_id();
}

void Engine::StartReissue(Lock& lock) {
  // An acceptance for an earlier process of this rank must not complete a send of this one.
  next_transfer_id_ = process_.incarnation << 10;
  ReissueEndpoint::Environment environment{process_, messenger_,
                                           [this](const Event& input) {
                                             MessagePtr message = CreateLoggedMessage(input);
                                             if (input.id != 0)
                                               message->receipt = input.id << kRoleBitCount |
                                                                  static_cast<uint64_t>(input.role);
                                             MatchMessage(input.envelope.address, std::move(message));
                                             messenger_.NotifyWaiters();
                                           },
                                           [this](Rank receiver, uint64_t transfer_id) {
                                             HandleSendAnswer(receiver, MessageKind::kAccept, transfer_id);
                                           },
                                           [this] { return pending_operation_count_ > 0; }};
  is_logging_ = process_.rank != kMasterRank;
  reissue_ = is_logging_ ? ReissueEndpoint::CreateForWorker(std::move(environment))
                         : ReissueEndpoint::CreateForMaster(std::move(environment));
  reissue_->Start(lock);
  ReportLoadedCode();
}

void Engine::ReportLoadedCode() const {
  if (const std::optional<RankCode> code = PinLoadedCode(process_.site)) reissue_->ReportCode(*code);
}

MessagePtr Engine::CreateLoggedMessage(const Event& input) {
  const Envelope& envelope = input.envelope;
  MessagePtr message = messages_.Create({.sender = envelope.peer,
                                         .source = envelope.source,
                                         .tag = envelope.tag,
                                         .size = input.block.bytes.size() + input.probed_size,
                                         .transfer_id = envelope.transfer_id},
                                        input.block.type);
  message->block.bytes = input.block.bytes;
  return message;
}

LoggedCall Engine::MakeLoggedCall(bool is_poll, std::function<bool(const Event&)> matches) {
  LoggedCall call{.is_poll = is_poll, .matches = std::move(matches)};
  if (thread_operation_context) {
    call.stream = MakeAddress(*thread_operation_context, Lane::kCollective);
  } else if (main_thread_ && main_thread_ != std::this_thread::get_id()) {
    call.thread_key = GetThreadKey();
    has_other_caller_ = true;
  }
  return call;
}

void Engine::RecordInput(Event::Kind kind, uint64_t receipt, Lane lane) {
  if (receipt == 0) return;
  reissue_->RecordEvent(MakeLoggedCall(), {.kind = kind,
                                           .role = static_cast<MessageRole>(receipt % (1 << kRoleBitCount)),
                                           .id = receipt >> kRoleBitCount,
                                           .envelope = {.address = MakeAddress(0, lane)}});
}

void Engine::ReportStall(const Context& context, int source, bool is_poll, bool is_exclusive) {
  const LoggedCall call = MakeLoggedCall();
  Stall stall{is_poll, !call.thread_key && call.stream == 0};
  if (is_exclusive && !has_other_caller_ && pending_operation_count_ == 0) {
    stall.awaits_any_sender = source == MPI_ANY_SOURCE;
    if (!stall.awaits_any_sender) stall.exclusive_sender = context.group->members()[source];
  }
  reissue_->HandleStall(stall);
}

void Engine::SendLogged(Lock& lock, Request& request, SendMode mode) {
  ReportLoadedCode();
  const Context& context = *request.context;
  const bool is_standard = mode == SendMode::kStandard && request.lane == Lane::kPointToPoint;
  request.transfer_id = is_standard || mode == SendMode::kSynchronous ? next_transfer_id_++ : 0;
  Event output{.envelope = {GetProcess(request), MakeAddress(context.id, request.lane), context.rank,
                            request.tag, request.transfer_id},
               .may_differ = thread_depends_on_host,
               .block = request.datatype == nullptr
                            ? request.block
                            : Block{request.GetMessageType(), {nullptr, request.GetPayload()}, true}};
  if (!reissue_->Send(lock, MakeLoggedCall(), std::move(output), is_standard)) return;
  request.state = Request::State::kAwaitingPeer;
  awaiting_sends_.emplace(request.transfer_id, &request);
}

void Engine::SendToAll(Lock& lock, const Context& context, std::span<const int> ranks, int tag,
                       const Block& block) {
  ReportLoadedCode();
  std::vector<Rank> destinations;
  for (const int rank : ranks) destinations.push_back(context.group->members()[rank]);
  reissue_->SendToAll(lock, MakeLoggedCall(), destinations,
                      {.envelope = {0, MakeAddress(context.id, Lane::kCollective), context.rank, tag},
                       .may_differ = thread_depends_on_host,
                       .block = block});
}

// The messages that a process sends to itself are not logged.
bool Engine::MayReceiveInput(const Context& context, int source) const {
  return source == MPI_ANY_SOURCE ? context.group->members() != std::vector{process_.rank}
                                  : context.group->members()[source] != process_.rank;
}

bool Engine::AwaitsInput(const Request& request) const {
  return request.state == Request::State::kPosted && MayReceiveInput(*request.context, request.rank);
}

bool Engine::ReplayReceive(Lock& lock, Request& request, bool may_be_cancelled) {
  const auto matches = [&request, may_be_cancelled](const Event& event) {
    return (may_be_cancelled && event.kind == Event::Kind::kCancellation) ||
           MatchesInput(event, Event::Kind::kReceive, MakeAddress(request.context->id, request.lane),
                        request.rank, request.tag);
  };
  return reissue_->ReplayCall(lock, MakeLoggedCall(false, matches), [this, &request](const Event& event) {
    request.context->GetQueue(request.lane).RemoveReceive(request);
    if (event.kind == Event::Kind::kReceive) return DeliverMessage(request, CreateLoggedMessage(event));
    request.state = Request::State::kDone;
    request.status.private_flags = kCancelledFlag;
  });
}

void Engine::WaitLogged(Lock& lock, Request& request) {
  if (AwaitsInput(request) && ReplayReceive(lock, request, false)) return;
  if (!IsComplete(lock, request)) WaitForPending(lock, request);
  RecordInput(Event::Kind::kReceive, std::exchange(request.receipt, 0), request.lane);
}

void Engine::LogCancellation(Lock& lock, Request& request) {
  if (AwaitsInput(request) && ReplayReceive(lock, request, true)) return;
  if (AwaitsInput(request)) reissue_->RecordEvent(MakeLoggedCall(), {.kind = Event::Kind::kCancellation});
  RecordInput(Event::Kind::kReceive, std::exchange(request.receipt, 0), request.lane);
}

std::vector<uint32_t> Engine::ListCompleteRequests(Lock& lock, const IndexedRequests& requests,
                                                   CompletionGoal goal) const {
  std::vector<uint32_t> indices;
  for (const auto& [index, request] : requests) {
    if (IsComplete(lock, *request)) {
      indices.push_back(index);
      if (goal == CompletionGoal::kOne) break;
    } else if (goal == CompletionGoal::kAll) {
      return {};
    }
  }
  return indices;
}

std::vector<uint32_t> Engine::SelectRequests(Lock& lock, const IndexedRequests& requests, CompletionGoal goal,
                                             bool is_blocking) {
  // When a stateless worker's sends complete is not logged, because they may belong to an omitted task.
  IndexedRequests logged_requests, other_requests;
  for (const auto& entry : requests) {
    const bool is_logged = !entry.second->is_send || !process_.job.mpi_reissue.has_stateless_workers;
    (is_logged ? logged_requests : other_requests).insert(entry);
  }
  const bool needs_all = goal == CompletionGoal::kAll;
  std::vector<uint32_t> indices;
  const auto select_others = [&] {
    if (!needs_all) indices = ListCompleteRequests(lock, other_requests, goal);
    return !indices.empty();
  };
  if (select_others()) return indices;

  const LoggedCall call = MakeLoggedCall(!is_blocking, [&](const Event& event) {
    if (!event.selection) return false;
    const size_t count = event.selection->indices.size();
    const std::optional<Selection> selection = MakeSelection(logged_requests, event.selection->indices);
    return selection && selection->checksum == event.selection->checksum &&
           (goal == CompletionGoal::kSome || count == (needs_all ? logged_requests.size() : 1));
  });
  const auto apply = [&](const Event& event) {
    indices = needs_all ? ListIndices(requests) : event.selection->indices;
  };
  if (!logged_requests.empty() && reissue_->ReplayCall(lock, call, apply)) return indices;

  const auto select = [&] {
    if (select_others()) return true;
    indices = ListCompleteRequests(lock, needs_all ? requests : logged_requests, goal);
    if (indices.empty()) reissue_->HandleStall({!is_blocking, !call.thread_key});
    return !indices.empty();
  };
  is_blocking ? WaitUntil(lock, select) : Progress(lock);
  if (!is_blocking && !select() && !logged_requests.empty()) reissue_->RecordFailedPoll(call);
  if (!indices.empty() && !logged_requests.empty()) {
    if (auto selection = MakeSelection(logged_requests, needs_all ? ListIndices(logged_requests) : indices))
      reissue_->RecordEvent(call, {.kind = Event::Kind::kSelection, .selection = std::move(selection)});
  }
  return indices;
}

std::vector<uint32_t> Engine::CompleteLogged(Lock& lock, const IndexedRequests& requests, CompletionGoal goal,
                                             bool is_blocking) {
  // The log needs the end of a collective operation too, because a task that has one cannot be omitted.
  const bool has_one_outcome =
      is_blocking && (goal == CompletionGoal::kAll || requests.size() == 1) &&
      std::ranges::none_of(requests, [](const auto& entry) { return entry.second->context == nullptr; });
  const std::vector<uint32_t> indices =
      has_one_outcome ? ListIndices(requests) : SelectRequests(lock, requests, goal, is_blocking);
  // The receives come first, so that they directly follow the selection.
  for (const bool is_input : {true, false}) {
    for (const uint32_t index : indices) {
      Request& request = *requests.at(index);
      if ((request.receipt != 0 || AwaitsInput(request)) == is_input) Wait(lock, request);
    }
  }
  return indices;
}

MessagePtr Engine::ProbeLogged(Lock& lock, Context& context, int source, int tag, bool is_blocking,
                               bool takes_message) {
  MatchQueue& queue = context.GetQueue(Lane::kPointToPoint);
  const Event::Kind kind = takes_message ? Event::Kind::kReceive : Event::Kind::kProbe;
  const LoggedCall call = MakeLoggedCall(!is_blocking, [&](const Event& event) {
    return MatchesInput(event, kind, MakeAddress(context.id, Lane::kPointToPoint), source, tag);
  });
  const bool is_logged = MayReceiveInput(context, source);
  Message* message = queue.FindMessage(source, tag);
  MessagePtr result;
  const auto apply = [&](const Event& event) { result = CreateLoggedMessage(event); };
  if (message == nullptr && is_logged && reissue_->ReplayCall(lock, call, apply)) return result;

  const auto find_message = [&] {
    message = queue.FindMessage(source, tag);
    if (message == nullptr) ReportStall(context, source, !is_blocking, is_blocking);
    return message != nullptr;
  };
  if (message == nullptr) is_blocking ? WaitUntil(lock, find_message) : Progress(lock);
  if (message == nullptr && !find_message()) {
    if (is_logged) reissue_->RecordFailedPoll(call);
    return nullptr;
  }
  RecordInput(kind, message->receipt, Lane::kPointToPoint);
  if (!takes_message) return messages_.Create(*message, message->block.type);
  message->receipt = 0;
  return queue.TakeMessage(*message);
}

void Engine::CheckNotReissuing() const {
  if (reissue_)
    throw MpiError(kFatalErrorClass, "a job with [mpi_reissue] has no failures to agree on or revoke");
}

}  // namespace metacomm::mpi
