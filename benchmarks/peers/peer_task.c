#define _GNU_SOURCE
#include "peer_task.h"

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <zstd.h>

static const workload* work;
static size_t batch_size;
static int zstd_level;
static uint16_t site_index;

void check_condition(bool condition, const char* message) {
  if (condition) return;
  fprintf(stderr, "%s: %s (errno: %s)\n", program_invocation_short_name, message, strerror(errno));
  exit(EXIT_FAILURE);
}

const char* get_text_parameter(const char* name) {
  const char* text = getenv(name);
  if (text != NULL) return text;
  fprintf(stderr, "environment variable %s is not set\n", name);
  exit(EXIT_FAILURE);
}

long get_integer_parameter(const char* name) { return atol(get_text_parameter(name)); }

__attribute__((constructor)) static void load_parameters(void) {
  work = create_workload(get_text_parameter("WORKLOAD"));
  batch_size = (size_t)get_integer_parameter("BATCH_SIZE");
  zstd_level = (int)get_integer_parameter("ZSTD_LEVEL");
  site_index = (uint16_t)get_integer_parameter("SITE_INDEX");
}

const workload* get_workload(void) { return work; }

size_t get_task_size(void) { return sizeof(message_header) + batch_size * work->input_size; }

size_t get_reply_capacity(void) {
  const size_t result_capacity =
      zstd_level > 0 ? ZSTD_compressBound(work->result_size) + 8 : work->result_size;
  return sizeof(message_header) + batch_size * result_capacity;
}

bool make_next_task(void* task) {
  static uint64_t next_unit;
  message_header* header = task;
  *header = (message_header){.first_unit = (uint32_t)next_unit, .message_size = get_task_size()};
  for (; header->unit_count < batch_size && next_unit < work->unit_count; ++header->unit_count) {
    make_unit_input(work, next_unit++, (char*)(header + 1) + header->unit_count * work->input_size);
  }
  return header->unit_count > 0;
}

size_t execute_task(const void* task, void* reply) {
  static _Thread_local ZSTD_CCtx* compressor;
  static _Thread_local void* result;
  if (result == NULL) {
    result = calloc(1, work->result_size);
    compressor = ZSTD_createCCtx();
  }
  message_header header = *(const message_header*)task;
  size_t size = sizeof header;
  for (size_t index = 0; index < header.unit_count; ++index) {
    const char* input = (const char*)task + sizeof header + index * work->input_size;
    char* output = (char*)reply + size;
    execute_unit(work, header.first_unit + index, input, zstd_level > 0 ? result : output);
    size += zstd_level > 0 ? ZSTD_compressCCtx(compressor, output, get_reply_capacity() - size, result,
                                               work->result_size, zstd_level)
                           : work->result_size;
  }
  header.site_index = site_index;
  header.message_size = (size + 7) / 8 * 8;
  memcpy(reply, &header, sizeof header);
  return header.message_size;
}

size_t count_correct_results(const void* reply) {
  const message_header* header = reply;
  const char *cursor = (const char*)(header + 1), *end = (const char*)reply + header->message_size;
  void* result = malloc(work->result_size);
  size_t correct_count = 0;
  for (size_t index = 0; index < header->unit_count; ++index) {
    const size_t size =
        zstd_level > 0 ? ZSTD_findFrameCompressedSize(cursor, end - cursor) : work->result_size;
    if (size > (size_t)(end - cursor)) break;
    if (zstd_level == 0) {
      memcpy(result, cursor, size);
    } else if (ZSTD_decompress(result, work->result_size, cursor, size) != work->result_size) {
      break;
    }
    correct_count += check_unit_result(work, header->first_unit + index, result) == NULL;
    cursor += size;
  }
  free(result);
  return correct_count;
}
