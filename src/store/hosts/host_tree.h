#pragma once

#include <functional>

#include "store/hosts/shared_file_messages.h"

namespace metacomm {

// A gateway's binary tree of the hosts that are fetching shared files. The gateway serves only the root, and
// a change moves at most three hosts. No I/O.
class HostTree {
 public:
  using SendFunction = std::function<void(uint64_t connection, const TreeParent& parent)>;

  explicit HostTree(SendFunction send) : send_(std::move(send)) {}

  void HandleMembership(uint64_t connection, const TreeMembership& membership);
  // Has no effect if the host is no member.
  void RemoveHost(uint64_t connection);

 private:
  struct Member {
    uint64_t connection = 0;
    NeighborAddress address;
  };

  void SendParent(size_t index);

  SendFunction send_;
  std::vector<Member> members_;         // The children of index i are 2 i + 1 and 2 i + 2.
  std::map<uint64_t, size_t> indices_;  // By connection.
};

}  // namespace metacomm
