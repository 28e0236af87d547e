#include "bindings/mpi/collective/collective_arguments.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

// With `is_one_input`, every destination gets the first part of `input`.
int ExchangeWithNeighbors(const CollectiveInvocation& invocation, const PartitionedBuffer& input,
                          const PartitionedBuffer& output, bool is_one_input) {
  return invocation.Run([&](Communicator& communicator, const auto& start) {
    if (!communicator.topology) throw MpiError(MPI_ERR_TOPOLOGY, "the communicator has no topology");
    const Topology& topology = *communicator.topology;
    const BufferParts inputs = input.Split(is_one_input ? 1 : static_cast<int>(topology.destinations.size()));
    Transfers sends, receives;
    for (size_t position = 0; position < topology.destinations.size(); ++position) {
      // Both neighbors in a dimension may be one rank, which receives first what was sent upwards.
      const size_t index = topology.kind == MPI_CART ? position ^ 1 : position;
      sends.emplace_back(topology.destinations[index], inputs[is_one_input ? 0 : index]);
    }
    BufferParts outputs;
    for (const Buffer& part : output.Split(static_cast<int>(topology.sources.size()))) {
      receives.emplace_back(topology.sources[receives.size()], part);
      if (receives.back().first != MPI_PROC_NULL) outputs.push_back(part);
    }
    start([&communicator, sends, receives, outputs] {
      RunWithOutputBackup(communicator, outputs, [&] { RunExchange(communicator, sends, receives); });
    });
  });
}

}  // namespace

int PMPI_Neighbor_allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                            int recvcount, MPI_Datatype recvtype, MPI_Comm comm) {
  return ExchangeWithNeighbors({__func__, comm}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, recvcount}, true);
}

int PMPI_Ineighbor_allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                             int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return ExchangeWithNeighbors({__func__, comm, request}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, recvcount}, true);
}

int PMPI_Neighbor_allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                             const int recvcounts[], const int displs[], MPI_Datatype recvtype,
                             MPI_Comm comm) {
  return ExchangeWithNeighbors({__func__, comm}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, 0, false, recvcounts, displs}, true);
}

int PMPI_Ineighbor_allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                              const int recvcounts[], const int displs[], MPI_Datatype recvtype,
                              MPI_Comm comm, MPI_Request* request) {
  return ExchangeWithNeighbors({__func__, comm, request}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, 0, false, recvcounts, displs}, true);
}

int PMPI_Neighbor_alltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                           int recvcount, MPI_Datatype recvtype, MPI_Comm comm) {
  return ExchangeWithNeighbors({__func__, comm}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, recvcount}, false);
}

int PMPI_Ineighbor_alltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                            int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request) {
  return ExchangeWithNeighbors({__func__, comm, request}, {sendbuf, sendtype, sendcount},
                               {recvbuf, recvtype, recvcount}, false);
}

int PMPI_Neighbor_alltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[],
                            MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
                            MPI_Datatype recvtype, MPI_Comm comm) {
  return ExchangeWithNeighbors({__func__, comm}, {sendbuf, sendtype, 0, false, sendcounts, sdispls},
                               {recvbuf, recvtype, 0, false, recvcounts, rdispls}, false);
}

int PMPI_Ineighbor_alltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[],
                             MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
                             const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm,
                             MPI_Request* request) {
  return ExchangeWithNeighbors({__func__, comm, request}, {sendbuf, sendtype, 0, false, sendcounts, sdispls},
                               {recvbuf, recvtype, 0, false, recvcounts, rdispls}, false);
}

int PMPI_Neighbor_alltoallw(const void* sendbuf, const int sendcounts[], const MPI_Aint sdispls[],
                            const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
                            const MPI_Aint rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm) {
  return ExchangeWithNeighbors(
      {__func__, comm}, {sendbuf, MPI_DATATYPE_NULL, 0, false, sendcounts, nullptr, sendtypes, sdispls},
      {recvbuf, MPI_DATATYPE_NULL, 0, false, recvcounts, nullptr, recvtypes, rdispls}, false);
}

int PMPI_Ineighbor_alltoallw(const void* sendbuf, const int sendcounts[], const MPI_Aint sdispls[],
                             const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
                             const MPI_Aint rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm,
                             MPI_Request* request) {
  return ExchangeWithNeighbors(
      {__func__, comm, request},
      {sendbuf, MPI_DATATYPE_NULL, 0, false, sendcounts, nullptr, sendtypes, sdispls},
      {recvbuf, MPI_DATATYPE_NULL, 0, false, recvcounts, nullptr, recvtypes, rdispls}, false);
}
