#pragma once

#include "mpi/common/group.h"

namespace metacomm::mpi {

// MPI_GROUP_EMPTY if there are no members.
MPI_Group CreateGroupHandle(std::vector<Rank> members);
// MPI_IDENT, MPI_SIMILAR or MPI_UNEQUAL.
int CompareGroups(const Group& left, const Group& right);
// The processes with the given ranks. Throws MPI_ERR_RANK for an invalid or repeated rank.
std::vector<Rank> SelectMembers(const Group& group, std::span<const int> ranks);
// The members of `group` that `other` contains, or those that it does not.
std::vector<Rank> FilterMembers(const Group& group, const Group& other, bool is_contained);

}  // namespace metacomm::mpi
