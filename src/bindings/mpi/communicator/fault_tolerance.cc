// The calls of User-Level Failure Mitigation (ULFM).
#include <algorithm>
#include <climits>

#include "bindings/mpi/communicator/groups.h"
#include "mpi/runtime/runtime.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// Calls `function` with the communicator's context, under the engine's lock and after making progress.
template <typename Function>
int AccessContext(MPI_Comm comm, const char* name, const Function& function) {
  return GuardCall(comm, name, [&] {
    Context& context = GetCommunicator(comm)->context();
    Engine::Lock lock = GetEngine().AcquireLock();
    GetEngine().Progress(lock);
    function(context);
  });
}

MPI_Group CreateFailedGroup(const Context& context, size_t count) {
  return CreateGroupHandle(SelectMembers(*context.group, std::span(context.failed_ranks).first(count)));
}

}  // namespace

int PMPIX_Comm_get_failed(MPI_Comm comm, MPI_Group* failedgrp) {
  return AccessContext(comm, __func__, [&](Context& context) {
    Dereference(failedgrp) = CreateFailedGroup(context, context.failed_ranks.size());
  });
}

int PMPIX_Comm_ack_failed(MPI_Comm comm, int num_to_ack, int* num_acked) {
  return AccessContext(comm, __func__, [&](Context& context) {
    CheckNonNegative(MPI_ERR_ARG, "num_to_ack", num_to_ack);
    context.acknowledged_failure_count =
        std::clamp<size_t>(num_to_ack, context.acknowledged_failure_count, context.failed_ranks.size());
    Dereference(num_acked) = static_cast<int>(context.acknowledged_failure_count);
  });
}

int PMPIX_Comm_failure_ack(MPI_Comm comm) {
  int acknowledged_count = 0;
  return PMPIX_Comm_ack_failed(comm, INT_MAX, &acknowledged_count);
}

int PMPIX_Comm_failure_get_acked(MPI_Comm comm, MPI_Group* failedgrp) {
  return AccessContext(comm, __func__, [&](Context& context) {
    Dereference(failedgrp) = CreateFailedGroup(context, context.acknowledged_failure_count);
  });
}

int PMPIX_Comm_revoke(MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] { GetEngine().Revoke(GetIntraCommunicator(comm).context()); });
}

int PMPIX_Comm_is_revoked(MPI_Comm comm, int* flag) {
  return AccessContext(comm, __func__, [&](Context& context) {
    Dereference(flag) = context.is_revocation_reported = context.revoker.has_value();
  });
}

int PMPIX_Comm_agree(MPI_Comm comm, int* flag) {
  return GuardCall(comm, __func__, [&] {
    const AgreementMessage decision =
        GetEngine().Agree(GetIntraCommunicator(comm).context(), static_cast<uint32_t>(Dereference(flag)));
    *flag = static_cast<int>(decision.flag);
    for (const int rank : decision.failed_ranks) {
      if (decision.acknowledged_ranks.contains(rank)) continue;
      throw MpiError(MPIX_ERR_PROC_FAILED,
                     "rank " + std::to_string(rank) + " has died, and not every rank has acknowledged that");
    }
  });
}

int PMPIX_Comm_shrink(MPI_Comm comm, MPI_Comm* newcomm) {
  return GuardCall(comm, __func__, [&] {
    Dereference(newcomm) = MPI_COMM_NULL;
    Communicator& parent = GetIntraCommunicator(comm);
    const AgreementMessage decision = GetEngine().Agree(parent.context(), 0);
    std::vector<Rank> survivors;
    for (int rank = 0; rank < parent.size(); ++rank) {
      if (!decision.failed_ranks.contains(rank)) survivors.push_back(parent.group()->members()[rank]);
    }
    *newcomm = AddCommunicator(parent, parent.GetShrunkId(decision.instance),
                               std::make_shared<Group>(std::move(survivors)));
  });
}
