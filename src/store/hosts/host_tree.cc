#include "store/hosts/host_tree.h"

namespace metacomm {

void HostTree::HandleMembership(uint64_t connection, const TreeMembership& membership) {
  RemoveHost(connection);
  if (!membership.address) return;
  indices_[connection] = members_.size();
  members_.push_back({connection, *membership.address});
  SendParent(members_.size() - 1);
}

// The last member has no children, and takes the free position.
void HostTree::RemoveHost(uint64_t connection) {
  const auto entry = indices_.extract(connection);
  if (!entry) return;
  const size_t index = entry.mapped();
  std::swap(members_[index], members_.back());
  members_.pop_back();
  if (index < members_.size()) indices_[members_[index].connection] = index;
  for (const size_t moved_index : {index, 2 * index + 1, 2 * index + 2}) {
    if (moved_index < members_.size()) SendParent(moved_index);
  }
}

void HostTree::SendParent(size_t index) {
  send_(members_[index].connection,
        index == 0 ? TreeParent() : TreeParent{members_[(index - 1) / 2].address});
}

}  // namespace metacomm
