/* The memory that the tracer shares with preloaded_opens.c (journal/observer-fast-path.md). */
#pragma once

#include <stdint.h>

/* The filter allows a call that has this value in its unused sixth argument. */
#define LOGGED_CALL_MARKER 0x6d636f70
#define OPEN_LOG_DESCRIPTOR 200 /* In the tracer. */
#define OPEN_LOG_CAPACITY 32768

struct open_log_entry {
  int is_complete, flags;
  char path[248];
};

struct open_log {
  /* From the tracer. Each list has directories with a final slash, and ends with an empty one. */
  int is_enabled;
  int allows_private_updates; /* No copy-on-write, old output or checkpoint needs a stop first. */
  char private_directories[8][256], system_directories[32][256];
  uint32_t entry_count;
  struct open_log_entry entries[OPEN_LOG_CAPACITY];
};
