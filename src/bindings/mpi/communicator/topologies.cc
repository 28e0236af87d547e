// Graphs, and what they share with Cartesian topologies.
#include "bindings/mpi/communicator/topologies.h"

#include <numeric>

#include "bindings/mpi/communicator/groups.h"
#include "mpi/collective/collectives.h"

namespace metacomm::mpi {

const Topology& GetTopology(MPI_Comm comm, int kind) {
  const std::shared_ptr<const Topology>& topology = GetLocalCommunicator(comm)->topology;
  if (!topology || topology->kind != kind)
    throw MpiError(MPI_ERR_TOPOLOGY, "the communicator has no such topology");
  return *topology;
}

MPI_Comm CreateWithTopology(Communicator& parent, const std::vector<int>& ranks, Topology topology) {
  const MPI_Comm comm = CreateChild(parent, std::make_shared<Group>(SelectMembers(*parent.group(), ranks)));
  if (comm != MPI_COMM_NULL)
    GetCommunicator(comm)->topology = std::make_shared<Topology>(std::move(topology));
  return comm;
}

std::vector<int> ListFirstRanks(int count) {
  std::vector<int> ranks(count);
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

void CheckRank(const Communicator& communicator, int rank) {
  if (rank < 0 || rank >= communicator.size()) ThrowInvalidValue(MPI_ERR_RANK, "rank", rank);
}

namespace {

std::vector<int> GetNeighbors(const Topology& graph, int rank) {
  if (rank < 0 || rank >= std::ssize(graph.edge_ends)) ThrowInvalidValue(MPI_ERR_RANK, "rank", rank);
  return {graph.edges.begin() + (rank == 0 ? 0 : graph.edge_ends[rank - 1]),
          graph.edges.begin() + graph.edge_ends[rank]};
}

std::vector<int> CopyWeights(const int* weights, int count) {
  return weights == MPI_UNWEIGHTED || weights == MPI_WEIGHTS_EMPTY ? std::vector(count, 1)
                                                                   : CopyArray(weights, count);
}

// Gives each rank the integers that `messages` has for it, in the order of their senders.
std::vector<int> ExchangeIntegers(Communicator& communicator, const std::vector<std::vector<int>>& messages) {
  std::vector<int> sent_counts(messages.size()), received_counts(messages.size());
  BufferParts inputs, outputs;
  for (size_t rank = 0; rank < messages.size(); ++rank) {
    sent_counts[rank] = static_cast<int>(messages[rank].size());
    inputs.emplace_back(&sent_counts[rank], 1, MPI_INT);
    outputs.emplace_back(&received_counts[rank], 1, MPI_INT);
  }
  communicator.operations().RunAll();
  RunAlltoall(communicator, inputs, outputs);
  std::vector<int> received(std::accumulate(received_counts.begin(), received_counts.end(), size_t{0}));
  for (size_t rank = 0, offset = 0; rank < messages.size(); offset += received_counts[rank++]) {
    inputs[rank] = Buffer(messages[rank].data(), sent_counts[rank], MPI_INT);
    outputs[rank] = Buffer(received.data() + offset, received_counts[rank], MPI_INT);
  }
  RunAlltoall(communicator, inputs, outputs);
  return received;
}

}  // namespace
}  // namespace metacomm::mpi

using namespace metacomm;
using namespace metacomm::mpi;

int PMPI_Topo_test(MPI_Comm comm, int* status) {
  return GuardCall(comm, __func__, [&] {
    const std::shared_ptr<const Topology>& topology = GetLocalCommunicator(comm)->topology;
    Dereference(status) = topology ? topology->kind : MPI_UNDEFINED;
  });
}

int PMPI_Graph_create(MPI_Comm comm_old, int nnodes, const int index[], const int edges[], int /*reorder*/,
                      MPI_Comm* comm_graph) {
  return CreateCommunicator(__func__, comm_old, comm_graph, [&] {
    Communicator& parent = GetIntraCommunicator(comm_old);
    Topology graph{.kind = MPI_GRAPH, .edge_ends = CopyArray(index, nnodes, MPI_ERR_ARG)};
    if (nnodes > parent.size()) ThrowInvalidValue(MPI_ERR_ARG, "nnodes", nnodes);
    if (!std::ranges::is_sorted(graph.edge_ends) || (nnodes > 0 && index[0] < 0))
      throw MpiError(MPI_ERR_ARG, "index does not ascend from 0");
    graph.edges = CopyArray(edges, nnodes == 0 ? 0 : graph.edge_ends.back());
    for (const int node : graph.edges) {
      if (node < 0 || node >= nnodes) ThrowInvalidValue(MPI_ERR_ARG, "node", node);
    }
    if (parent.rank() < nnodes) graph.sources = graph.destinations = GetNeighbors(graph, parent.rank());
    return CreateWithTopology(parent, ListFirstRanks(nnodes), graph);
  });
}

int PMPI_Graph_map(MPI_Comm comm, int nnodes, const int /*index*/[], const int /*edges*/[], int* newrank) {
  return GuardCall(comm, __func__, [&] {
    const int rank = GetIntraCommunicator(comm).rank();
    Dereference(newrank) = rank < nnodes ? rank : MPI_UNDEFINED;
  });
}

int PMPI_Graphdims_get(MPI_Comm comm, int* nnodes, int* nedges) {
  return GuardCall(comm, __func__, [&] {
    Dereference(nnodes) = static_cast<int>(GetTopology(comm, MPI_GRAPH).edge_ends.size());
    Dereference(nedges) = static_cast<int>(GetTopology(comm, MPI_GRAPH).edges.size());
  });
}

int PMPI_Graph_get(MPI_Comm comm, int maxindex, int maxedges, int index[], int edges[]) {
  return GuardCall(comm, __func__, [&] {
    ReportArray(GetTopology(comm, MPI_GRAPH).edge_ends, maxindex, index);
    ReportArray(GetTopology(comm, MPI_GRAPH).edges, maxedges, edges);
  });
}

int PMPI_Graph_neighbors_count(MPI_Comm comm, int rank, int* nneighbors) {
  return GuardCall(comm, __func__, [&] {
    Dereference(nneighbors) = static_cast<int>(GetNeighbors(GetTopology(comm, MPI_GRAPH), rank).size());
  });
}

int PMPI_Graph_neighbors(MPI_Comm comm, int rank, int maxneighbors, int neighbors[]) {
  return GuardCall(comm, __func__, [&] {
    ReportArray(GetNeighbors(GetTopology(comm, MPI_GRAPH), rank), maxneighbors, neighbors);
  });
}

int PMPI_Dist_graph_create_adjacent(MPI_Comm comm_old, int indegree, const int sources[],
                                    const int* sourceweights, int outdegree, const int destinations[],
                                    const int* destweights, MPI_Info /*info*/, int /*reorder*/,
                                    MPI_Comm* comm_dist_graph) {
  return CreateCommunicator(__func__, comm_old, comm_dist_graph, [&] {
    Communicator& parent = GetIntraCommunicator(comm_old);
    const Topology graph{.kind = MPI_DIST_GRAPH,
                         .sources = CopyArray(sources, indegree, MPI_ERR_ARG),
                         .destinations = CopyArray(destinations, outdegree, MPI_ERR_ARG),
                         .is_weighted = sourceweights != MPI_UNWEIGHTED,
                         .source_weights = CopyWeights(sourceweights, indegree),
                         .destination_weights = CopyWeights(destweights, outdegree)};
    for (const int rank : graph.sources) CheckRank(parent, rank);
    for (const int rank : graph.destinations) CheckRank(parent, rank);
    return CreateWithTopology(parent, ListFirstRanks(parent.size()), graph);
  });
}

int PMPI_Dist_graph_create(MPI_Comm comm_old, int n, const int sources[], const int degrees[],
                           const int destinations[], const int* weights, MPI_Info /*info*/, int /*reorder*/,
                           MPI_Comm* comm_dist_graph) {
  return CreateCommunicator(__func__, comm_old, comm_dist_graph, [&] {
    Communicator& parent = GetIntraCommunicator(comm_old);
    std::vector<int> edge_sources;
    for (const int& source : CheckArray(sources, n, MPI_ERR_ARG)) {
      CheckRank(parent, source);
      const int degree = CheckArray(degrees, n)[&source - sources];
      CheckNonNegative(MPI_ERR_ARG, "degree", degree);
      edge_sources.insert(edge_sources.end(), degree, source);
    }
    const auto edge_count = static_cast<int>(edge_sources.size());
    const std::vector<int> edge_weights = CopyWeights(weights, edge_count);
    // Each end of an edge gets three integers: whether it is the source, the other end, and the weight.
    std::vector<std::vector<int>> messages(parent.size());
    for (int edge = 0; edge < edge_count; ++edge) {
      const int source = edge_sources[edge], destination = CheckArray(destinations, edge_count)[edge];
      CheckRank(parent, destination);
      messages[source].insert(messages[source].end(), {1, destination, edge_weights[edge]});
      messages[destination].insert(messages[destination].end(), {0, source, edge_weights[edge]});
    }
    const std::vector<int> ends = ExchangeIntegers(parent, messages);
    Topology graph{.kind = MPI_DIST_GRAPH, .is_weighted = weights != MPI_UNWEIGHTED};
    for (size_t index = 0; index < ends.size(); index += 3) {
      (ends[index] != 0 ? graph.destinations : graph.sources).push_back(ends[index + 1]);
      (ends[index] != 0 ? graph.destination_weights : graph.source_weights).push_back(ends[index + 2]);
    }
    return CreateWithTopology(parent, ListFirstRanks(parent.size()), graph);
  });
}

int PMPI_Dist_graph_neighbors_count(MPI_Comm comm, int* indegree, int* outdegree, int* weighted) {
  return GuardCall(comm, __func__, [&] {
    const Topology& graph = GetTopology(comm, MPI_DIST_GRAPH);
    Dereference(indegree) = static_cast<int>(graph.sources.size());
    Dereference(outdegree) = static_cast<int>(graph.destinations.size());
    Dereference(weighted) = graph.is_weighted;
  });
}

int PMPI_Dist_graph_neighbors(MPI_Comm comm, int maxindegree, int sources[], int* sourceweights,
                              int maxoutdegree, int destinations[], int* destweights) {
  return GuardCall(comm, __func__, [&] {
    const Topology& graph = GetTopology(comm, MPI_DIST_GRAPH);
    ReportArray(graph.sources, maxindegree, sources);
    ReportArray(graph.destinations, maxoutdegree, destinations);
    if (graph.is_weighted && sourceweights != MPI_UNWEIGHTED)
      ReportArray(graph.source_weights, maxindegree, sourceweights);
    if (graph.is_weighted && destweights != MPI_UNWEIGHTED)
      ReportArray(graph.destination_weights, maxoutdegree, destweights);
  });
}
