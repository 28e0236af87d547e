#include "bindings/mpi/communicator/groups.h"

#include "bindings/mpi/arguments.h"

namespace metacomm::mpi {

MPI_Group CreateGroupHandle(std::vector<Rank> members) {
  return members.empty() ? MPI_GROUP_EMPTY
                         : GetGroupTable().Insert(std::make_shared<Group>(std::move(members)));
}

int CompareGroups(const Group& left, const Group& right) {
  if (left.members() == right.members()) return MPI_IDENT;
  return left.size() == right.size() && FilterMembers(left, right, false).empty() ? MPI_SIMILAR : MPI_UNEQUAL;
}

std::vector<Rank> SelectMembers(const Group& group, std::span<const int> ranks) {
  std::vector<bool> is_selected(group.size());
  std::vector<Rank> members;
  for (const int rank : ranks) {
    if (rank < 0 || rank >= group.size()) ThrowInvalidValue(MPI_ERR_RANK, "rank", rank);
    if (is_selected[rank]) ThrowInvalidValue(MPI_ERR_RANK, "repeated rank", rank);
    is_selected[rank] = true;
    members.push_back(group.members()[rank]);
  }
  return members;
}

std::vector<Rank> FilterMembers(const Group& group, const Group& other, bool is_contained) {
  std::vector<Rank> members = group.members();
  std::erase_if(members,
                [&](Rank process) { return (other.FindRank(process) != MPI_UNDEFINED) != is_contained; });
  return members;
}

namespace {

const Group& GetGroup(MPI_Group group) { return *GetGroupTable().Get(group); }

std::vector<int> ExpandRanges(const Group& group, int count, const int (*ranges)[3]) {
  if (count > 0) Dereference(ranges);
  std::vector<int> ranks;
  for (int index = 0; index < count; ++index) {
    const auto [first, last, stride] = ranges[index];
    if (stride == 0) ThrowInvalidValue(MPI_ERR_ARG, "stride", stride);
    for (int64_t rank = first; stride > 0 ? rank <= last : rank >= last; rank += stride) {
      if (rank < 0 || rank >= group.size()) ThrowInvalidValue(MPI_ERR_RANK, "rank", rank);
      ranks.push_back(static_cast<int>(rank));
    }
  }
  return ranks;
}

std::vector<Rank> ExcludeMembers(const Group& group, std::span<const int> ranks) {
  return FilterMembers(group, Group(SelectMembers(group, ranks)), false);
}

template <typename Selector>
int CreateGroup(const char* function, MPI_Group* newgroup, const Selector& select_members) {
  return GuardCall(function, [&] { Dereference(newgroup) = CreateGroupHandle(select_members()); });
}

}  // namespace
}  // namespace metacomm::mpi

using namespace metacomm;
using namespace metacomm::mpi;

int PMPI_Group_size(MPI_Group group, int* size) {
  return GuardCall(__func__, [&] { Dereference(size) = GetGroup(group).size(); });
}

int PMPI_Group_rank(MPI_Group group, int* rank) {
  return GuardCall(__func__, [&] { Dereference(rank) = GetGroup(group).FindRank(GetProcess().rank); });
}

int PMPI_Group_translate_ranks(MPI_Group group1, int n, const int ranks1[], MPI_Group group2, int ranks2[]) {
  return GuardCall(__func__, [&] {
    const Group& source = GetGroup(group1);
    const Group& destination = GetGroup(group2);
    CheckArray(ranks2, n, MPI_ERR_ARG);
    for (const int rank : CheckArray(ranks1, n, MPI_ERR_ARG)) {
      if (rank != MPI_PROC_NULL && (rank < 0 || rank >= source.size()))
        ThrowInvalidValue(MPI_ERR_RANK, "rank", rank);
      *ranks2++ = rank == MPI_PROC_NULL ? rank : destination.FindRank(source.members()[rank]);
    }
  });
}

int PMPI_Group_compare(MPI_Group group1, MPI_Group group2, int* result) {
  return GuardCall(__func__,
                   [&] { Dereference(result) = CompareGroups(GetGroup(group1), GetGroup(group2)); });
}

int PMPI_Group_union(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup, [&] {
    std::vector<Rank> members = FilterMembers(GetGroup(group2), GetGroup(group1), false);
    members.insert(members.begin(), GetGroup(group1).members().begin(), GetGroup(group1).members().end());
    return members;
  });
}

int PMPI_Group_intersection(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup,
                     [&] { return FilterMembers(GetGroup(group1), GetGroup(group2), true); });
}

int PMPI_Group_difference(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup,
                     [&] { return FilterMembers(GetGroup(group1), GetGroup(group2), false); });
}

int PMPI_Group_incl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup,
                     [&] { return SelectMembers(GetGroup(group), CheckArray(ranks, n, MPI_ERR_ARG)); });
}

int PMPI_Group_excl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup,
                     [&] { return ExcludeMembers(GetGroup(group), CheckArray(ranks, n, MPI_ERR_ARG)); });
}

int PMPI_Group_range_incl(MPI_Group group, int n, int ranges[][3], MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup, [&] {
    return SelectMembers(GetGroup(group), ExpandRanges(GetGroup(group), n, ranges));
  });
}

int PMPI_Group_range_excl(MPI_Group group, int n, int ranges[][3], MPI_Group* newgroup) {
  return CreateGroup(__func__, newgroup, [&] {
    return ExcludeMembers(GetGroup(group), ExpandRanges(GetGroup(group), n, ranges));
  });
}

int PMPI_Group_free(MPI_Group* group) {
  return GuardCall(__func__, [&] {
    if (Dereference(group) != MPI_GROUP_EMPTY) GetGroupTable().Remove(*group);
    *group = MPI_GROUP_NULL;
  });
}
