/* Checks every result in the first SAVED_COUNT units of RESULT_LOG, on all cores. Exits with status 1 if one
   is wrong, missing or saved twice. */
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

#include "peer_task.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static const char *cursor, *log_end;
static size_t saved_count, visited_count;
static bool* is_visited; /* By the first unit of a reply. */
static atomic_size_t correct_count;

static const message_header* take_next_reply(void) {
  const message_header* header = NULL;
  pthread_mutex_lock(&mutex);
  if (visited_count < saved_count) {
    header = (const message_header*)cursor;
    check_condition(cursor + sizeof *header <= log_end && header->message_size >= sizeof *header &&
                        header->message_size <= (size_t)(log_end - cursor) &&
                        header->first_unit < get_workload()->unit_count && !is_visited[header->first_unit],
                    "RESULT_LOG has a truncated, malformed or duplicate reply");
    is_visited[header->first_unit] = true;
    visited_count += header->unit_count;
    cursor += header->message_size;
  }
  pthread_mutex_unlock(&mutex);
  return header;
}

static void* check_replies(void* unused) {
  for (const message_header* reply; (reply = take_next_reply()) != NULL;)
    correct_count += count_correct_results(reply);
  return unused;
}

int main(void) {
  saved_count = (size_t)get_integer_parameter("SAVED_COUNT");
  is_visited = calloc(get_workload()->unit_count, sizeof(bool));
  const int descriptor = open(get_text_parameter("RESULT_LOG"), O_RDONLY);
  const off_t size = lseek(descriptor, 0, SEEK_END);
  cursor = mmap(NULL, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  check_condition(cursor != MAP_FAILED, "cannot read RESULT_LOG");
  log_end = cursor + size;
  const long thread_count = sysconf(_SC_NPROCESSORS_ONLN);
  pthread_t threads[thread_count];
  for (long index = 0; index < thread_count; ++index) {
    check_condition(pthread_create(&threads[index], NULL, check_replies, NULL) == 0, "cannot start a thread");
  }
  for (long index = 0; index < thread_count; ++index) pthread_join(threads[index], NULL);
  printf("verified %zu of %zu results\n", (size_t)correct_count, saved_count);
  return correct_count == saved_count ? 0 : 1;
}
