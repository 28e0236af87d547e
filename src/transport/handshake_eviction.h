// Which unfinished handshake a full listener drops.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace metacomm {

// Groups handshakes by their remote host, and by whether the peer has named the job. The oldest of the
// largest group is dropped, so a connection flood displaces only its own connections.
class HandshakeEviction {
 public:
  // Call for each handshake, the oldest first. `remote_host` must outlive this object.
  void AddHandshake(uint64_t id, std::string_view remote_host, bool has_named_job) {
    Group& group = groups_.try_emplace({remote_host, has_named_job}, Group{id}).first->second;
    if (++group.size > largest_group_.size) largest_group_ = group;
  }

  uint64_t GetEvictedId() const { return largest_group_.oldest_id; }

 private:
  struct Group {
    uint64_t oldest_id = 0;
    size_t size = 0;
  };

  std::map<std::pair<std::string_view, bool>, Group> groups_;
  Group largest_group_;
};

}  // namespace metacomm
