// Ranks are never reordered.
#include "bindings/mpi/communicator/topologies.h"

using namespace metacomm;
using namespace metacomm::mpi;

namespace {

std::vector<int> GetCoordinates(const Topology& grid, int rank) {
  std::vector<int> coordinates(grid.dimensions.size());
  for (size_t index = coordinates.size(); index-- > 0; rank /= grid.dimensions[index]) {
    coordinates[index] = rank % grid.dimensions[index];
  }
  return coordinates;
}

// MPI_PROC_NULL outside a dimension that is not periodic.
int FindRank(const Topology& grid, const std::vector<int>& coordinates) {
  int rank = 0;
  for (size_t index = 0; index < coordinates.size(); ++index) {
    const int size = grid.dimensions[index];
    const int coordinate = (coordinates[index] % size + size) % size;
    if (coordinate != coordinates[index] && grid.periods[index] == 0) return MPI_PROC_NULL;
    rank = rank * size + coordinate;
  }
  return rank;
}

int FindNeighbor(const Topology& grid, int rank, size_t dimension, int distance) {
  std::vector<int> coordinates = GetCoordinates(grid, rank);
  coordinates[dimension] += distance;
  return FindRank(grid, coordinates);
}

int CountNodes(const Communicator& parent, std::span<const int> dimensions) {
  int64_t count = 1;
  for (const int size : dimensions) {
    count *= size;
    if (size <= 0 || count > parent.size()) {
      throw MpiError(MPI_ERR_DIMS, "the dimensions must be positive, with a product of at most " +
                                       std::to_string(parent.size()));
    }
  }
  return static_cast<int>(count);
}

MPI_Comm CreateGrid(Communicator& parent, const std::vector<int>& ranks, Topology grid) {
  const auto rank = static_cast<int>(std::ranges::find(ranks, parent.rank()) - ranks.begin());
  grid.kind = MPI_CART;
  for (size_t dimension = 0; dimension < grid.dimensions.size(); ++dimension) {
    for (const int distance : {-1, 1}) grid.sources.push_back(FindNeighbor(grid, rank, dimension, distance));
  }
  grid.destinations = grid.sources;
  return CreateWithTopology(parent, ranks, std::move(grid));
}

// Returns `count` descending factors of at most `limit`, of which the first is as small as possible, then the
// second, and so on.
std::optional<std::vector<int>> Factorize(int product, int count, int limit) {
  if (product == 1) return std::vector(count, 1);
  if (count <= 1) return count == 1 && product <= limit ? std::optional(std::vector{product}) : std::nullopt;
  for (int factor = 2; factor <= std::min(product, limit); ++factor) {
    if (product % factor != 0) continue;
    if (auto factors = Factorize(product / factor, count - 1, factor)) {
      factors->insert(factors->begin(), factor);
      return factors;
    }
  }
  return std::nullopt;
}

}  // namespace

int PMPI_Dims_create(int nnodes, int ndims, int dims[]) {
  return GuardCall(__func__, [&] {
    const std::span<int> sizes = CheckArray(dims, ndims, MPI_ERR_DIMS);
    int product = nnodes;
    for (const int size : sizes) {
      product = size < 0 || (size > 0 && product % size != 0) ? 0 : product / std::max(size, 1);
    }
    const auto factors = Factorize(product, static_cast<int>(std::ranges::count(sizes, 0)), product);
    if (product <= 0 || !factors)
      throw MpiError(MPI_ERR_DIMS, "no such grid has " + std::to_string(nnodes) + " nodes");
    auto factor = factors->begin();
    for (int& size : sizes) size = size == 0 ? *factor++ : size;
  });
}

int PMPI_Cart_create(MPI_Comm comm_old, int ndims, const int dims[], const int periods[], int /*reorder*/,
                     MPI_Comm* comm_cart) {
  return CreateCommunicator(__func__, comm_old, comm_cart, [&] {
    Communicator& parent = GetIntraCommunicator(comm_old);
    Topology grid{.dimensions = CopyArray(dims, ndims, MPI_ERR_DIMS)};
    for (const int period : CheckArray(periods, ndims)) grid.periods.push_back(period != 0);
    return CreateGrid(parent, ListFirstRanks(CountNodes(parent, grid.dimensions)), grid);
  });
}

int PMPI_Cart_map(MPI_Comm comm, int ndims, const int dims[], const int /*periods*/[], int* newrank) {
  return GuardCall(comm, __func__, [&] {
    const Communicator& parent = GetIntraCommunicator(comm);
    Dereference(newrank) = parent.rank() < CountNodes(parent, CheckArray(dims, ndims, MPI_ERR_DIMS))
                               ? parent.rank()
                               : MPI_UNDEFINED;
  });
}

int PMPI_Cart_sub(MPI_Comm comm, const int remain_dims[], MPI_Comm* newcomm) {
  return CreateCommunicator(__func__, comm, newcomm, [&] {
    const Topology& grid = GetTopology(comm, MPI_CART);
    Communicator& parent = GetIntraCommunicator(comm);
    const std::vector<int> own_coordinates = GetCoordinates(grid, parent.rank());
    const auto remains = CheckArray(remain_dims, static_cast<int>(own_coordinates.size()));
    std::vector<int> ranks = ListFirstRanks(parent.size());
    Topology subgrid;
    for (size_t index = 0; index < remains.size(); ++index) {
      if (remains[index] == 0) {
        std::erase_if(ranks,
                      [&](int rank) { return GetCoordinates(grid, rank)[index] != own_coordinates[index]; });
      } else {
        subgrid.dimensions.push_back(grid.dimensions[index]);
        subgrid.periods.push_back(grid.periods[index]);
      }
    }
    return CreateGrid(parent, ranks, subgrid);
  });
}

int PMPI_Cartdim_get(MPI_Comm comm, int* ndims) {
  return GuardCall(comm, __func__, [&] {
    Dereference(ndims) = static_cast<int>(GetTopology(comm, MPI_CART).dimensions.size());
  });
}

int PMPI_Cart_get(MPI_Comm comm, int maxdims, int dims[], int periods[], int coords[]) {
  return GuardCall(comm, __func__, [&] {
    const Topology& grid = GetTopology(comm, MPI_CART);
    ReportArray(grid.dimensions, maxdims, dims);
    ReportArray(grid.periods, maxdims, periods);
    ReportArray(GetCoordinates(grid, GetLocalCommunicator(comm)->rank()), maxdims, coords);
  });
}

int PMPI_Cart_rank(MPI_Comm comm, const int coords[], int* rank) {
  return GuardCall(comm, __func__, [&] {
    const Topology& grid = GetTopology(comm, MPI_CART);
    Dereference(rank) = FindRank(grid, CopyArray(coords, static_cast<int>(grid.dimensions.size())));
    if (*rank == MPI_PROC_NULL)
      throw MpiError(MPI_ERR_ARG, "a coordinate is outside a dimension that is not periodic");
  });
}

int PMPI_Cart_coords(MPI_Comm comm, int rank, int maxdims, int coords[]) {
  return GuardCall(comm, __func__, [&] {
    CheckRank(*GetLocalCommunicator(comm), rank);
    ReportArray(GetCoordinates(GetTopology(comm, MPI_CART), rank), maxdims, coords);
  });
}

int PMPI_Cart_shift(MPI_Comm comm, int direction, int disp, int* rank_source, int* rank_dest) {
  return GuardCall(comm, __func__, [&] {
    const Topology& grid = GetTopology(comm, MPI_CART);
    if (direction < 0 || direction >= std::ssize(grid.dimensions))
      ThrowInvalidValue(MPI_ERR_ARG, "direction", direction);
    const int rank = GetLocalCommunicator(comm)->rank();
    Dereference(rank_source) = FindNeighbor(grid, rank, direction, -disp);
    Dereference(rank_dest) = FindNeighbor(grid, rank, direction, disp);
  });
}
