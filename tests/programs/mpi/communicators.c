/* Conformance: groups, communicators, attributes and error handlers. Needs at least 4 ranks. */
#include "check.h"

#define WORLD MPI_COMM_WORLD

static MPI_Group world_group;

/* Frees the group. */
static void check_members(MPI_Group group, int count, const int* expected) {
  int group_size, members[4];
  MPI_Group_size(group, &group_size);
  CHECK(group_size == count);
  MPI_Group_translate_ranks(group, count, (int[]){0, 1, 2, 3}, world_group, members);
  CHECK(memcmp(members, expected, count * sizeof(int)) == 0);
  MPI_Group_free(&group);
}

static void test_groups(void) {
  MPI_Group left, right, result;
  int comparison, group_rank;
  MPI_Group_incl(world_group, 3, (int[]){3, 0, 2}, &left);
  MPI_Group_range_incl(world_group, 1, (int[][3]){{2, 1, -1}}, &right);
  MPI_Group_rank(right, &group_rank);
  CHECK(group_rank == (rank == 2 ? 0 : rank == 1 ? 1 : MPI_UNDEFINED));
  MPI_Group_union(left, right, &result);
  check_members(result, 4, (int[]){3, 0, 2, 1});
  MPI_Group_intersection(left, right, &result);
  check_members(result, 1, (int[]){2});
  MPI_Group_difference(left, right, &result);
  check_members(result, 2, (int[]){3, 0});
  MPI_Group_excl(left, 1, (int[]){1}, &result);
  check_members(result, 2, (int[]){3, 2});
  MPI_Group_range_excl(world_group, 2, (int[][3]){{0, 0, 1}, {3, size - 1, 1}}, &result);
  MPI_Group_compare(result, right, &comparison);
  CHECK(comparison == MPI_SIMILAR);
  MPI_Group_compare(result, left, &comparison);
  CHECK(comparison == MPI_UNEQUAL);
  check_members(result, 2, (int[]){1, 2});
  MPI_Group_difference(left, left, &result);
  MPI_Group_compare(result, MPI_GROUP_EMPTY, &comparison);
  CHECK(comparison == MPI_IDENT);
  MPI_Group_free(&left);
  MPI_Group_free(&right);
}

static void test_duplicates_are_isolated(void) {
  MPI_Comm first, second;
  MPI_Request requests[3];
  const int next = (rank + 1) % size, values[] = {1, 2};
  int comparison, first_value, second_value;
  MPI_Comm_dup(WORLD, &first);
  MPI_Comm_dup(first, &second);
  MPI_Comm_compare(WORLD, second, &comparison);
  CHECK(comparison == MPI_CONGRUENT);
  MPI_Irecv(&second_value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, second, &requests[0]);
  MPI_Barrier(second);
  MPI_Isend(&values[0], 1, MPI_INT, next, 0, first, &requests[1]);
  MPI_Isend(&values[1], 1, MPI_INT, next, 0, second, &requests[2]);
  MPI_Comm_free(&second);
  MPI_Recv(&first_value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, first, MPI_STATUS_IGNORE);
  MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
  CHECK(first_value == 1 && second_value == 2 && second == MPI_COMM_NULL);
  MPI_Comm_free(&first);
}

static void test_split_and_create(void) {
  MPI_Comm child;
  MPI_Group group;
  int child_rank, lowest = rank;
  MPI_Comm_split(WORLD, rank == 0 ? MPI_UNDEFINED : rank % 2, -rank, &child);
  CHECK((child == MPI_COMM_NULL) == (rank == 0));
  if (rank != 0) {
    MPI_Comm_rank(child, &child_rank);
    MPI_Allreduce(MPI_IN_PLACE, &lowest, 1, MPI_INT, MPI_MIN, child);
    CHECK(child_rank == (size - 1 - rank) / 2 && lowest == 2 - rank % 2);
    MPI_Comm_free(&child);
  }
  MPI_Group_incl(world_group, 2, (int[]){size - 1, 1}, &group);
  MPI_Comm_create(WORLD, group, &child);
  MPI_Group_free(&group);
  CHECK((child != MPI_COMM_NULL) == (rank == 1 || rank == size - 1));
  if (child != MPI_COMM_NULL) {
    MPI_Status status;
    int peer;
    MPI_Comm_rank(child, &child_rank);
    MPI_Sendrecv(&rank, 1, MPI_INT, 1 - child_rank, 0, &peer, 1, MPI_INT, MPI_ANY_SOURCE, 0, child, &status);
    CHECK(peer == size - rank && status.MPI_SOURCE == (rank == 1 ? 0 : 1));
    MPI_Comm_free(&child);
  }
}

static int count_deletion(MPI_Comm comm, int key, void* value, void* deletion_count) {
  CHECK(comm != MPI_COMM_NULL && key != MPI_KEYVAL_INVALID && value != NULL);
  ++*(int*)deletion_count;
  return MPI_SUCCESS;
}

static int deletion_count;

static void test_attributes(void) {
  MPI_Comm parent, child;
  int inherited_key, private_key, flag, length, *value;
  char name[MPI_MAX_OBJECT_NAME];
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, count_deletion, &inherited_key, &deletion_count);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &private_key, NULL);
  MPI_Comm_dup(WORLD, &parent);
  MPI_Comm_set_attr(parent, inherited_key, &rank);
  MPI_Comm_set_attr(parent, inherited_key, &size);
  MPI_Comm_set_attr(parent, private_key, &rank);
  MPI_Comm_dup(parent, &child);
  MPI_Comm_get_attr(child, inherited_key, &value, &flag);
  CHECK(flag && value == &size && deletion_count == 1);
  MPI_Comm_get_attr(child, private_key, &value, &flag);
  CHECK(!flag);
  MPI_Comm_delete_attr(parent, inherited_key);
  MPI_Comm_set_attr(MPI_COMM_SELF, inherited_key, &rank);
  const int attached_key = private_key;
  MPI_Comm_free_keyval(&inherited_key);
  MPI_Comm_free_keyval(&private_key);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &private_key, NULL);
  CHECK(private_key != attached_key && MPI_Comm_delete_attr(parent, attached_key) == MPI_SUCCESS);
  MPI_Comm_free_keyval(&private_key);
  MPI_Comm_set_name(child, "child");
  MPI_Comm_get_name(child, name, &length);
  CHECK(strcmp(name, "child") == 0 && length == 5);
  MPI_Comm_free(&child);
  MPI_Comm_free(&parent);
  CHECK(deletion_count == 3 && inherited_key == MPI_KEYVAL_INVALID);
}

static MPI_Comm handled_comm;
static int handled_class;

static void record_error(MPI_Comm* comm, int* error_code, ...) {
  handled_comm = *comm;
  handled_class = get_error_class(*error_code);
}

static void test_error_handlers(void) {
  MPI_Comm parent, child;
  MPI_Errhandler handler;
  char text[MPI_MAX_ERROR_STRING];
  int length, value = 0;
  double real = 0;
  MPI_Comm_dup(WORLD, &parent);
  MPI_Comm_create_errhandler(record_error, &handler);
  MPI_Comm_set_errhandler(parent, handler);
  const MPI_Errhandler installed_handler = handler;
  MPI_Errhandler_free(&handler);
  MPI_Comm_get_errhandler(parent, &handler);
  CHECK(handler == installed_handler);
  MPI_Errhandler_free(&handler);
  MPI_Comm_dup(parent, &child);
  const int error_code = MPI_Bcast(&value, 1, MPI_INT, size, child);
  CHECK(handled_comm == child && handled_class == MPI_ERR_ROOT &&
        get_error_class(error_code) == MPI_ERR_ROOT);
  MPI_Error_string(error_code, text, &length);
  CHECK(length > 0 && length == (int)strlen(text));
  MPI_Allreduce(MPI_IN_PLACE, &real, 1, MPI_DOUBLE, MPI_BXOR, child);
  CHECK(handled_class == MPI_ERR_OP);
  MPI_Comm_call_errhandler(parent, MPI_ERR_OTHER);
  CHECK(handled_comm == parent && handled_class == MPI_ERR_OTHER);
  MPI_Comm_get_errhandler(WORLD, &handler);
  CHECK(handler == MPI_ERRORS_ARE_FATAL);
  MPI_Comm_free(&child);
  MPI_Comm_free(&parent);
}

static void test_persistent_request_outlives_communicator(void) {
  MPI_Comm duplicate;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  int received = -1;
  MPI_Comm_dup(WORLD, &duplicate);
  MPI_Recv_init(&received, 1, MPI_INT, (rank + 1) % size, 0, duplicate, &requests[0]);
  MPI_Send_init(&rank, 1, MPI_INT, (rank + size - 1) % size, 0, duplicate, &requests[1]);
  MPI_Comm_free(&duplicate);
  MPI_Startall(2, requests);
  MPI_Waitall(2, requests, statuses);
  CHECK(received == (rank + 1) % size);
  MPI_Request_free(&requests[0]);
  MPI_Request_free(&requests[1]);
}

int main(int argc, char** argv) {
  int is_initialized, is_finalized;
  MPI_Initialized(&is_initialized);
  start_test(&argc, &argv);
  const double start_time = MPI_Wtime();
  CHECK(!is_initialized);
  MPI_Comm_group(WORLD, &world_group);
  test_groups();
  test_duplicates_are_isolated();
  test_split_and_create();
  test_persistent_request_outlives_communicator();
  test_attributes();
  test_error_handlers();
  MPI_Group_free(&world_group);
  CHECK(MPI_Wtime() > start_time);
  finish_test();
  MPI_Finalized(&is_finalized);
  return is_finalized && deletion_count == 4 ? 0 : 1;
}
