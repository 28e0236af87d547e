/* The tasks and replies that every peer exchanges, in the host's layout. The environment has the parameters:
   WORKLOAD (see workload.h), BATCH_SIZE (units per task), ZSTD_LEVEL (0 for none) and SITE_INDEX. */
#ifndef PEER_TASK_H
#define PEER_TASK_H

#include <stdbool.h>

#include "workload.h"

enum { SITE_COUNT = 3 };

/* run_task's output has 0x00 and ESCAPE_BYTE as ESCAPE_BYTE, then the byte plus 1. */
enum { ESCAPE_BYTE = 0x01 };

/* In a task it precedes the inputs; in a reply, the results, each of which is a zstd frame if enabled. */
typedef struct {
  uint32_t first_unit;
  uint16_t unit_count;
  uint16_t site_index;
  uint64_t message_size; /* Includes this header. A multiple of 8. */
} message_header;

/* Prints `message` and errno, then exits, unless `condition` holds. */
void check_condition(bool condition, const char* message);

/* Return the value of an environment variable, or exit if it is not set. */
const char* get_text_parameter(const char* name);
long get_integer_parameter(const char* name);

const workload* get_workload(void);
size_t get_task_size(void);
size_t get_reply_capacity(void);

/* Writes the next task, or returns false if none is left. */
bool make_next_task(void* task);

/* Returns the size of the reply. Thread-safe. */
size_t execute_task(const void* task, void* reply);

/* Returns the number of correct results in `reply`. Thread-safe. */
size_t count_correct_results(const void* reply);

#endif
