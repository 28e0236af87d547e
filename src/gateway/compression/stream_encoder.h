#pragma once

#include "gateway/compression/compression_control.h"
#include "gateway/compression/message_parts.h"
#include "gateway/compression/ordered_tasks.h"
#include "gateway/compression/stream_format.h"
#include "transport/timer.h"

namespace metacomm {

// The history of each lane after the first.
constexpr size_t kExtraLaneHistorySize = size_t{16} << 20;

// Turns the bulk messages for one gateway of another site into records, on as many threads as the link needs.
// It retains each message until the StreamDecoder has confirmed it.
class StreamEncoder {
 public:
  struct Link {
    std::function<void(ByteView header, SharedBytes body)> send_record;
    std::function<bool()> has_room;  // Call EncodeWaitingMessages when this may have become true.
  };

  // `history_size` is that of the first lane.
  StreamEncoder(EventScheduler& scheduler, size_t history_size, Link link);

  // Small results with consecutive batch ids share one record, which is encoded at the end of the round.
  void Send(const Message& message);
  void EncodeWaitingMessages();
  // Whether another message would be encoded at once.
  bool CanEncode() const { return waiting_parts_.empty() && HasRoom(); }
  bool IsBusy() const { return !tasks_.empty() || !waiting_parts_.empty() || group_size_ > 0; }

  // After a failure it restarts the stream, and sends the unconfirmed messages again without the codec.
  // Throws kProtocol.
  void HandleFeedback(const StreamFeedback& feedback);

  // Call it about every 10 ms, with the state of the link and the lanes that this gateway can afford.
  void AdjustEffort(size_t link_queue_size, double link_capacity, size_t max_lane_count, TimePoint now);
  // The size of the results that were compressed since the previous call, before and after.
  std::pair<uint64_t, uint64_t> TakeResultSizes() { return std::exchange(result_sizes_, {}); }

 private:
  struct WaitingPart {
    RecordKind kind = RecordKind::kPlainPart;
    Bytes header;  // It follows the record's first byte.
    MessagePart part;
    std::vector<SharedBytes> batches;  // Of kResults, instead of `part`.

    size_t GetSize() const;
  };
  struct Lane {
    BatchEncoder results;
    FileEncoder files;
    bool has_failed = false;

    Bytes EncodePart(const WaitingPart& waiting, const StreamTypes& types, CompressionLevel level);
  };

  bool HasRoom() const;
  void AddResults(const Results& results);
  void CloseGroup();
  void Encode(WaitingPart waiting);
  size_t SelectLane() const;
  void SendRecord(RecordKind kind, size_t lane_index, Bytes header, SharedBytes body);

  const size_t history_size_;
  const Link link_;
  StreamTypes types_;
  std::deque<WaitingPart> waiting_parts_;
  WaitingPart group_;  // Results that follow waiting_parts_.
  size_t group_size_ = 0;
  uint64_t next_batch_id_ = 0;
  Timer group_timer_;
  std::deque<EncodedMessage> unconfirmed_messages_;
  uint64_t confirmed_count_ = 0;
  size_t granted_lane_count_ = 1;
  std::vector<std::shared_ptr<Lane>> lanes_;
  CompressionControl control_;
  std::atomic<CompressionLevel> level_;
  uint64_t input_size_ = 0, output_size_ = 0;
  std::pair<uint64_t, uint64_t> result_sizes_;
  OrderedTasks tasks_;  // Last, because its threads read the other members.
};

}  // namespace metacomm
