#pragma once

#include "gateway/compression/ordered_tasks.h"
#include "gateway/compression/stream_format.h"
#include "transport/timer.h"

namespace metacomm {

// Turns the records of a StreamEncoder back into messages, with its lanes in parallel. After a record that
// does not decode, it reports the failure once and ignores all records until the encoder restarts the stream.
class StreamDecoder {
 public:
  struct Callbacks {
    std::function<void(Message)> deliver;
    std::function<void(StreamFeedback)> send_feedback;  // It sets max_lane_count.
  };

  StreamDecoder(EventScheduler& scheduler, Callbacks callbacks)
      : callbacks_(std::move(callbacks)), feedback_timer_(scheduler), tasks_(scheduler) {}

  void HandleRecord(const SharedBytes& record);
  // Delivers a message that is not part of the stream after those that have arrived so far.
  void DeliverInOrder(Message message);

 private:
  struct Lane {
    BatchDecoder results;
    FileDecoder files;
    bool has_failed = false;
  };

  void StartRecord(const SharedBytes& record);
  // `decode` runs on the lane's thread, and `consume` in order. Both may throw.
  template <typename Decode, typename Consume>
  void DecodeOnLane(size_t lane_index, Decode decode, Consume consume);
  // Returns a completion that calls `step` unless the stream has failed, and fails the stream if it throws.
  OrderedTasks::Completion GuardStep(std::function<void()> step);
  void StartMessage(ByteView header, size_t tail_size);
  void AppendPart(ByteView part);
  void DeliverMessage(Message message, size_t size);
  void SendFeedback();

  const Callbacks callbacks_;
  StreamTypes types_;
  std::vector<std::shared_ptr<Lane>> lanes_;
  SharedBytes partial_message_;
  std::span<uint8_t> missing_bytes_;  // The end of partial_message_.
  StreamFeedback feedback_;
  bool is_awaiting_restart_ = false;
  uint64_t failure_count_ = 0;
  size_t unconfirmed_size_ = 0;
  Timer feedback_timer_;
  OrderedTasks tasks_;
};

}  // namespace metacomm
