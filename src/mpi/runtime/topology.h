#pragma once

#include <vector>

#include "mpi.h"

namespace metacomm::mpi {

// The virtual topology of a communicator, as one rank sees it. Immutable.
struct Topology {
  int kind = MPI_UNDEFINED;  // MPI_CART, MPI_GRAPH or MPI_DIST_GRAPH.
  // This rank's neighbors, in the order of the neighborhood collectives. They may be MPI_PROC_NULL.
  std::vector<int> sources;
  std::vector<int> destinations;

  // MPI_CART; the last dimension varies fastest.
  std::vector<int> dimensions;
  std::vector<int> periods;
  // MPI_GRAPH, as MPI_Graph_create takes them.
  std::vector<int> edge_ends;
  std::vector<int> edges;
  // MPI_DIST_GRAPH.
  bool is_weighted = false;
  std::vector<int> source_weights;
  std::vector<int> destination_weights;
};

}  // namespace metacomm::mpi
