/* Conformance: inter-communicators and MPI_Comm_create_group. Needs at least 4 ranks. */
#include "check.h"

static int side, local_rank, local_size, remote_size;
static MPI_Comm local, inter;

/* Every third rank is on side 1. */
static int get_world_rank(int other_side, int other_rank) {
  return other_side == 1 ? 3 * other_rank + 1 : other_rank + (other_rank + 1) / 2;
}

static int sum_remote_ranks(void) {
  int sum = 0;
  for (int index = 0; index < remote_size; ++index) sum += get_world_rank(!side, index);
  return sum;
}

static void test_messages(MPI_Comm comm) {
  MPI_Request request;
  MPI_Status status;
  int value, is_inter;
  MPI_Comm_test_inter(comm, &is_inter);
  CHECK(is_inter);
  MPI_Issend(&rank, 1, MPI_INT, 0, 5, comm, &request);
  for (int index = 0; index < remote_size && local_rank == 0; ++index) {
    MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &status);
    CHECK(value == get_world_rank(!side, status.MPI_SOURCE));
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Barrier(comm);
}

static void test_collectives(int root_side) {
  const int root_rank = (side == root_side ? local_size : remote_size) - 1;
  const int root = side != root_side ? root_rank : local_rank == root_rank ? MPI_ROOT : MPI_PROC_NULL;
  int value = rank, values[16], inputs[16];
  MPI_Bcast(&value, 1, MPI_INT, root, inter);
  CHECK(value == (side == root_side ? rank : get_world_rank(root_side, root_rank)));
  MPI_Reduce(&rank, &value, 1, MPI_INT, MPI_SUM, root, inter);
  CHECK(root != MPI_ROOT || value == sum_remote_ranks());
  MPI_Gather(&rank, 1, MPI_INT, values, 1, MPI_INT, root, inter);
  MPI_Scatter(values, 1, MPI_INT, &value, 1, MPI_INT, root, inter);
  CHECK(side == root_side || value == rank);
  MPI_Allreduce(&rank, &value, 1, MPI_INT, MPI_SUM, inter);
  CHECK(value == sum_remote_ranks());
  MPI_Allgather(&rank, 1, MPI_INT, inputs, 1, MPI_INT, inter);
  MPI_Alltoall(inputs, 1, MPI_INT, values, 1, MPI_INT, inter);
  for (int index = 0; index < remote_size; ++index)
    CHECK(inputs[index] == get_world_rank(!side, index) && values[index] == rank);
  for (int index = 0; index < local_size * remote_size; ++index) inputs[index] = index;
  MPI_Reduce_scatter_block(inputs, values, remote_size, MPI_INT, MPI_SUM, inter);
  CHECK(values[0] == local_rank * remote_size * remote_size);
}

static void test_derived_communicators(void) {
  MPI_Comm comm;
  int result, merged_rank;
  MPI_Comm_dup(inter, &comm);
  MPI_Comm_compare(inter, comm, &result);
  CHECK(result == MPI_CONGRUENT);
  test_messages(comm);
  MPI_Comm_disconnect(&comm);
  MPI_Intercomm_merge(inter, side == 0, &comm);
  MPI_Comm_rank(comm, &merged_rank);
  MPI_Allreduce(&rank, &result, 1, MPI_INT, MPI_MAX, comm);
  CHECK(merged_rank == local_rank + (side == 0 ? remote_size : 0) && result == size - 1);
  MPI_Comm_free(&comm);
  MPI_Comm_split(inter, local_rank, 0, &comm);
  CHECK((comm == MPI_COMM_NULL) == (local_rank >= remote_size));
  if (comm == MPI_COMM_NULL) return;
  MPI_Allreduce(&rank, &result, 1, MPI_INT, MPI_SUM, comm);
  CHECK(result == get_world_rank(!side, local_rank));
  MPI_Comm_free(&comm);
}

static void test_create_group(void) {
  MPI_Group world_group, group;
  MPI_Comm first, second;
  int value;
  if (side != 0) return;
  int ranks[16];
  for (int index = 0; index < local_size; ++index) ranks[index] = get_world_rank(0, index);
  MPI_Comm_group(MPI_COMM_WORLD, &world_group);
  MPI_Group_incl(world_group, local_size, ranks, &group);
  MPI_Comm_create_group(MPI_COMM_WORLD, group, 3, &first);
  MPI_Comm_create_group(MPI_COMM_WORLD, group, 3, &second);
  MPI_Request requests[2];
  MPI_Isend(&side, 1, MPI_INT, local_rank, 0, first, &requests[0]);
  MPI_Isend(&size, 1, MPI_INT, local_rank, 0, second, &requests[1]);
  MPI_Recv(&value, 1, MPI_INT, local_rank, 0, second, MPI_STATUS_IGNORE);
  CHECK(value == size);
  MPI_Recv(&value, 1, MPI_INT, local_rank, 0, first, MPI_STATUS_IGNORE);
  MPI_Status statuses[2];
  MPI_Waitall(2, requests, statuses);
  MPI_Barrier(first);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  side = rank % 3 == 1;
  MPI_Comm_split(MPI_COMM_WORLD, side, 0, &local);
  MPI_Comm_rank(local, &local_rank);
  MPI_Comm_size(local, &local_size);
  MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, !side, 9, &inter);
  MPI_Comm_remote_size(inter, &remote_size);
  CHECK(local_size + remote_size == size);
  test_messages(inter);
  test_collectives(0);
  test_collectives(1);
  test_derived_communicators();
  test_create_group();
  return finish_test();
}
