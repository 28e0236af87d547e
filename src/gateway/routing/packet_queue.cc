#include "gateway/routing/packet_queue.h"

#include <algorithm>

namespace metacomm {

void PacketQueue::Push(Packet packet) {
  Flow& flow = flows_[packet.source];
  const size_t size = GetAccountedSize(packet);
  if (flow.packets.empty()) schedule_.emplace(virtual_time_ + size, insertion_count_++, packet.source);
  flow.size += size;
  size_ += size;
  flow.packets.push_back(std::move(packet));
}

const Packet& PacketQueue::GetFront() const {
  return flows_.at(std::get<Endpoint>(*schedule_.begin())).packets.front();
}

Packet PacketQueue::Pop() {
  const auto [finish_tag, order, source] = schedule_.extract(schedule_.begin()).value();
  const auto entry = flows_.find(source);
  Flow& flow = entry->second;
  Packet packet = std::move(flow.packets.front());
  flow.packets.pop_front();
  flow.size -= GetAccountedSize(packet);
  size_ -= GetAccountedSize(packet);
  virtual_time_ = finish_tag;
  if (flow.packets.empty()) {
    flows_.erase(entry);
  } else {
    schedule_.emplace(finish_tag + GetAccountedSize(flow.packets.front()), insertion_count_++, source);
  }
  return packet;
}

void PacketQueue::TrimLargestSource() {
  const auto largest =
      std::ranges::max_element(flows_, {}, [](const auto& entry) { return entry.second.size; });
  Flow& flow = largest->second;
  for (const size_t kept_count = flow.packets.size() / 2; flow.packets.size() > kept_count;
       flow.packets.pop_back()) {
    flow.size -= GetAccountedSize(flow.packets.back());
    size_ -= GetAccountedSize(flow.packets.back());
  }
  if (!flow.packets.empty()) return;
  std::erase_if(schedule_, [&](const auto& entry) { return std::get<Endpoint>(entry) == largest->first; });
  flows_.erase(largest);
}

size_t PacketQueue::GetSourceSize(Endpoint source) const {
  const auto entry = flows_.find(source);
  return entry == flows_.end() ? 0 : entry->second.size;
}

}  // namespace metacomm
