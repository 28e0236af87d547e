/* Conformance: topologies and their collective operations. Needs at least 4 ranks. */
#include "check.h"

static void test_dimensions(void) {
  int dims[3] = {0, 0, 0};
  MPI_Dims_create(72, 2, dims);
  CHECK(dims[0] == 9 && dims[1] == 8);
  dims[0] = dims[2] = 0, dims[1] = 3;
  MPI_Dims_create(42, 3, dims);
  CHECK(dims[0] == 7 && dims[1] == 3 && dims[2] == 2);
}

static void test_grid(void) {
  const int column_count = size / 2;
  int dims[2] = {2, column_count}, periods[2] = {0, 1}, coords[2], source, destination, value, kind;
  MPI_Comm grid, copy, row;
  MPI_Cart_create(MPI_COMM_WORLD, 2, dims, periods, 0, &grid);
  CHECK((grid == MPI_COMM_NULL) == (rank >= 2 * column_count));
  if (grid == MPI_COMM_NULL) return;
  MPI_Comm_dup(grid, &copy);
  MPI_Topo_test(copy, &kind);
  MPI_Cart_get(copy, 2, dims, periods, coords);
  CHECK(kind == MPI_CART && !periods[0] && periods[1] && coords[0] * column_count + coords[1] == rank);
  coords[1] -= column_count;
  MPI_Cart_rank(grid, coords, &value);
  CHECK(value == rank);
  MPI_Cart_shift(grid, 0, 1, &source, &destination);
  CHECK(rank < column_count ? source == MPI_PROC_NULL && destination == rank + column_count
                            : source == rank - column_count && destination == MPI_PROC_NULL);
  int neighbors[4] = {-1, -1, -1, -1};
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, neighbors, 1, MPI_INT, grid);
  CHECK(neighbors[0] == (source < 0 ? -1 : source) && neighbors[1] == (destination < 0 ? -1 : destination));
  const int directions[4] = {0, 1, 2, 3};
  MPI_Neighbor_alltoall(directions, 1, MPI_INT, neighbors, 1, MPI_INT, grid);
  CHECK(neighbors[2] == 3 && neighbors[3] == 2);
  const int remains[2] = {0, 1};
  MPI_Cart_sub(grid, remains, &row);
  MPI_Cartdim_get(row, &kind);
  MPI_Allreduce(&rank, &value, 1, MPI_INT, MPI_MIN, row);
  CHECK(kind == 1 && value == rank / column_count * column_count);
}

static void test_graph(void) {
  const int ends[] = {2, 3, 4}, edges[] = {1, 2, 0, 0};
  int count, neighbors[2], values[2];
  MPI_Comm graph;
  MPI_Graph_create(MPI_COMM_WORLD, 3, ends, edges, 0, &graph);
  if (rank >= 3) return;
  MPI_Graph_neighbors_count(graph, rank, &count);
  MPI_Graph_neighbors(graph, rank, count, neighbors);
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, values, 1, MPI_INT, graph);
  CHECK(count == (rank == 0 ? 2 : 1) && memcmp(values, neighbors, count * sizeof(int)) == 0);
}

static void test_distributed_ring(int is_adjacent) {
  const int next = (rank + 1) % size, previous = (rank + size - 1) % size, after_next = (next + 1) % size,
            degree = 1;
  int in_degree, out_degree, is_weighted, source, destination, source_weight, destination_weight, value;
  MPI_Comm ring;
  MPI_Request request;
  if (is_adjacent) {
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &previous, &previous, 1, &next, &rank, MPI_INFO_NULL, 0,
                                   &ring);
  } else {
    MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &next, &degree, &after_next, &next, MPI_INFO_NULL, 0, &ring);
  }
  MPI_Dist_graph_neighbors_count(ring, &in_degree, &out_degree, &is_weighted);
  MPI_Dist_graph_neighbors(ring, 1, &source, &source_weight, 1, &destination, &destination_weight);
  CHECK(in_degree == 1 && out_degree == 1 && is_weighted && source == previous && destination == next);
  CHECK(source_weight == previous && destination_weight == rank);
  MPI_Ineighbor_alltoall(&rank, 1, MPI_INT, &value, 1, MPI_INT, ring, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(value == previous);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  test_dimensions();
  test_grid();
  test_graph();
  test_distributed_ring(1);
  test_distributed_ring(0);
  return finish_test();
}
