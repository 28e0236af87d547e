// Gives the calls of a restarted worker the outcomes that its earlier processes had. No I/O.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "mpi/reissue/event.h"

namespace metacomm::mpi {

// One call of the program, or one part of it.
struct LoggedCall {
  // If set, it replaces `stream`, and names a thread other than the main one, under
  // MPI_THREAD_MULTIPLE; that continues a stream whose next event it matches.
  std::optional<uint64_t> thread_key;
  StreamId stream = 0;
  bool is_poll = false;
  std::function<bool(const Event&)> matches;
};

class Replay {
 public:
  enum class Outcome : uint8_t {
    kUnknown,     // Ask again after more events have been added or taken.
    kEvent,       // Call TakeEvent.
    kFailedPoll,  // Call CountFailedPoll.
    kLive,        // The replay has ended.
  };

  void AddEvent(Event event);
  void EndEvents() { has_all_events_ = true; }
  // Throws a fatal MpiError if the call is no poll, and the log has another.
  Outcome FindOutcome(const LoggedCall& call);
  Event TakeEvent(const LoggedCall& call);
  void CountFailedPoll(const LoggedCall& call);
  // Sets the stream and the count of failed polls of a new event.
  void LabelEvent(const LoggedCall& call, Event& event);

  bool has_ended() const { return has_all_events_ && streams_.empty(); }
  // Whether it is known if the event that was taken last has ended the replay.
  bool is_end_known() const { return has_all_events_ || !streams_.empty(); }
  // Whether only non-blocking collective operations can end the replay.
  bool AwaitsOnlyOperations() const;
  // Of the events that have not been taken.
  uint64_t buffered_size() const { return buffered_size_; }

 private:
  std::optional<StreamId> FindStream(const LoggedCall& call);
  StreamId GetStream(const LoggedCall& call);

  std::map<StreamId, std::deque<Event>> streams_;  // None is empty.
  std::map<StreamId, uint64_t> failed_poll_counts_;
  std::map<uint64_t, StreamId> thread_streams_;  // By thread key.
  std::set<StreamId> claimed_streams_ = {0};
  StreamId last_thread_stream_ = 0;
  uint64_t buffered_size_ = 0;
  bool has_all_events_ = false;
};

// Throws the fatal error "this worker was restarted, and `reason`".
[[noreturn]] void ThrowReplayError(const std::string& reason);

}  // namespace metacomm::mpi
