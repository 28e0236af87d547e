#pragma once

#include "gateway/link/link_layer.h"
#include "gateway/link/tls_stream.h"

namespace metacomm {

// The streams to one neighbor, indexed as in LinkJoin. They may be added in any order
// (journal/link-streams.md).
class LinkSession {
 public:
  static constexpr size_t kPriorityStreamIndex = 0;
  // Takes what loss keeps stream 1, which has a loss-based congestion control, from sending.
  static constexpr size_t kBbrStreamIndex = 2;
  static constexpr size_t kDuplicateStreamIndex = 3;
  static constexpr size_t kStreamCountInsideSite = 2;
  static constexpr size_t kStreamCountWithBbr = 4;
  // The additional data streams replace BBR. They have keepalives only while the session carries data.
  static constexpr size_t kStreamCountWithoutBbr = 18;

  bool HasStream(size_t index) const { return index < streams_.size() && streams_[index].stream != nullptr; }
  bool IsOpen() const { return HasStream(kPriorityStreamIndex); }
  bool IsEmpty() const { return streams_.empty(); }
  void AddStream(size_t index, std::unique_ptr<TlsStream> stream, TimePoint now);
  // Replaces the handlers of every stream.
  void SetHandlers(const TlsStream::Handlers& handlers);

  // Returns null if the session is not open or, with `needs_room`, if no stream of `lane` has room.
  TlsStream* FindStream(Lane lane, bool needs_room) const;
  size_t GetUnsentSize();
  void RecordSentData() { has_sent_data_ = true; }
  void RecordReceivedData() { has_received_data_ = true; }

  // Sends keepalives and looks for packet loss. Returns false if a stream has fallen silent. Call it several
  // times per `keepalive_interval` while the session is open.
  bool CheckStreams(Duration keepalive_interval, TimePoint now);

 private:
  struct Stream {
    std::unique_ptr<TlsStream> stream;
    TimePoint sent_at, received_at;
  };

  void DetectLoss(TimePoint now);

  std::vector<Stream> streams_;
  bool has_sent_data_ = false, has_received_data_ = false;  // Since the last CheckStreams.
  TimePoint data_sent_at_, data_received_at_;
  uint64_t retransmission_count_ = 0;
  std::optional<TimePoint> loss_time_;  // Of the latest retransmission, while the link counts as lossy.
};

}  // namespace metacomm
