#include "bindings/mpi/communicator/communicators.h"

#include <algorithm>

#include "base/checksum.h"
#include "bindings/mpi/arguments.h"
#include "bindings/mpi/communicator/groups.h"
#include "bindings/mpi/requests.h"
#include "mpi/collective/collective_call.h"
#include "mpi/collective/inter_collectives.h"

using namespace metacomm;
using namespace metacomm::mpi;

MPI_Comm mpi::CreateChild(Communicator& parent, const GroupPtr& group, const GroupPtr& remote_group) {
  const ContextId id = parent.TakeChildId();
  const CollectiveCall failure_check(parent);
  if (group->FindRank(GetProcess().rank) == MPI_UNDEFINED || (remote_group && remote_group->size() == 0)) {
    return MPI_COMM_NULL;
  }
  return AddCommunicator(parent, id, group, remote_group);
}

namespace {

// `entries` has the color and key of each member.
GroupPtr SelectColor(const Group& group, const std::vector<int64_t>& entries, int64_t color) {
  std::vector<int> ranks;
  for (size_t rank = 0; rank < entries.size() / 2 && color != MPI_UNDEFINED; ++rank) {
    if (entries[2 * rank] == color) ranks.push_back(static_cast<int>(rank));
  }
  std::ranges::stable_sort(ranks, {}, [&](size_t rank) { return entries[2 * rank + 1]; });
  return std::make_shared<Group>(SelectMembers(group, ranks));
}

MPI_Comm SplitCommunicator(Communicator& parent, int64_t color, int key) {
  parent.operations().RunAll();
  const int64_t own_entry[] = {color, key};
  std::vector<int64_t> entries(2 * parent.group()->members().size());
  BufferParts parts;
  for (size_t index = 0; index < entries.size(); index += 2)
    parts.emplace_back(&entries[index], 2, MPI_INT64_T);
  RunAllgather(parent.is_inter() ? parent.local() : parent, Buffer(own_entry, 2, MPI_INT64_T), parts);
  // A restarted worker keeps the color of its first process, which may have run on another host.
  color = entries[2 * static_cast<size_t>(parent.rank())];
  const GroupPtr group = SelectColor(*parent.group(), entries, color);
  if (!parent.is_inter()) return CreateChild(parent, group);
  const std::vector<int64_t> remote_entries = SwapBetweenLeaders(parent.local(), 0, &parent, 0, 0, entries);
  return CreateChild(parent, group, SelectColor(*parent.remote_group(), remote_entries, color));
}

MPI_Comm DuplicateCommunicator(MPI_Comm comm) {
  Communicator& parent = *GetCommunicator(comm);
  const MPI_Comm handle = CreateChild(parent, parent.group(), parent.remote_group());
  Communicator& child = *GetCommunicator(handle);
  child.topology = parent.topology;
  try {
    parent.attributes.CopyTo(comm, child.attributes, handle);
  } catch (const MpiError&) {
    RemoveCommunicator(handle);
    throw;
  }
  return handle;
}

const GroupPtr& GetSubgroup(const Communicator& parent, MPI_Group handle) {
  const GroupPtr& group = GetGroupTable().Get(handle);
  if (FilterMembers(*group, *parent.group(), false).empty()) return group;
  throw MpiError(MPI_ERR_GROUP, "the group has a process that is not in the communicator");
}

const GroupPtr& GetRemoteGroup(MPI_Comm comm) {
  const GroupPtr& group = GetLocalCommunicator(comm)->remote_group();
  if (!group) throw MpiError(MPI_ERR_COMM, "the call needs an inter-communicator");
  return group;
}

int64_t GetSplitColor(const ProcessContext& process, int split_type) {
  if (split_type == MPI_UNDEFINED) return MPI_UNDEFINED;
  if (split_type == MPIX_COMM_TYPE_SITE) return process.site;
  if (split_type != MPI_COMM_TYPE_SHARED) ThrowInvalidValue(MPI_ERR_ARG, "split_type", split_type);
  return static_cast<int64_t>(ComputeChecksum(AsBytes(std::to_string(process.site) + " " + process.host)) >>
                              1);
}

}  // namespace

int PMPI_Comm_rank(MPI_Comm comm, int* rank) {
  return GuardCall(comm, __func__, [&] { Dereference(rank) = GetLocalCommunicator(comm)->rank(); });
}

int PMPI_Comm_size(MPI_Comm comm, int* size) {
  return GuardCall(comm, __func__, [&] { Dereference(size) = GetLocalCommunicator(comm)->size(); });
}

int PMPI_Comm_group(MPI_Comm comm, MPI_Group* group) {
  return GuardCall(comm, __func__,
                   [&] { Dereference(group) = GetGroupTable().Insert(GetLocalCommunicator(comm)->group()); });
}

int PMPI_Comm_remote_size(MPI_Comm comm, int* size) {
  return GuardCall(comm, __func__, [&] { Dereference(size) = GetRemoteGroup(comm)->size(); });
}

int PMPI_Comm_remote_group(MPI_Comm comm, MPI_Group* group) {
  return GuardCall(comm, __func__,
                   [&] { Dereference(group) = GetGroupTable().Insert(GetRemoteGroup(comm)); });
}

int PMPI_Comm_compare(MPI_Comm comm1, MPI_Comm comm2, int* result) {
  return GuardCall(comm1, __func__, [&] {
    const Communicator& left = *GetLocalCommunicator(comm1);
    const Communicator& right = *GetLocalCommunicator(comm2);
    Dereference(result) =
        left.is_inter() == right.is_inter() ? CompareGroups(*left.group(), *right.group()) : MPI_UNEQUAL;
    if (*result != MPI_UNEQUAL && left.is_inter()) {
      *result = std::max(*result, CompareGroups(*left.remote_group(), *right.remote_group()));
    }
    if (*result == MPI_IDENT && comm1 != comm2) *result = MPI_CONGRUENT;
  });
}

int PMPI_Comm_test_inter(MPI_Comm comm, int* flag) {
  return GuardCall(comm, __func__, [&] { Dereference(flag) = GetLocalCommunicator(comm)->is_inter(); });
}

int PMPI_Comm_get_parent(MPI_Comm* parent) {
  return GuardCall(__func__, [&] { Dereference(parent) = MPI_COMM_NULL; });
}

int PMPI_Comm_dup(MPI_Comm comm, MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] { return DuplicateCommunicator(comm); });
}

int PMPI_Comm_dup_with_info(MPI_Comm comm, MPI_Info /*info*/, MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] { return DuplicateCommunicator(comm); });
}

int PMPI_Comm_idup(MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request) {
  return CreateCommunicator(__func__, comm, newcomm, [&] {
    Dereference(request) = GetRequestTable().Insert(
        std::make_shared<PendingCall>(PendingCall{.communicator = GetCommunicator(comm), .is_active = true}));
    return DuplicateCommunicator(comm);
  });
}

int PMPI_Comm_create(MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] {
    Communicator& parent = *GetCommunicator(comm);
    const GroupPtr& members = GetSubgroup(parent, group);
    if (!parent.is_inter()) return CreateChild(parent, members);
    const int rank = members->FindRank(GetProcess().rank);
    return SplitCommunicator(parent, rank == MPI_UNDEFINED ? MPI_UNDEFINED : 0, rank);
  });
}

int PMPI_Comm_create_group(MPI_Comm comm, MPI_Group group, int tag, MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] {
    Communicator& parent = GetIntraCommunicator(comm);
    CheckNonNegative(MPI_ERR_TAG, "tag", tag);
    const GroupPtr& members = GetSubgroup(parent, group);
    if (members->FindRank(GetProcess().rank) == MPI_UNDEFINED) return MPI_COMM_NULL;
    return AddCommunicator(parent, parent.TakeGroupChildId(*members, tag), members);
  });
}

int PMPI_Comm_split(MPI_Comm comm, int color, int key, MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] {
    if (color != MPI_UNDEFINED) CheckNonNegative(MPI_ERR_ARG, "color", color);
    return SplitCommunicator(*GetCommunicator(comm), color, key);
  });
}

int PMPI_Comm_split_type(MPI_Comm comm, int split_type, int key, MPI_Info /*info*/, MPI_Comm* newcomm) {
  Engine::SetThreadHostDependence(true);
  const int error_code = CreateCommunicator(__func__, comm, newcomm, [&] {
    return SplitCommunicator(*GetCommunicator(comm), GetSplitColor(GetProcess(), split_type), key);
  });
  Engine::SetThreadHostDependence(false);
  return error_code;
}

int PMPI_Intercomm_create(MPI_Comm local_comm, int local_leader, MPI_Comm peer_comm, int remote_leader,
                          int tag, MPI_Comm* newintercomm) {
  return CreateCommunicator(__func__, local_comm, newintercomm, [&] {
    Communicator& local = GetIntraCommunicator(local_comm);
    if (local_leader < 0 || local_leader >= local.size())
      ThrowInvalidValue(MPI_ERR_RANK, "local_leader", local_leader);
    Communicator* const bridge = local.rank() == local_leader ? GetCommunicator(peer_comm).get() : nullptr;
    if (bridge != nullptr) CheckDestination(*bridge, remote_leader, tag);
    local.operations().RunAll();
    // The members, then an id that only this call on this group has.
    std::vector<int64_t> values(local.group()->members().begin(), local.group()->members().end());
    const ContextId id = HashContextId({local.TakeChildId(), local.group()->members()[0]});
    values.push_back(static_cast<int64_t>(id));
    values = SwapBetweenLeaders(local, local_leader, bridge, remote_leader, tag, values);
    const auto remote_id = static_cast<ContextId>(values.back());
    const auto remote_group = std::make_shared<Group>(std::vector<Rank>(values.begin(), values.end() - 1));
    if (!FilterMembers(*remote_group, *local.group(), true).empty()) {
      throw MpiError(MPI_ERR_GROUP, "the two groups have a common process");
    }
    return AddCommunicator(local, HashContextId({std::min(id, remote_id), std::max(id, remote_id)}),
                           local.group(), remote_group);
  });
}

int PMPI_Intercomm_merge(MPI_Comm intercomm, int high, MPI_Comm* newintracomm) {
  return CreateCommunicator(__func__, intercomm, newintracomm, [&] {
    Communicator& parent = *GetCommunicator(intercomm);
    std::vector<Rank> members = parent.group()->members();
    const std::vector<Rank>& remote_members = GetRemoteGroup(intercomm)->members();
    parent.operations().RunAll();
    const int64_t position = high != 0 ? 1 : 0;
    const int64_t remote_position = SwapBetweenLeaders(parent.local(), 0, &parent, 0, 0, {position}).at(0);
    const bool is_first = std::pair(position, members[0]) < std::pair(remote_position, remote_members[0]);
    members.insert(is_first ? members.end() : members.begin(), remote_members.begin(), remote_members.end());
    return CreateChild(parent, std::make_shared<Group>(std::move(members)));
  });
}

int PMPI_Comm_disconnect(MPI_Comm* comm) {
  const int error_code = comm == nullptr ? MPI_SUCCESS : PMPI_Barrier(*comm);
  return error_code != MPI_SUCCESS ? error_code : PMPI_Comm_free(comm);
}

int PMPI_Comm_free(MPI_Comm* comm) {
  return GuardCall(comm != nullptr ? *comm : MPI_COMM_WORLD, __func__, [&] {
    if (Dereference(comm) == MPI_COMM_WORLD || *comm == MPI_COMM_SELF) {
      throw MpiError(MPI_ERR_COMM, "a predefined communicator cannot be freed");
    }
    GetCommunicator(*comm)->attributes.DeleteAll(*comm);
    RemoveCommunicator(std::exchange(*comm, MPI_COMM_NULL));
  });
}

int PMPI_Comm_set_name(MPI_Comm comm, const char* comm_name) {
  return GuardCall(comm, __func__, [&] {
    GetLocalCommunicator(comm)->AccessProperties(
        [&](auto& properties) { properties.name = &Dereference(comm_name); });
  });
}

int PMPI_Comm_get_name(MPI_Comm comm, char* comm_name, int* resultlen) {
  return GuardCall(comm, __func__, [&] {
    GetLocalCommunicator(comm)->AccessProperties(
        [&](auto& properties) { ReportText(properties.name, MPI_MAX_OBJECT_NAME, comm_name, resultlen); });
  });
}
