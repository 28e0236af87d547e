#include "mpi/collective/collectives.h"

#include <climits>
#include <numeric>

#include "mpi/runtime/runtime.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// An argument that holds one part for each rank.
struct PartitionedBuffer {
  const void* address;
  MPI_Datatype datatype;
  int count = 0;  // Of each part, if they are uniform.
  bool is_uniform = true;
  const int* counts = nullptr;
  const int* displacements = nullptr;  // In extents or, with `datatypes`, in bytes.
  const MPI_Datatype* datatypes = nullptr;

  BufferParts Split(int size) const {
    BufferParts parts;
    parts.reserve(size);
    for (int rank = 0; rank < size; ++rank) {
      const DatatypePtr& type = GetTransferableDatatype(datatypes != nullptr ? datatypes[rank] : datatype);
      const int part_count = is_uniform ? count : (&Dereference(counts))[rank];
      const int64_t displacement = is_uniform ? int64_t{rank} * count : (&Dereference(displacements))[rank];
      const int64_t offset = displacement * (datatypes != nullptr ? 1 : type->memory_type()->extent());
      parts.push_back(Buffer(address, part_count, type).Displace(offset));
    }
    return parts;
  }
};

// Returns whether this rank is the root.
bool CheckRoot(const Communicator& communicator, int root) {
  if (root < 0 || root >= communicator.size()) ThrowInvalidValue(MPI_ERR_ROOT, "root", root);
  return root == communicator.rank();
}

std::optional<Buffer> MakeOptionalBuffer(const void* address, int count, MPI_Datatype datatype,
                                         bool may_be_in_place) {
  if (may_be_in_place && address == MPI_IN_PLACE) return std::nullopt;
  return Buffer(address, count, datatype);
}

int Gather(const char* function, const void* sendbuf, int sendcount, MPI_Datatype sendtype,
           const PartitionedBuffer& output, int root, MPI_Comm comm) {
  return GuardCall(comm, function, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    const bool is_root = CheckRoot(communicator, root);
    RunGather(communicator, root, MakeOptionalBuffer(sendbuf, sendcount, sendtype, is_root),
              output.Split(is_root ? communicator.size() : 0));
  });
}

int Scatter(const char* function, const PartitionedBuffer& input, void* recvbuf, int recvcount,
            MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return GuardCall(comm, function, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    const bool is_root = CheckRoot(communicator, root);
    RunScatter(communicator, root, input.is_uniform, input.Split(is_root ? communicator.size() : 0),
               MakeOptionalBuffer(recvbuf, recvcount, recvtype, is_root));
  });
}

int Allgather(const char* function, const void* sendbuf, int sendcount, MPI_Datatype sendtype,
              const PartitionedBuffer& output, MPI_Comm comm) {
  return GuardCall(comm, function, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    RunAllgather(communicator, MakeOptionalBuffer(sendbuf, sendcount, sendtype, true),
                 output.Split(communicator.size()));
  });
}

int Alltoall(const char* function, const PartitionedBuffer& input, const PartitionedBuffer& output,
             MPI_Comm comm) {
  return GuardCall(comm, function, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    RunAlltoall(communicator, input.Split(input.address == MPI_IN_PLACE ? 0 : communicator.size()),
                output.Split(communicator.size()));
  });
}

Block PackOperand(const void* sendbuf, const void* recvbuf, int count, MPI_Datatype datatype) {
  const bool is_in_place = sendbuf == MPI_IN_PLACE || sendbuf == recvbuf;
  return PackContribution({is_in_place ? recvbuf : sendbuf, count, datatype}, is_in_place);
}

void ReduceScatter(Communicator& communicator, const void* sendbuf, void* recvbuf,
                   const std::vector<int>& counts, MPI_Datatype datatype, MPI_Op op) {
  for (const int count : counts) CheckNonNegative(MPI_ERR_COUNT, "count", count);
  const int64_t total_count = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  if (total_count > INT_MAX) ThrowInvalidValue(MPI_ERR_COUNT, "total count", total_count);
  RunReduceScatter(communicator, Reducer(op, datatype, static_cast<int>(total_count)),
                   PackOperand(sendbuf, recvbuf, static_cast<int>(total_count), datatype), counts,
                   {recvbuf, counts[communicator.rank()], datatype});
}

}  // namespace

int PMPI_Barrier(MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] { RunBarrier(*GetCommunicator(comm)); });
}

int PMPI_Bcast(void* buffer, int count, MPI_Datatype datatype, int root, MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    CheckRoot(communicator, root);
    RunBroadcast(communicator, root, {buffer, count, datatype});
  });
}

int PMPI_Gather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Gather(__func__, sendbuf, sendcount, sendtype, {recvbuf, recvtype, recvcount}, root, comm);
}

int PMPI_Gatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                 const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Gather(__func__, sendbuf, sendcount, sendtype, {recvbuf, recvtype, 0, false, recvcounts, displs},
                root, comm);
}

int PMPI_Scatter(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                 MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Scatter(__func__, {sendbuf, sendtype, sendcount}, recvbuf, recvcount, recvtype, root, comm);
}

int PMPI_Scatterv(const void* sendbuf, const int sendcounts[], const int displs[], MPI_Datatype sendtype,
                  void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm) {
  return Scatter(__func__, {sendbuf, sendtype, 0, false, sendcounts, displs}, recvbuf, recvcount, recvtype,
                 root, comm);
}

int PMPI_Allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                   MPI_Datatype recvtype, MPI_Comm comm) {
  return Allgather(__func__, sendbuf, sendcount, sendtype, {recvbuf, recvtype, recvcount}, comm);
}

int PMPI_Allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                    const int recvcounts[], const int displs[], MPI_Datatype recvtype, MPI_Comm comm) {
  return Allgather(__func__, sendbuf, sendcount, sendtype, {recvbuf, recvtype, 0, false, recvcounts, displs},
                   comm);
}

int PMPI_Alltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                  MPI_Datatype recvtype, MPI_Comm comm) {
  return Alltoall(__func__, {sendbuf, sendtype, sendcount}, {recvbuf, recvtype, recvcount}, comm);
}

int PMPI_Alltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[], MPI_Datatype sendtype,
                   void* recvbuf, const int recvcounts[], const int rdispls[], MPI_Datatype recvtype,
                   MPI_Comm comm) {
  return Alltoall(__func__, {sendbuf, sendtype, 0, false, sendcounts, sdispls},
                  {recvbuf, recvtype, 0, false, recvcounts, rdispls}, comm);
}

int PMPI_Alltoallw(const void* sendbuf, const int sendcounts[], const int sdispls[],
                   const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[], const int rdispls[],
                   const MPI_Datatype recvtypes[], MPI_Comm comm) {
  return Alltoall(__func__, {sendbuf, MPI_DATATYPE_NULL, 0, false, sendcounts, sdispls, sendtypes},
                  {recvbuf, MPI_DATATYPE_NULL, 0, false, recvcounts, rdispls, recvtypes}, comm);
}

int PMPI_Reduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, int root,
                MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    const bool is_root = CheckRoot(communicator, root);
    const Buffer output(is_root ? recvbuf : sendbuf, count, datatype);
    const auto result = RunReduce(communicator, root, Reducer(op, datatype, count),
                                  PackOperand(sendbuf, recvbuf, count, datatype));
    if (result) output.Unpack(*result);
  });
}

int PMPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                   MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    const Buffer output(recvbuf, count, datatype);
    output.Unpack(RunAllreduce(*GetCommunicator(comm), Reducer(op, datatype, count),
                               PackOperand(sendbuf, recvbuf, count, datatype)));
  });
}

int PMPI_Reduce_scatter(const void* sendbuf, void* recvbuf, const int recvcounts[], MPI_Datatype datatype,
                        MPI_Op op, MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    ReduceScatter(communicator, sendbuf, recvbuf,
                  {recvcounts, &Dereference(recvcounts) + communicator.size()}, datatype, op);
  });
}

int PMPI_Reduce_scatter_block(const void* sendbuf, void* recvbuf, int recvcount, MPI_Datatype datatype,
                              MPI_Op op, MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    Communicator& communicator = *GetCommunicator(comm);
    ReduceScatter(communicator, sendbuf, recvbuf, std::vector(communicator.size(), recvcount), datatype, op);
  });
}

int PMPI_Scan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
              MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    const Buffer output(recvbuf, count, datatype);
    const Reducer reducer(op, datatype, count);
    const Block input = PackOperand(sendbuf, recvbuf, count, datatype);
    const auto prefix = RunExclusiveScan(*GetCommunicator(comm), reducer, input);
    output.Unpack(prefix ? reducer.Combine(*prefix, input) : input);
  });
}

int PMPI_Exscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                MPI_Comm comm) {
  return GuardCall(comm, __func__, [&] {
    const auto prefix = RunExclusiveScan(*GetCommunicator(comm), Reducer(op, datatype, count),
                                         PackOperand(sendbuf, recvbuf, count, datatype));
    if (prefix) Buffer(recvbuf, count, datatype).Unpack(*prefix);
  });
}

int PMPI_Reduce_local(const void* inbuf, void* inoutbuf, int count, MPI_Datatype datatype, MPI_Op op) {
  return GuardCall(__func__, [&] {
    const Buffer output(inoutbuf, count, datatype);
    output.Unpack(Reducer(op, datatype, count)
                      .Combine(Buffer(inbuf, count, datatype).PackOrBorrow(), output.PackOrBorrow()));
  });
}

int PMPI_Op_create(MPI_User_function* user_fn, int commute, MPI_Op* op) {
  return GuardCall(__func__, [&] {
    Dereference(op) = GetOperationTable().Insert(
        std::make_shared<Operation>(Operation{MPI_OP_NULL, &Dereference(user_fn), commute != 0}));
  });
}

int PMPI_Op_commutative(MPI_Op op, int* commute) {
  return GuardCall(__func__, [&] { Dereference(commute) = GetOperationTable().Get(op)->is_commutative; });
}

int PMPI_Op_free(MPI_Op* op) {
  return GuardCall(__func__, [&] {
    if (GetOperationTable().Get(Dereference(op))->user_function == nullptr) {
      throw MpiError(MPI_ERR_OP, "a predefined operation cannot be freed");
    }
    GetOperationTable().Remove(std::exchange(*op, MPI_OP_NULL));
  });
}
