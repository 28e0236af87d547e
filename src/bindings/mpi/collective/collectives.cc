// The collective calls that move values without combining them.
#include "bindings/mpi/collective/collective_arguments.h"
#include "mpi/collective/inter_collectives.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// An argument that holds this rank's own part.
struct OwnPart {
  const void* address;
  MPI_Datatype datatype;
  int count;

  Buffer Check() const { return {address, count, datatype}; }
  // Returns nothing for MPI_IN_PLACE.
  std::optional<Buffer> Check(bool may_be_in_place) const {
    return may_be_in_place && address == MPI_IN_PLACE ? std::nullopt : std::optional(Check());
  }
};

Transfers AssignToRanks(const BufferParts& parts) {
  Transfers transfers;
  for (const Buffer& part : parts) transfers.emplace_back(transfers.size(), part);
  return transfers;
}

// The transfers of a gather or scatter on an inter-communicator: the root's, and those of the other group.
std::pair<Transfers, Transfers> GetRootedTransfers(const Communicator& communicator, int root,
                                                   const PartitionedBuffer& parts, const OwnPart& own_part) {
  if (root == MPI_ROOT) return {AssignToRanks(parts.Split(communicator.peer_count())), {}};
  return {{}, root == MPI_PROC_NULL ? Transfers() : Transfers{{root, own_part.Check()}}};
}

int Barrier(const CollectiveInvocation& invocation) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    start([&communicator] { (communicator.is_inter() ? RunInterBarrier : RunBarrier)(communicator); });
  });
}

int Broadcast(const CollectiveInvocation& invocation, const OwnPart& values, int root) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    CheckRoot(communicator, root);
    if (root == MPI_PROC_NULL) return start([] {});
    start([&communicator, root, buffer = values.Check()] {
      (communicator.is_inter() ? RunInterBroadcast : RunBroadcast)(communicator, root, buffer);
    });
  });
}

int Gather(const CollectiveInvocation& invocation, const OwnPart& input, const PartitionedBuffer& output,
           int root) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    const bool is_root = CheckRoot(communicator, root);
    if (communicator.is_inter()) {
      return start([&communicator, transfers = GetRootedTransfers(communicator, root, output, input),
                    parts = output.Split(is_root ? communicator.peer_count() : 0)] {
        RunWithOutputBackup(communicator, parts,
                            [&] { RunExchange(communicator, transfers.second, transfers.first); });
      });
    }
    start([&communicator, root, own_part = input.Check(is_root),
           parts = output.Split(is_root ? communicator.size() : 0)] {
      RunWithOutputBackup(communicator, parts, [&] { RunGather(communicator, root, own_part, parts); });
    });
  });
}

int Scatter(const CollectiveInvocation& invocation, const PartitionedBuffer& input, const OwnPart& output,
            int root) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    const bool is_root = CheckRoot(communicator, root);
    if (communicator.is_inter()) {
      return start([&communicator, transfers = GetRootedTransfers(communicator, root, input, output)] {
        RunExchange(communicator, transfers.first, transfers.second);
      });
    }
    start([&communicator, root, is_uniform = input.is_uniform,
           parts = input.Split(is_root ? communicator.size() : 0), own_part = output.Check(is_root)] {
      RunScatter(communicator, root, is_uniform, parts, own_part);
    });
  });
}

int Allgather(const CollectiveInvocation& invocation, const OwnPart& input, const PartitionedBuffer& output) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    start([&communicator, own_part = input.Check(!communicator.is_inter()),
           parts = output.Split(communicator.peer_count())] {
      RunWithOutputBackup(communicator, parts, [&] {
        if (!communicator.is_inter()) return RunAllgather(communicator, own_part, parts);
        RunExchange(communicator, AssignToRanks(BufferParts(parts.size(), *own_part)), AssignToRanks(parts));
      });
    });
  });
}

int Alltoall(const CollectiveInvocation& invocation, const PartitionedBuffer& input,
             const PartitionedBuffer& output) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    const bool is_in_place = input.address == MPI_IN_PLACE && !communicator.is_inter();
    start([&communicator, inputs = input.Split(is_in_place ? 0 : communicator.peer_count()),
           outputs = output.Split(communicator.peer_count())] {
      RunWithOutputBackup(communicator, outputs, [&] {
        if (!communicator.is_inter()) return RunAlltoall(communicator, inputs, outputs);
        RunExchange(communicator, AssignToRanks(inputs), AssignToRanks(outputs));
      });
    });
  });
}

}  // namespace

int PMPI_Barrier(MPI_Comm comm) { return Barrier({__func__, comm}); }

int PMPI_Ibarrier(MPI_Comm comm, MPI_Request* request) { return Barrier({__func__, comm, request}); }

int PMPI_Bcast(void* buffer, int count, MPI_Datatype datatype, int root, MPI_Comm comm) {
  return Broadcast({__func__, comm}, {buffer, datatype, count}, root);
}

int PMPI_Ibcast(void* buffer, int count, MPI_Datatype datatype, int root, MPI_Comm comm,
                MPI_Request* request) {
  return Broadcast({__func__, comm, request}, {buffer, datatype, count}, root);
}

int PMPI_Gather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Gather({__func__, comm}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount}, root);
}

int PMPI_Igather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                 MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Request* request) {
  return Gather({__func__, comm, request}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount},
                root);
}

int PMPI_Gatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                 const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Gather({__func__, comm}, {sendbuf, sendtype, sendcount},
                {recvbuf, recvtype, 0, false, recvcounts, displs}, root);
}

int PMPI_Igatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                  const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root, MPI_Comm comm,
                  MPI_Request* request) {
  return Gather({__func__, comm, request}, {sendbuf, sendtype, sendcount},
                {recvbuf, recvtype, 0, false, recvcounts, displs}, root);
}

int PMPI_Scatter(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                 MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Scatter({__func__, comm}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount}, root);
}

int PMPI_Iscatter(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                  MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Request* request) {
  return Scatter({__func__, comm, request}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount},
                 root);
}

int PMPI_Scatterv(const void* sendbuf, const int sendcounts[], const int displs[], MPI_Datatype sendtype,
                  void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Scatter({__func__, comm}, {sendbuf, sendtype, 0, false, sendcounts, displs},
                 {recvbuf, recvtype, recvcount}, root);
}

int PMPI_Iscatterv(const void* sendbuf, const int sendcounts[], const int displs[], MPI_Datatype sendtype,
                   void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm,
                   MPI_Request* request) {
  return Scatter({__func__, comm, request}, {sendbuf, sendtype, 0, false, sendcounts, displs},
                 {recvbuf, recvtype, recvcount}, root);
}

int PMPI_Allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                   MPI_Datatype recvtype, MPI_Comm comm) {
  return Allgather({__func__, comm}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount});
}

int PMPI_Iallgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                    MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return Allgather({__func__, comm, request}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount});
}

int PMPI_Allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                    const int recvcounts[], const int displs[], MPI_Datatype recvtype, MPI_Comm comm) {
  return Allgather({__func__, comm}, {sendbuf, sendtype, sendcount},
                   {recvbuf, recvtype, 0, false, recvcounts, displs});
}

int PMPI_Iallgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                     const int recvcounts[], const int displs[], MPI_Datatype recvtype, MPI_Comm comm,
                     MPI_Request* request) {
  return Allgather({__func__, comm, request}, {sendbuf, sendtype, sendcount},
                   {recvbuf, recvtype, 0, false, recvcounts, displs});
}

int PMPI_Alltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                  MPI_Datatype recvtype, MPI_Comm comm) {
  return Alltoall({__func__, comm}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount});
}

int PMPI_Ialltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                   MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return Alltoall({__func__, comm, request}, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount});
}

int PMPI_Alltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[], MPI_Datatype sendtype,
                   void* recvbuf, const int recvcounts[], const int rdispls[], MPI_Datatype recvtype,
                   MPI_Comm comm) {
  return Alltoall({__func__, comm}, {sendbuf, sendtype, 0, false, sendcounts, sdispls},
                  {recvbuf, recvtype, 0, false, recvcounts, rdispls});
}

int PMPI_Ialltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[], MPI_Datatype sendtype,
                    void* recvbuf, const int recvcounts[], const int rdispls[], MPI_Datatype recvtype,
                    MPI_Comm comm, MPI_Request* request) {
  return Alltoall({__func__, comm, request}, {sendbuf, sendtype, 0, false, sendcounts, sdispls},
                  {recvbuf, recvtype, 0, false, recvcounts, rdispls});
}

int PMPI_Alltoallw(const void* sendbuf, const int sendcounts[], const int sdispls[],
                   const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[], const int rdispls[],
                   const MPI_Datatype recvtypes[], MPI_Comm comm) {
  return Alltoall({__func__, comm}, {sendbuf, MPI_DATATYPE_NULL, 0, false, sendcounts, sdispls, sendtypes},
                  {recvbuf, MPI_DATATYPE_NULL, 0, false, recvcounts, rdispls, recvtypes});
}

int PMPI_Ialltoallw(const void* sendbuf, const int sendcounts[], const int sdispls[],
                    const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
                    const int rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm,
                    MPI_Request* request) {
  return Alltoall({__func__, comm, request},
                  {sendbuf, MPI_DATATYPE_NULL, 0, false, sendcounts, sdispls, sendtypes},
                  {recvbuf, MPI_DATATYPE_NULL, 0, false, recvcounts, rdispls, recvtypes});
}
