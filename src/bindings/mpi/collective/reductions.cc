// The collective calls that combine values, and their operations.
#include <climits>
#include <numeric>

#include "bindings/mpi/arguments.h"
#include "bindings/mpi/collective/collective_arguments.h"
#include "mpi/collective/inter_collectives.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

struct Operands {
  const void* sendbuf;
  void* recvbuf;
  int count;
  MPI_Datatype datatype;
  MPI_Op op;

  Reducer MakeReducer() const { return {op, datatype, count}; }
  Buffer CheckInput() const { return {sendbuf == MPI_IN_PLACE ? recvbuf : sendbuf, count, datatype}; }
  Buffer CheckOutput() const { return {recvbuf, count, datatype}; }
};

int Reduce(const CollectiveInvocation& invocation, const Operands& operands, int root) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    const bool is_root = CheckRoot(communicator, root);
    if (root == MPI_PROC_NULL) return start([] {});
    start([&communicator, root, reducer = operands.MakeReducer(),
           input = root == MPI_ROOT ? operands.CheckOutput() : operands.CheckInput(),
           output = is_root ? operands.CheckOutput() : operands.CheckInput()] {
      if (communicator.is_inter()) return RunInterReduce(communicator, root, reducer, output);
      RunReduceInto(communicator, root, reducer, PackContribution(input), output);
    });
  });
}

int Allreduce(const CollectiveInvocation& invocation, const Operands& operands) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    start([&communicator, reducer = operands.MakeReducer(), input = operands.CheckInput(),
           output = operands.CheckOutput()] {
      (communicator.is_inter() ? RunInterAllreduce : RunAllreduce)(communicator, reducer,
                                                                   PackContribution(input), output);
    });
  });
}

// Without `recvcounts`, each rank gets operands.count values.
int ReduceScatter(const CollectiveInvocation& invocation, Operands operands,
                  std::optional<const int*> recvcounts) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    const std::vector<int> counts = recvcounts ? CopyArray(*recvcounts, communicator.size())
                                               : std::vector(communicator.size(), operands.count);
    for (const int count : counts) CheckNonNegative(MPI_ERR_COUNT, "count", count);
    const int64_t total_count = std::accumulate(counts.begin(), counts.end(), int64_t{0});
    if (total_count > INT_MAX) ThrowInvalidValue(MPI_ERR_COUNT, "total count", total_count);
    operands.count = static_cast<int>(total_count);
    start([&communicator, counts, reducer = operands.MakeReducer(), input = operands.CheckInput(),
           output = Buffer(operands.recvbuf, counts[communicator.rank()], operands.datatype)] {
      (communicator.is_inter() ? RunInterReduceScatter : RunReduceScatter)(
          communicator, reducer, PackContribution(input), counts, output);
    });
  });
}

int Scan(const CollectiveInvocation& invocation, const Operands& operands, bool is_inclusive) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    GetIntraCommunicator(invocation.comm);
    const bool has_output = is_inclusive || communicator.rank() != 0;
    start([&communicator, is_inclusive, reducer = operands.MakeReducer(), input = operands.CheckInput(),
           output = has_output ? operands.CheckOutput() : operands.CheckInput()] {
      const Block block = PackContribution(input);
      const std::optional<Block> prefix = RunExclusiveScan(communicator, reducer, block);
      if (is_inclusive) return output.Unpack(prefix ? reducer.Combine(*prefix, block) : block);
      if (prefix) output.Unpack(*prefix);
    });
  });
}

}  // namespace

int PMPI_Reduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, int root,
                MPI_Comm comm) {
  return Reduce({__func__, comm}, {sendbuf, recvbuf, count, datatype, op}, root);
}

int PMPI_Ireduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, int root,
                 MPI_Comm comm, MPI_Request* request) {
  return Reduce({__func__, comm, request}, {sendbuf, recvbuf, count, datatype, op}, root);
}

int PMPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                   MPI_Comm comm) {
  return Allreduce({__func__, comm}, {sendbuf, recvbuf, count, datatype, op});
}

int PMPI_Iallreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                    MPI_Comm comm, MPI_Request* request) {
  return Allreduce({__func__, comm, request}, {sendbuf, recvbuf, count, datatype, op});
}

int PMPI_Reduce_scatter(const void* sendbuf, void* recvbuf, const int recvcounts[], MPI_Datatype datatype,
                        MPI_Op op, MPI_Comm comm) {
  return ReduceScatter({__func__, comm}, {sendbuf, recvbuf, 0, datatype, op}, recvcounts);
}

int PMPI_Ireduce_scatter(const void* sendbuf, void* recvbuf, const int recvcounts[], MPI_Datatype datatype,
                         MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  return ReduceScatter({__func__, comm, request}, {sendbuf, recvbuf, 0, datatype, op}, recvcounts);
}

int PMPI_Reduce_scatter_block(const void* sendbuf, void* recvbuf, int recvcount, MPI_Datatype datatype,
                              MPI_Op op, MPI_Comm comm) {
  return ReduceScatter({__func__, comm}, {sendbuf, recvbuf, recvcount, datatype, op}, std::nullopt);
}

int PMPI_Ireduce_scatter_block(const void* sendbuf, void* recvbuf, int recvcount, MPI_Datatype datatype,
                               MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  return ReduceScatter({__func__, comm, request}, {sendbuf, recvbuf, recvcount, datatype, op}, std::nullopt);
}

int PMPI_Scan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
              MPI_Comm comm) {
  return Scan({__func__, comm}, {sendbuf, recvbuf, count, datatype, op}, true);
}

int PMPI_Iscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
               MPI_Request* request) {
  return Scan({__func__, comm, request}, {sendbuf, recvbuf, count, datatype, op}, true);
}

int PMPI_Exscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                MPI_Comm comm) {
  return Scan({__func__, comm}, {sendbuf, recvbuf, count, datatype, op}, false);
}

int PMPI_Iexscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                 MPI_Comm comm, MPI_Request* request) {
  return Scan({__func__, comm, request}, {sendbuf, recvbuf, count, datatype, op}, false);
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
