#include "mpi/reissue/replay.h"

#include <fmt/format.h>

#include "mpi/common/error.h"
#include "mpi/reissue/send_windows.h"

namespace metacomm::mpi {
namespace {

std::string DescribeEvent(const Event& event) {
  const Envelope& envelope = event.envelope;
  if (event.role == MessageRole::kFinalize) return "called MPI_Finalize";
  if (event.selection) return "completed a request in a test or wait call";
  if (event.kind == Event::Kind::kCancellation) return "cancelled a receive";
  if (envelope.is_collective()) return "took part in a collective operation";
  const char* const verb = event.kind == Event::Kind::kOutput  ? "sent to"
                           : event.kind == Event::Kind::kProbe ? "probed from"
                                                               : "received from";
  return fmt::format("{} rank {} a message with tag {}", verb, envelope.peer, envelope.tag);
}

}  // namespace

void ThrowReplayError(const std::string& reason) {
  throw MpiError(kFatalErrorClass, "this worker was restarted, and " + reason);
}

void Replay::AddEvent(Event event) {
  buffered_size_ += GetBufferedSize(event.block.bytes.size());
  if (!IsOperationStream(event.stream)) last_thread_stream_ = std::max(last_thread_stream_, event.stream);
  streams_[event.stream].push_back(std::move(event));
}

std::optional<StreamId> Replay::FindStream(const LoggedCall& call) {
  if (!call.thread_key) return call.stream;
  const auto own = thread_streams_.find(*call.thread_key);
  if (own != thread_streams_.end() && (streams_.contains(own->second) || !has_all_events_))
    return own->second;
  for (const auto& [stream, events] : streams_) {
    if (!IsOperationStream(stream) && call.matches(events.front()) && claimed_streams_.insert(stream).second)
      return thread_streams_[*call.thread_key] = stream;
  }
  return std::nullopt;
}

StreamId Replay::GetStream(const LoggedCall& call) {
  if (!call.thread_key) return call.stream;
  const auto [entry, is_new] = thread_streams_.try_emplace(*call.thread_key, last_thread_stream_ + 2);
  if (is_new) last_thread_stream_ += 2;
  return entry->second;
}

Replay::Outcome Replay::FindOutcome(const LoggedCall& call) {
  if (has_ended()) return Outcome::kLive;
  const std::optional<StreamId> stream = FindStream(call);
  const auto entry = stream ? streams_.find(*stream) : streams_.end();
  if (entry == streams_.end())
    return call.is_poll && has_all_events_ ? Outcome::kFailedPoll : Outcome::kUnknown;
  const Event& event = entry->second.front();
  if (call.is_poll && failed_poll_counts_[*stream] < event.failed_poll_count) return Outcome::kFailedPoll;
  if (call.matches(event)) return Outcome::kEvent;
  // A program may poll for a certain time.
  if (call.is_poll) return Outcome::kFailedPoll;
  ThrowReplayError("makes another call than its earlier process, which " + DescribeEvent(event));
}

Event Replay::TakeEvent(const LoggedCall& call) {
  const auto entry = streams_.find(GetStream(call));
  Event event = std::move(entry->second.front());
  entry->second.pop_front();
  if (entry->second.empty()) streams_.erase(entry);
  failed_poll_counts_.erase(event.stream);
  buffered_size_ -= GetBufferedSize(event.block.bytes.size());
  return event;
}

void Replay::CountFailedPoll(const LoggedCall& call) {
  // A thread gets a stream of its own only after the replay.
  if (!call.thread_key || has_ended() || thread_streams_.contains(*call.thread_key))
    ++failed_poll_counts_[GetStream(call)];
}

void Replay::LabelEvent(const LoggedCall& call, Event& event) {
  event.stream = GetStream(call);
  if (const auto entry = failed_poll_counts_.extract(event.stream)) event.failed_poll_count = entry.mapped();
}

bool Replay::AwaitsOnlyOperations() const {
  return has_all_events_ && !streams_.empty() &&
         std::ranges::all_of(streams_, [](const auto& entry) { return IsOperationStream(entry.first); });
}

}  // namespace metacomm::mpi
