#include "gateway/link/link_session.h"

#include "gateway/link/tcp_tuning.h"

namespace metacomm {
namespace {

// A stream has failed if the priority stream receives for this many keepalive intervals longer than it does.
constexpr int kMissedKeepaliveCount = 3;
constexpr Duration kLossExpiry = 30s;

}  // namespace

void LinkSession::AddStream(size_t index, std::unique_ptr<TlsStream> stream, TimePoint now) {
  streams_.resize(std::max(streams_.size(), index + 1));
  streams_[index] = {std::move(stream), now, now};
}

void LinkSession::SetHandlers(const TlsStream::Handlers& handlers) {
  for (const Stream& entry : streams_) {
    if (entry.stream) entry.stream->SetHandlers(handlers);
  }
}

TlsStream* LinkSession::FindStream(Lane lane, bool needs_room) const {
  if (!IsOpen()) return nullptr;
  const auto select_stream = [&](size_t index) {
    return HasStream(index) && (!needs_room || streams_[index].stream->HasRoom())
               ? streams_[index].stream.get()
               : nullptr;
  };
  if (lane == Lane::kDuplicate) return loss_time_ ? select_stream(kDuplicateStreamIndex) : nullptr;
  // Until a data stream has joined, the priority stream carries both lanes.
  if (lane == Lane::kPriority || !HasStream(1)) return select_stream(kPriorityStreamIndex);
  for (size_t index = 1; index < streams_.size(); ++index) {
    if (index != kDuplicateStreamIndex && HasStream(index) && streams_[index].stream->HasRoom())
      return streams_[index].stream.get();
  }
  return select_stream(1);
}

size_t LinkSession::GetUnsentSize() {
  size_t size = 0;
  for (const Stream& entry : streams_) size += entry.stream ? entry.stream->GetUnsentSize() : 0;
  return size;
}

void LinkSession::DetectLoss(TimePoint now) {
  uint64_t count = 0;
  for (size_t index = 0; index < std::min(streams_.size(), kStreamCountWithBbr); ++index) {
    if (HasStream(index)) count += GetRetransmissionCount(streams_[index].stream->socket());
  }
  if (std::exchange(retransmission_count_, count) != count) loss_time_ = now;
  if (loss_time_ && now - *loss_time_ > kLossExpiry) loss_time_.reset();
}

// Probes cover only the priority stream, and a relay or firewall may drop any one connection without notice.
// The priority stream is the reference, so that neither a cut nor a pause of either gateway counts as such a
// failure.
bool LinkSession::CheckStreams(Duration keepalive_interval, TimePoint now) {
  if (HasStream(kDuplicateStreamIndex)) DetectLoss(now);
  if (std::exchange(has_sent_data_, false)) data_sent_at_ = now;
  if (std::exchange(has_received_data_, false)) data_received_at_ = now;
  for (size_t index = 0; index < streams_.size(); ++index) {
    auto& [stream, sent_at, received_at] = streams_[index];
    if (!stream) continue;
    const bool is_additional = index >= kStreamCountWithBbr;
    if (stream->TakeHasReceived() || (is_additional && now - data_received_at_ > keepalive_interval))
      received_at = now;
    if (index == kPriorityStreamIndex) continue;
    if (streams_[kPriorityStreamIndex].received_at - received_at >
        kMissedKeepaliveCount * keepalive_interval + 1s) {
      return false;
    }
    const bool is_monitored = !is_additional || now - data_sent_at_ <= 2 * keepalive_interval;
    if (is_monitored && now - sent_at >= keepalive_interval && stream->HasRoom()) {
      stream->Send(LinkFrameType::kKeepalive, {});
      stream->Flush();
    }
    if (stream->TakeHasSent()) sent_at = now;
  }
  return true;
}

}  // namespace metacomm
