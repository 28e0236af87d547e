#include <algorithm>

#include "base/checksum.h"
#include "bindings/mpi/attributes.h"
#include "bindings/mpi/groups.h"
#include "bindings/mpi/text.h"
#include "mpi/collective/collective_call.h"
#include "mpi/collective/collectives.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// Needs no communication. Throws if a member of `parent` has died, or if it is revoked.
MPI_Comm CreateChild(Communicator& parent, const GroupPtr& group) {
  const ContextId id = parent.TakeChildId();
  const CollectiveCall failure_check(parent);
  if (group->FindRank(GetProcess().rank) == MPI_UNDEFINED) return MPI_COMM_NULL;
  return AddCommunicator(parent, id, group);
}

MPI_Comm SplitCommunicator(Communicator& parent, int64_t color, int key) {
  using Entry = std::array<int64_t, 2>;
  const Entry own_entry = {color, key};
  std::vector<Entry> entries(parent.size());
  BufferParts parts;
  for (Entry& entry : entries) parts.emplace_back(entry.data(), 2, MPI_INT64_T);
  RunAllgather(parent, Buffer(own_entry.data(), 2, MPI_INT64_T), parts);
  std::vector<int> ranks;
  for (int rank = 0; rank < parent.size() && color != MPI_UNDEFINED; ++rank) {
    if (entries[rank][0] == color) ranks.push_back(rank);
  }
  std::ranges::stable_sort(ranks, {}, [&](int rank) { return entries[rank][1]; });
  return CreateChild(parent, std::make_shared<Group>(SelectMembers(*parent.group(), ranks)));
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

int PMPI_Comm_compare(MPI_Comm comm1, MPI_Comm comm2, int* result) {
  return GuardCall(comm1, __func__, [&] {
    Dereference(result) =
        CompareGroups(*GetLocalCommunicator(comm1)->group(), *GetLocalCommunicator(comm2)->group());
    if (*result == MPI_IDENT && comm1 != comm2) *result = MPI_CONGRUENT;
  });
}

int PMPI_Comm_test_inter(MPI_Comm comm, int* flag) {
  return GuardCall(comm, __func__, [&] {
    GetLocalCommunicator(comm);
    Dereference(flag) = 0;
  });
}

int PMPI_Comm_dup(MPI_Comm comm, MPI_Comm* newcomm) {
  return GuardCall(comm, __func__, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    Communicator& parent = *GetCommunicator(comm);
    const MPI_Comm child = CreateChild(parent, parent.group());
    try {
      CopyAttributes(parent, *GetCommunicator(child));
    } catch (const MpiError&) {
      DeleteAttributes(*GetCommunicator(child));
      RemoveCommunicator(child);
      throw;
    }
    *newcomm = child;
  });
}

int PMPI_Comm_create(MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm) {
  return GuardCall(comm, __func__, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    Communicator& parent = *GetCommunicator(comm);
    if (!FilterMembers(*GetGroupTable().Get(group), *parent.group(), false).empty()) {
      throw MpiError(MPI_ERR_GROUP, "the group has a process that is not in the communicator");
    }
    *newcomm = CreateChild(parent, GetGroupTable().Get(group));
  });
}

int PMPI_Comm_split(MPI_Comm comm, int color, int key, MPI_Comm* newcomm) {
  return GuardCall(comm, __func__, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    if (color != MPI_UNDEFINED) CheckNonNegative(MPI_ERR_ARG, "color", color);
    *newcomm = SplitCommunicator(*GetCommunicator(comm), color, key);
  });
}

int PMPI_Comm_split_type(MPI_Comm comm, int split_type, int key, MPI_Info /*info*/, MPI_Comm* newcomm) {
  return GuardCall(comm, __func__, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    *newcomm = SplitCommunicator(*GetCommunicator(comm), GetSplitColor(GetProcess(), split_type), key);
  });
}

int PMPI_Comm_free(MPI_Comm* comm) {
  return GuardCall(comm != nullptr ? *comm : MPI_COMM_WORLD, __func__, [&] {
    if (Dereference(comm) == MPI_COMM_WORLD || *comm == MPI_COMM_SELF) {
      throw MpiError(MPI_ERR_COMM, "a predefined communicator cannot be freed");
    }
    DeleteAttributes(*GetCommunicator(*comm));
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
