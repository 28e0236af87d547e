/* Conformance: sends, receives, probes and requests. Every rank talks to its neighbors in a ring. */
#include <pthread.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD

static int next, previous;

static void test_order_across_sizes(void) {
  /* The largest exceeds every eager limit. */
  static const int counts[] = {1, 3000000, 0, 70000, 2, 300};
  enum { kMessageCount = sizeof counts / sizeof *counts };
  int* values = malloc(3000001 * sizeof(int));
  int* received = malloc(3000001 * sizeof(int));
  MPI_Request requests[kMessageCount];
  for (int index = 0; index < 3000000; ++index) values[index] = index + rank;
  for (int index = 0; index < kMessageCount; ++index) {
    MPI_Isend(values, counts[index], MPI_INT, next, index, WORLD, &requests[index]);
  }
  for (int index = 0; index < kMessageCount; ++index) {
    MPI_Status status;
    received[counts[index]] = -1;
    MPI_Recv(received, 3000001, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
    CHECK(status.MPI_SOURCE == previous && status.MPI_TAG == index);
    CHECK(get_count(&status, MPI_INT) == counts[index] && received[counts[index]] == -1);
    for (int element = 0; element < counts[index]; ++element) CHECK(received[element] == element + previous);
  }
  MPI_Waitall(kMessageCount, requests, MPI_STATUSES_IGNORE);
  free(values);
  free(received);
}

static void test_tag_selection(void) {
  int *largest_tag, flag, value;
  MPI_Request requests[2];
  const int values[] = {10, 20};
  MPI_Comm_get_attr(WORLD, MPI_TAG_UB, &largest_tag, &flag);
  CHECK(flag && *largest_tag > 2000000);
  MPI_Isend(&values[0], 1, MPI_INT, next, *largest_tag, WORLD, &requests[0]);
  MPI_Isend(&values[1], 1, MPI_INT, next, 0, WORLD, &requests[1]);
  MPI_Recv(&value, 1, MPI_INT, previous, 0, WORLD, MPI_STATUS_IGNORE);
  CHECK(value == 20);
  MPI_Recv(&value, 1, MPI_INT, previous, *largest_tag, WORLD, MPI_STATUS_IGNORE);
  CHECK(value == 10);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void test_wildcard_master(void) {
  enum { kMessageCount = 500 };
  if (rank != 0) {
    for (int index = 0; index < kMessageCount; ++index) MPI_Send(&index, 1, MPI_INT, 0, rank, WORLD);
    return;
  }
  int* counts = calloc(size, sizeof(int));
  for (int index = 0; index < kMessageCount * (size - 1); ++index) {
    int value;
    MPI_Status status;
    MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
    CHECK(status.MPI_TAG == status.MPI_SOURCE && value == counts[status.MPI_SOURCE]++);
  }
  free(counts);
}

static void test_synchronous_send(void) {
  int value, flag;
  MPI_Request request;
  MPI_Issend(&rank, 1, MPI_INT, next, 1, WORLD, &request);
  MPI_Probe(previous, 1, WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(WORLD);
  MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
  CHECK(!flag);
  MPI_Barrier(WORLD);
  MPI_Recv(&value, 1, MPI_INT, previous, 1, WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(value == previous && request == MPI_REQUEST_NULL);

  MPI_Irecv(&value, 1, MPI_INT, previous, 2, WORLD, &request);
  MPI_Ssend(&next, 1, MPI_INT, next, 2, WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(value == rank);
}

static void test_buffered_send(void) {
  enum { kCount = 1200000 };
  int buffer_size = kCount * (int)sizeof(double) + MPI_BSEND_OVERHEAD, detached_size;
  void *buffer = malloc(buffer_size), *detached;
  double* values = calloc(kCount, sizeof(double));
  MPI_Buffer_attach(buffer, buffer_size);
  values[kCount - 1] = rank;
  MPI_Bsend(values, kCount, MPI_DOUBLE, next, 0, WORLD);
  values[kCount - 1] = -1;
  MPI_Barrier(WORLD);
  MPI_Recv(values, kCount, MPI_DOUBLE, previous, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Buffer_detach(&detached, &detached_size);
  CHECK(values[kCount - 1] == previous && detached == buffer && detached_size == buffer_size);
  free(buffer);
  free(values);
}

static void test_sendrecv(void) {
  long value = rank, received;
  MPI_Status status;
  MPI_Sendrecv_replace(&value, 1, MPI_LONG, next, 0, previous, 0, WORLD, &status);
  CHECK(value == previous && status.MPI_SOURCE == previous);
  MPI_Sendrecv(&value, 1, MPI_LONG, rank, 0, &received, 1, MPI_LONG, rank, 0, WORLD, &status);
  CHECK(received == previous);
  MPI_Sendrecv(&value, 1, MPI_LONG, MPI_PROC_NULL, 0, &received, 1, MPI_LONG, MPI_PROC_NULL, 0, WORLD,
               &status);
  CHECK(status.MPI_SOURCE == MPI_PROC_NULL && status.MPI_TAG == MPI_ANY_TAG &&
        get_count(&status, MPI_LONG) == 0);
}

static void test_probes(void) {
  const long values[] = {1, -2, 3};
  long received[3];
  int flag;
  MPI_Status status;
  MPI_Message first, second;
  MPI_Request requests[3];
  MPI_Iprobe(MPI_ANY_SOURCE, 77, WORLD, &flag, &status);
  CHECK(!flag);
  MPI_Isend(values, 3, MPI_LONG, next, 5, WORLD, &requests[0]);
  MPI_Isend(values + 1, 2, MPI_LONG, next, 5, WORLD, &requests[1]);
  while (!flag) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &flag, &status);
  CHECK(status.MPI_SOURCE == previous && status.MPI_TAG == 5 && get_count(&status, MPI_LONG) == 3);
  MPI_Mprobe(previous, 5, WORLD, &first, &status);
  for (flag = 0; !flag;) MPI_Improbe(previous, 5, WORLD, &flag, &second, &status);
  CHECK(get_count(&status, MPI_LONG) == 2);
  MPI_Mrecv(received, 3, MPI_LONG, &second, &status);
  CHECK(received[0] == -2 && second == MPI_MESSAGE_NULL && get_count(&status, MPI_LONG) == 2);
  MPI_Imrecv(received, 3, MPI_LONG, &first, &requests[2]);
  MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
  CHECK(memcmp(received, values, sizeof values) == 0);
  MPI_Mprobe(MPI_PROC_NULL, 0, WORLD, &first, &status);
  CHECK(first == MPI_MESSAGE_NO_PROC);
  MPI_Mrecv(received, 3, MPI_LONG, &first, &status);
  CHECK(status.MPI_SOURCE == MPI_PROC_NULL);
}

static void test_completion_calls(void) {
  int values[4], indices[4], index, flag, count;
  MPI_Request requests[4];
  MPI_Status statuses[4];
  for (int tag = 0; tag < 4; ++tag) MPI_Irecv(&values[tag], 1, MPI_INT, previous, tag, WORLD, &requests[tag]);
  MPI_Testany(4, requests, &index, &flag, statuses);
  CHECK(!flag && index == MPI_UNDEFINED);
  MPI_Testsome(4, requests, &count, indices, statuses);
  CHECK(count == 0);
  MPI_Barrier(WORLD);
  MPI_Send(&rank, 1, MPI_INT, next, 2, WORLD);
  for (flag = 0; !flag;) MPI_Request_get_status(requests[2], &flag, statuses);
  MPI_Testall(4, requests, &flag, statuses);
  CHECK(!flag && requests[2] != MPI_REQUEST_NULL);
  MPI_Waitany(4, requests, &index, statuses);
  CHECK(index == 2 && statuses[0].MPI_TAG == 2 && requests[2] == MPI_REQUEST_NULL);
  MPI_Barrier(WORLD);
  MPI_Rsend(&rank, 1, MPI_INT, next, 3, WORLD);
  MPI_Waitsome(4, requests, &count, indices, statuses);
  CHECK(count == 1 && indices[0] == 3 && statuses[0].MPI_TAG == 3);
  MPI_Barrier(WORLD);
  MPI_Send(&rank, 1, MPI_INT, next, 1, WORLD);
  MPI_Send(&rank, 1, MPI_INT, next, 0, WORLD);
  for (flag = 0; !flag;) MPI_Testall(4, requests, &flag, statuses);
  CHECK(statuses[1].MPI_TAG == 1 && statuses[2].MPI_TAG == MPI_ANY_TAG && values[0] == previous);
  MPI_Waitany(4, requests, &index, statuses);
  MPI_Waitsome(4, requests, &count, indices, statuses);
  CHECK(index == MPI_UNDEFINED && count == MPI_UNDEFINED);
}

static void test_cancel_and_free(void) {
  int value = -1, is_cancelled;
  MPI_Request request;
  MPI_Status status;
  MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 9, WORLD, &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  CHECK(is_cancelled && value == -1);
  MPI_Barrier(WORLD);
  MPI_Issend(&rank, 1, MPI_INT, next, 9, WORLD, &request);
  MPI_Request_free(&request);
  MPI_Recv(&value, 1, MPI_INT, previous, 9, WORLD, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  CHECK(!is_cancelled && value == previous && request == MPI_REQUEST_NULL);
}

static void test_persistent_requests(void) {
  int value, received;
  MPI_Request requests[2];
  MPI_Send_init(&value, 1, MPI_INT, next, 0, WORLD, &requests[0]);
  MPI_Recv_init(&received, 1, MPI_INT, previous, 0, WORLD, &requests[1]);
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  for (int round = 0; round < 3; ++round) {
    value = round * size + rank;
    MPI_Startall(2, requests);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    CHECK(received == round * size + previous && requests[0] != MPI_REQUEST_NULL);
  }
  MPI_Request_free(&requests[0]);
  MPI_Request_free(&requests[1]);
}

static void test_errors(void) {
  int values[3] = {1, 2, 3}, received[3] = {0, 0, 0};
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK(get_error_class(MPI_Send(values, 1, MPI_INT, size, 0, WORLD)) == MPI_ERR_RANK);
  CHECK(get_error_class(MPI_Send(values, -1, MPI_INT, next, 0, WORLD)) == MPI_ERR_COUNT);
  CHECK(get_error_class(MPI_Send(values, 1, MPI_INT, next, MPI_ANY_TAG, WORLD)) == MPI_ERR_TAG);
  CHECK(get_error_class(MPI_Send(values, 1, MPI_DATATYPE_NULL, next, 0, WORLD)) == MPI_ERR_TYPE);
  CHECK(get_error_class(MPI_Send(NULL, 1, MPI_INT, next, 0, WORLD)) == MPI_ERR_BUFFER);
  CHECK(get_error_class(MPI_Send(values, 1, MPI_INT, next, 0, MPI_COMM_NULL)) == MPI_ERR_COMM);
  MPI_Isend(values, 3, MPI_INT, next, 0, WORLD, &requests[0]);
  CHECK(get_error_class(MPI_Recv(received, 2, MPI_INT, previous, 0, WORLD, statuses)) == MPI_ERR_TRUNCATE);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  MPI_Irecv(received, 2, MPI_INT, previous, 0, WORLD, &requests[1]);
  MPI_Send(values, 3, MPI_INT, next, 0, WORLD);
  CHECK(get_error_class(MPI_Waitall(2, requests, statuses)) == MPI_ERR_IN_STATUS);
  CHECK(get_error_class(statuses[1].MPI_ERROR) == MPI_ERR_TRUNCATE && received[2] == 0);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
}

static void* exchange_on_thread(void* tag_address) {
  const int tag = *(int*)tag_address;
  int is_main;
  MPI_Is_thread_main(&is_main);
  CHECK(!is_main);
  for (int round = 0; round < 20; ++round) {
    int value = round * 100 + tag, received;
    MPI_Sendrecv(&value, 1, MPI_INT, next, tag, &received, 1, MPI_INT, previous, tag, WORLD,
                 MPI_STATUS_IGNORE);
    CHECK(received == value);
  }
  return NULL;
}

static void test_threads(void) {
  pthread_t threads[3];
  int tags[3] = {0, 1, 2};
  for (int index = 0; index < 3; ++index)
    pthread_create(&threads[index], NULL, exchange_on_thread, &tags[index]);
  for (int index = 0; index < 3; ++index) pthread_join(threads[index], NULL);
}

int main(int argc, char** argv) {
  void (*const tests[])(void) = {test_order_across_sizes,
                                 test_tag_selection,
                                 test_wildcard_master,
                                 test_synchronous_send,
                                 test_buffered_send,
                                 test_sendrecv,
                                 test_probes,
                                 test_completion_calls,
                                 test_cancel_and_free,
                                 test_persistent_requests,
                                 test_errors,
                                 test_threads};
  start_test(&argc, &argv);
  next = (rank + 1) % size;
  previous = (rank + size - 1) % size;
  for (size_t index = 0; index < sizeof tests / sizeof *tests; ++index) {
    tests[index]();
    MPI_Barrier(WORLD);
  }
  return finish_test();
}
