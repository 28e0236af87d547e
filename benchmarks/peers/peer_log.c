#include "peer_log.h"

#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "peer_task.h"

enum { COMMIT_INTERVAL_US = 10000 };

typedef struct {
  char* data;
  size_t size, capacity;
} byte_buffer;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_t commit_thread;
static byte_buffer pending;
static size_t site_counts[SITE_COUNT], total_count;
static bool is_closing;
static FILE *log_file, *commit_file;

static void* run_commit_loop(void* unused) {
  byte_buffer batch = {0};
  for (bool is_last_batch = false; !is_last_batch;) {
    usleep(COMMIT_INTERVAL_US);
    size_t counts[SITE_COUNT];
    pthread_mutex_lock(&mutex);
    const byte_buffer empty = {batch.data, 0, batch.capacity};
    batch = pending;
    pending = empty;
    memcpy(counts, site_counts, sizeof counts);
    is_last_batch = is_closing;
    pthread_mutex_unlock(&mutex);
    if (batch.size == 0) continue;
    check_condition(fwrite(batch.data, batch.size, 1, log_file) == 1 && fflush(log_file) == 0 &&
                        fdatasync(fileno(log_file)) == 0,
                    "cannot write RESULT_LOG");
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    fprintf(commit_file, "%.6f %zu %zu %zu\n", now.tv_sec + now.tv_nsec * 1e-9, counts[0], counts[1],
            counts[2]);
    fflush(commit_file);
  }
  free(batch.data);
  return unused;
}

void open_peer_log(void) {
  const char* path = get_text_parameter("RESULT_LOG");
  char commit_path[PATH_MAX];
  snprintf(commit_path, sizeof commit_path, "%s.commits", path);
  log_file = fopen(path, "w");
  commit_file = fopen(commit_path, "w");
  check_condition(log_file != NULL && commit_file != NULL, "cannot create RESULT_LOG");
  check_condition(pthread_create(&commit_thread, NULL, run_commit_loop, NULL) == 0, "cannot start a thread");
}

bool append_reply(const void* reply) {
  const message_header* header = reply;
  pthread_mutex_lock(&mutex);
  if (pending.size + header->message_size > pending.capacity) {
    pending.capacity = 2 * (pending.size + header->message_size);
    pending.data = realloc(pending.data, pending.capacity);
    check_condition(pending.data != NULL, "cannot grow the result buffer");
  }
  memcpy(pending.data + pending.size, reply, header->message_size);
  pending.size += header->message_size;
  site_counts[header->site_index] += header->unit_count;
  pthread_mutex_unlock(&mutex);
  total_count += header->unit_count;
  return total_count == get_workload()->unit_count;
}

void close_peer_log(void) {
  pthread_mutex_lock(&mutex);
  is_closing = true;
  pthread_mutex_unlock(&mutex);
  pthread_join(commit_thread, NULL);
  fclose(log_file);
  fclose(commit_file);
}
