// A message is sent eagerly while the sender has credit. Otherwise only its envelope is offered, and the
// payload follows the match. So a receiver's memory is bounded although it never stops reading a channel.
#include <algorithm>
#include <climits>

#include "mpi/engine/engine.h"

namespace metacomm::mpi {
namespace {

using State = Request::State;

// The credit that an unmatched message takes in addition to its payload.
constexpr uint64_t kMessageOverhead = 128;
// Such a payload takes little more memory than its offer would, so it is sent even without credit. The send
// still awaits its match or the credit, but the receive needs no round trip.
constexpr uint64_t kMaxUnofferedSize = 512;

// ByteReader::ReadVarint, whose common case the compiler does not inline by itself.
[[gnu::always_inline]] inline uint64_t ReadField(ByteReader& reader, uint64_t maximum = UINT64_MAX) {
  const ByteView bytes = reader.remaining();
  if (bytes.empty() || bytes[0] >= 0x80 || bytes[0] > maximum) return reader.ReadVarint(maximum);
  reader = ByteReader(bytes.subspan(1));
  return bytes[0];
}

// Whether the payload is the same bytes as the values in the buffer. If so, it sets the size in the status.
bool PrepareDirectReceive(Request& request, const TypePtr& type, size_t payload_size) {
  const Datatype* datatype = request.datatype;
  if (datatype == nullptr || !datatype->is_identity() || !type ||
      type->id() != datatype->message_type()->id() ||
      payload_size > request.count * datatype->packed_size()) {
    return false;
  }
  SetStatusSize(request.status, datatype->portable_size() == datatype->packed_size()
                                    ? payload_size
                                    : GetPortableMessageSize(*type, payload_size));
  return true;
}

void ConvertIntoBuffer(Request& request, const Block& block) {
  try {
    SetStatusSize(request.status, request.datatype->Unpack(block, request.buffer, request.count));
  } catch (const std::exception&) {
    const MpiError error = TranslateException();
    request.Fail({error.error_class(), "message from rank " + std::to_string(request.status.MPI_SOURCE) +
                                           " with tag " + std::to_string(request.status.MPI_TAG) + ": " +
                                           error.what()});
  }
}

}  // namespace

bool Engine::TrySend(Lock& /*lock*/, const Context& context, Lane lane, int rank, int tag,
                     const TypePtr& type, ByteView payload) {
  if (MayHaveError(context) || reissue_ || rank == MPI_PROC_NULL) return false;
  const Rank destination = context.group->members()[rank];
  Peer& peer = GetPeer(destination);
  const uint64_t end_offset = peer.sent_size + payload.size() + kMessageOverhead;
  if (end_offset > peer.send_limit || destination == process_.rank) return false;
  const MessageHeader header(MessageKind::kEager, MakeAddress(context.id, lane), context.rank, tag,
                             AnnounceType(destination, peer, type), 0);
  if (!messenger_.TrySendCopy(destination, header, payload)) return false;
  peer.sent_size = end_offset;
  return true;
}

void Engine::StartSend(Lock& lock, Request& request, SendMode mode) {
  request.is_send = true;
  Context& context = *request.context;
  if (MayHaveError(context)) {
    // An MPI library without a progress thread cannot see a revocation that arrives while the program
    // computes, and programs rely on that: the send of the result succeeds, and the next call fails. The
    // message is discarded, as if the two had crossed.
    if (context.revoker && mode != SendMode::kSynchronous && request.lane == Lane::kPointToPoint &&
        !std::exchange(context.is_revocation_reported, true)) {
      return;
    }
    if (const auto error = FindError(context, request.lane, request.rank)) return request.Fail(*error);
  }
  if (request.rank == MPI_PROC_NULL) return;

  const Rank destination = GetProcess(request);
  if (reissue_ && destination != process_.rank) return SendLogged(lock, request, mode);
  Peer& peer = GetPeer(destination);
  const uint32_t type_index = AnnounceType(destination, peer, request.GetMessageType());
  const uint64_t address = MakeAddress(context.id, request.lane);
  const uint64_t size = request.GetPayload().size();
  const uint64_t end_offset = peer.sent_size + size + kMessageOverhead;
  const bool lacks_credit = end_offset > peer.send_limit && mode != SendMode::kBuffered;
  request.is_offered = lacks_credit && size > kMaxUnofferedSize;
  if (lacks_credit || mode == SendMode::kSynchronous) {
    request.transfer_id = next_transfer_id_++;
    request.state = State::kAwaitingPeer;
    awaiting_sends_.emplace(request.transfer_id, &request);
  }
  if (request.is_offered) {
    SendControl(destination, MessageHeader(MessageKind::kOffer, address, context.rank, request.tag,
                                           type_index, request.transfer_id, size));
  } else {
    peer.sent_size = end_offset;
    request.is_excess = lacks_credit && mode == SendMode::kStandard;
    if (request.is_excess) {
      if (!peer.excess_sends) peer.excess_sends = std::make_unique<std::deque<ExcessSend>>();
      peer.excess_sends->push_back({end_offset, request.transfer_id});
    }
    Transmit(request, MessageHeader(request.is_excess ? MessageKind::kExcessEager : MessageKind::kEager,
                                    address, context.rank, request.tag, type_index, request.transfer_id));
    if (mode == SendMode::kBuffered) request.is_transmitting = false;
  }
  if (destination == process_.rank) DeliverOwnMessages();
}

void Engine::SendControl(Rank destination, ByteView header) {
  if (destination == process_.rank) {
    own_messages_.emplace_back(Bytes(header.begin(), header.end()), ByteView());
  } else {
    messenger_.Send(destination, header, {});
  }
}

void Engine::DeliverOwnMessages() {
  for (; !own_messages_.empty(); own_messages_.pop_front()) {
    const auto& [header, payload] = own_messages_.front();
    std::copy_n(payload.data(), payload.size(), BeginMessage(process_.rank, header, payload.size()));
    EndMessage(process_.rank);
    messenger_.NotifyWaiters();
  }
}

uint32_t Engine::AnnounceType(Rank destination, Peer& peer, const TypePtr& type) {
  const TypeReference reference = peer.sent_types.Encode(type);
  if (!reference.description.empty()) {
    SendControl(destination,
                MessageHeader(MessageKind::kType, reference.index).Concatenate(reference.description));
  }
  return reference.index;
}

void Engine::Transmit(Request& request, ByteView header) {
  if (GetProcess(request) == process_.rank) {
    own_messages_.emplace_back(Bytes(header.begin(), header.end()), request.GetPayload());
    return;
  }
  request.sequence = request.datatype != nullptr || request.block.is_borrowed
                         ? messenger_.Send(GetProcess(request), header, request.GetPayload())
                         : messenger_.SendShared(GetProcess(request), header, request.block.bytes);
  request.is_transmitting = true;
}

void Engine::HandleSendAnswer(Rank sender, MessageKind kind, uint64_t transfer_id) {
  const auto entry = awaiting_sends_.find(transfer_id);
  // A failure or revocation may have ended the send.
  if (entry == awaiting_sends_.end() || GetProcess(*entry->second) != sender) return;
  Request& request = *entry->second;
  awaiting_sends_.erase(entry);
  request.state = State::kDone;
  if (kind == MessageKind::kCancelled) {
    request.status.private_flags = kCancelledFlag;
  } else if (request.is_offered) {
    Transmit(request, MessageHeader(MessageKind::kPayload, transfer_id));
  }
}

void Engine::StartReceive(Lock& /*lock*/, Request& request) {
  MatchQueue& queue = request.context->GetQueue(request.lane);
  if (Message* message = queue.FindMessage(request.rank, request.tag)) {
    DeliverMessage(request, queue.TakeMessage(*message));
    return DeliverOwnMessages();
  }
  request.status.MPI_SOURCE = request.rank;
  if (MayHaveError(*request.context)) {
    if (const auto error = FindError(*request.context, request.lane, request.rank))
      return request.Fail(*error);
  }
  if (request.rank == MPI_PROC_NULL) return;
  request.state = State::kPosted;
  queue.AddReceive(request);
}

void Engine::StartMatchedReceive(Lock& /*lock*/, Request& request, MessagePtr message) {
  DeliverMessage(request, std::move(message));
  DeliverOwnMessages();
}

std::optional<MpiError> Engine::FindProbeError(Lock& /*lock*/, Context& context, int source) const {
  if (source == MPI_ANY_SOURCE && context.has_unacknowledged_failure()) source = context.failed_ranks.back();
  return FindError(context, Lane::kPointToPoint, source);
}

void Engine::Cancel(Lock& lock, Request& request) {
  if (is_logging_) LogCancellation(lock, request);
  if (request.state == State::kPosted) {
    request.context->GetQueue(request.lane).RemoveReceive(request);
    request.state = State::kDone;
    request.status.private_flags = kCancelledFlag;
    messenger_.NotifyWaiters();
  } else if (request.state == State::kAwaitingPeer && request.is_send) {
    // A logged message cannot be taken back, nor one whose match may go unanswered.
    if (request.is_excess || (reissue_ && GetProcess(request) != process_.rank)) {
      return HandleSendAnswer(GetProcess(request), MessageKind::kAccept, request.transfer_id);
    }
    SendControl(GetProcess(request),
                MessageHeader(MessageKind::kCancel, request.context->id, request.transfer_id));
    DeliverOwnMessages();
  }
}

void Engine::CompleteOperation(Request& request, const std::optional<MpiError>& error) {
  const Lock lock = AcquireLock();
  --pending_operation_count_;
  request.state = State::kDone;
  if (error) request.Fail(*error);
  messenger_.NotifyWaiters();
}

void Engine::WaitForPending(Lock& lock, Request& request) {
  struct {
    Lock& lock;
    Request& request;
  } state{lock, request};
  // With two captures, std::function does not allocate.
  WaitUntil(lock, [this, &state] {
    if (reissue_ && state.request.state == State::kPosted)
      ReportStall(*state.request.context, state.request.rank, false, true);
    return IsComplete(state.lock, state.request) || IsInterrupted(state.lock, state.request);
  });
  if (!IsInterrupted(lock, request)) return;
  request.context->GetQueue(request.lane).RemoveReceive(request);
  request.Fail(*FindError(*request.context, request.lane, request.context->failed_ranks.back()));
}

uint8_t* Engine::BeginMessage(Rank sender, ByteView header, size_t payload_size) {
  try {
    if (reissue_ && sender != process_.rank) return reissue_->BeginMessage(sender, header, payload_size);
    ByteReader reader(header);
    const auto kind = static_cast<MessageKind>(reader.ReadFixed<uint8_t>());
    if (kind == MessageKind::kEager || kind == MessageKind::kExcessEager)
      return BeginEnvelope(sender, kind, reader, payload_size);
    if (kind == MessageKind::kPayload) {
      Peer& peer = GetPeer(sender);
      const auto awaited = peer.awaited_payloads.extract(reader.ReadVarint());
      return awaited
                 ? BeginPayload(peer, awaited.mapped().request, awaited.mapped().type, {.size = payload_size})
                 : BeginPayload(peer, nullptr, nullptr, {.size = payload_size});
    }
    if (payload_size != 0) throw Error(ErrorCode::kProtocol, "a control message has a payload");
    HandleControl(sender, kind, reader);
  } catch (const std::exception& error) {
    HandleAbort(1, "rank " + std::to_string(process_.rank) + " cannot receive a message of " +
                       std::to_string(payload_size) + " bytes from rank " + std::to_string(sender) + ": " +
                       error.what());
  }
  return nullptr;
}

uint8_t* Engine::BeginEnvelope(Rank sender, MessageKind kind, ByteReader& reader, size_t payload_size) {
  Peer& peer = GetPeer(sender);
  const uint64_t address = ReadField(reader);
  MessageEnvelope envelope{.sender = sender};
  envelope.source = static_cast<int>(ReadField(reader, world_size_ - 1));
  envelope.tag = static_cast<int>(ReadField(reader, INT_MAX));
  const TypePtr& type = peer.received_types.GetType(ReadField(reader));
  envelope.transfer_id = ReadField(reader);
  envelope.is_offered = kind == MessageKind::kOffer;
  envelope.size = envelope.is_offered ? ReadField(reader) : payload_size;
  if (type && type->size() == 0 && envelope.size != 0) {
    throw Error(ErrorCode::kProtocol, "the message has a payload, but its type is empty");
  }
  if (envelope.is_offered) {
    MatchMessage(address, messages_.Create(envelope, type));
    return nullptr;
  }

  peer.received_size += envelope.size + kMessageOverhead;
  if (kind == MessageKind::kExcessEager) envelope.excess_end = peer.received_size;
  MatchQueue& queue = GetContext(GetContextId(address)).GetQueue(GetLane(address));
  Request* const request = queue.TakeReceive(envelope.source, envelope.tag);
  if (request != nullptr) {
    AcceptMessage(*request, envelope);
  } else {
    peer.unmatched_address = address;
  }
  return BeginPayload(peer, request, type, envelope);
}

uint8_t* Engine::BeginPayload(Peer& peer, Request* request, const TypePtr& type,
                              const MessageEnvelope& envelope) {
  peer.arriving_request = request;
  if (request != nullptr) {
    request->state = State::kReceiving;
    if (PrepareDirectReceive(*request, type, envelope.size)) return static_cast<uint8_t*>(request->buffer);
  }
  peer.arriving_message = messages_.Create(envelope, type);
  return peer.arriving_message->AllocatePayload(envelope.size);
}

void Engine::EndMessage(Rank sender) {
  if (reissue_ && sender != process_.rank) return reissue_->EndMessage(sender);
  Peer& peer = GetPeer(sender);
  Request* const request = std::exchange(peer.arriving_request, nullptr);
  if (!peer.arriving_message) {
    if (request != nullptr) request->state = State::kDone;
    return;
  }
  MessagePtr message = std::move(peer.arriving_message);
  if (request != nullptr) {
    CompleteReceive(*request, std::move(message));
  } else if (const auto address = std::exchange(peer.unmatched_address, std::nullopt)) {
    MatchMessage(*address, std::move(message));
  }
}

void Engine::MatchMessage(uint64_t address, MessagePtr message) {
  Context& context = GetContext(GetContextId(address));
  if (context.revoker) return ReturnCredit(*message);
  MatchQueue& queue = context.GetQueue(GetLane(address));
  if (Request* request = queue.TakeReceive(message->source, message->tag)) {
    return DeliverMessage(*request, std::move(message));
  }
  queue.AddMessage(std::move(message));
}

void Engine::AcceptMessage(Request& request, const MessageEnvelope& envelope) {
  request.status.MPI_SOURCE = envelope.source;
  request.status.MPI_TAG = envelope.tag;
  if (reissue_ && envelope.sender != process_.rank) {
    if (envelope.transfer_id != 0) reissue_->SendAcceptance(envelope.sender, envelope.transfer_id);
    request.receipt = envelope.receipt;
    return reissue_->HandleMatch(envelope.sender, envelope.size);
  }
  if (envelope.transfer_id != 0 &&
      (envelope.excess_end == 0 || envelope.excess_end > GetPeer(envelope.sender).receive_limit)) {
    SendControl(envelope.sender, MessageHeader(MessageKind::kAccept, envelope.transfer_id));
  }
  ReturnCredit(envelope);
}

void Engine::DeliverMessage(Request& request, MessagePtr message) {
  AcceptMessage(request, *message);
  if (!message->is_offered) return CompleteReceive(request, std::move(message));
  if (const auto error = FindError(*request.context, request.lane, message->source))
    return request.Fail(*error);
  request.state = State::kAwaitingPeer;
  GetPeer(message->sender).awaited_payloads[message->transfer_id] = {&request, message->block.type};
}

void Engine::CompleteReceive(Request& request, MessagePtr message) {
  request.state = State::kDone;
  const Block& block = message->block;
  if (request.datatype == nullptr) {
    request.block = MakeOwned(block);
  } else if (PrepareDirectReceive(request, block.type, block.bytes.size())) {
    std::copy_n(block.bytes.data(), block.bytes.size(), static_cast<uint8_t*>(request.buffer));
  } else {
    ConvertIntoBuffer(request, block);
  }
  messages_.Recycle(std::move(message));
}

void Engine::ReturnCredit(const MessageEnvelope& envelope) {
  if (envelope.is_offered) return;
  Peer& peer = GetPeer(envelope.sender);
  peer.consumed_size += envelope.size + kMessageOverhead;
  if (peer.consumed_size < eager_window_ / 4) return;
  peer.receive_limit += peer.consumed_size;
  SendControl(envelope.sender, MessageHeader(MessageKind::kCredit, std::exchange(peer.consumed_size, 0)));
}

void Engine::HandleCredit(Rank sender, uint64_t size) {
  Peer& peer = GetPeer(sender);
  peer.send_limit += size;
  if (!peer.excess_sends) return;
  for (auto& sends = *peer.excess_sends; !sends.empty() && sends.front().end_offset <= peer.send_limit;
       sends.pop_front())
    HandleSendAnswer(sender, MessageKind::kAccept, sends.front().transfer_id);
}

void Engine::HandleControl(Rank sender, MessageKind kind, ByteReader& reader) {
  Peer& peer = GetPeer(sender);
  switch (kind) {
    case MessageKind::kOffer:
      BeginEnvelope(sender, kind, reader, 0);
      return;
    case MessageKind::kAccept:
    case MessageKind::kCancelled:
      return HandleSendAnswer(sender, kind, reader.ReadVarint());
    case MessageKind::kCancel: {
      MatchQueue& queue = GetContext(reader.ReadVarint()).GetQueue(Lane::kPointToPoint);
      const uint64_t transfer_id = reader.ReadVarint();
      Message* message = queue.FindTransfer(sender, transfer_id);
      if (message == nullptr) return;
      ReturnCredit(*queue.TakeMessage(*message));
      return SendControl(sender, MessageHeader(MessageKind::kCancelled, transfer_id));
    }
    case MessageKind::kCredit:
      return HandleCredit(sender, reader.ReadVarint(kMaxPackedSize));
    case MessageKind::kType: {
      const auto index = static_cast<uint32_t>(reader.ReadVarint(kMaxTypeIndex));
      peer.received_types.Decode({index, {nullptr, reader.remaining()}});
      return;
    }
    case MessageKind::kRevoke:
      return HandleRevocation(GetContext(reader.ReadVarint()), sender);
    case MessageKind::kAgreement: {
      Context& context = GetContext(reader.ReadVarint());
      const auto source = static_cast<int>(reader.ReadVarint(world_size_ - 1));
      return context.agreement.HandleMessage(
          source, Deserialize<AgreementMessage>(SharedBytes::Copy(reader.remaining())));
    }
    case MessageKind::kAbortVote:
      abort_voters_.insert(sender);
      return;
    default:
      throw Error(ErrorCode::kProtocol, "unknown message kind " + std::to_string(static_cast<int>(kind)));
  }
}

}  // namespace metacomm::mpi
