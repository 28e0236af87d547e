#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "mpi.h"
#include "wire/job_description.h"

namespace metacomm::mpi {

// An ordered set of processes. Immutable. A `Rank` is a rank in the job; an int is a rank in a group.
class Group {
 public:
  explicit Group(std::vector<Rank> members) : members_(std::move(members)) {
    for (int rank = 0; rank < size(); ++rank) {
      if (members_[rank] != static_cast<Rank>(rank)) moved_ranks_.emplace(members_[rank], rank);
    }
  }

  int size() const { return static_cast<int>(members_.size()); }
  const std::vector<Rank>& members() const { return members_; }

  // MPI_UNDEFINED if `process` is not a member.
  int FindRank(Rank process) const {
    if (process < members_.size() && members_[process] == process) return static_cast<int>(process);
    const auto entry = moved_ranks_.find(process);
    return entry == moved_ranks_.end() ? MPI_UNDEFINED : entry->second;
  }

 private:
  std::vector<Rank> members_;
  // The members whose rank differs from their rank in the job; none for MPI_COMM_WORLD.
  std::unordered_map<Rank, int> moved_ranks_;
};
using GroupPtr = std::shared_ptr<const Group>;

}  // namespace metacomm::mpi
