#pragma once

#include <deque>
#include <set>

#include "wire/packet.h"

namespace metacomm {

// Packets in FIFO order per source. Sources get equal bytes, so a small packet of an idle source goes next
// (self-clocked fair queueing). Sizes include a fixed overhead per packet, so they approximate the memory in
// use.
class PacketQueue {
 public:
  static size_t GetAccountedSize(const Packet& packet) { return packet.payload.size() + 128; }

  void Push(Packet packet);
  // These three need a queue that is not empty.
  const Packet& GetFront() const;
  Packet Pop();
  // Drops the newer half of the packets of the source that has the most bytes.
  void TrimLargestSource();

  size_t GetSourceSize(Endpoint source) const;
  size_t size() const { return size_; }
  bool empty() const { return flows_.empty(); }

 private:
  struct Flow {
    std::deque<Packet> packets;
    size_t size = 0;
  };

  std::map<Endpoint, Flow> flows_;
  // Finish tag, order of insertion, source.
  std::set<std::tuple<uint64_t, uint64_t, Endpoint>> schedule_;
  uint64_t virtual_time_ = 0;
  uint64_t insertion_count_ = 0;
  size_t size_ = 0;
};

}  // namespace metacomm
