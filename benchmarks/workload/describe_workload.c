/* Prints, as JSON, the properties of a workload that its roofline needs. */
#include <stdio.h>
#include <stdlib.h>
#include <zstd.h>

#include "workload.h"

enum { SAMPLED_BYTE_COUNT = 8 << 20, ZSTD_LEVEL = 3 };

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fputs("usage: describe_workload SPECIFICATION\n", stderr);
    return 2;
  }
  const workload* work = create_workload(arguments[1]);
  double total_seconds = 0, longest_seconds = 0;
  for (uint64_t unit_id = 0; unit_id < work->unit_count; ++unit_id) {
    const double seconds = get_unit_seconds(work, unit_id);
    total_seconds += seconds;
    if (seconds > longest_seconds) longest_seconds = seconds;
  }
  const size_t capacity = ZSTD_compressBound(work->result_size);
  const size_t sample_count = 1 + SAMPLED_BYTE_COUNT / (work->result_size + 10000);
  void *result = calloc(1, work->result_size), *compressed = malloc(capacity);
  double compressed_size = 0;
  for (uint64_t unit_id = 0; unit_id < sample_count; ++unit_id) {
    timed_input input;
    make_unit_input(work, unit_id, &input);
    compute_unit_result(work, &input, result);
    compressed_size += ZSTD_compress(compressed, capacity, result, work->result_size, ZSTD_LEVEL);
  }
  printf("{\"total_seconds\": %f, \"longest_seconds\": %f, \"result_size\": %zu, \"zstd_size\": %f}\n",
         total_seconds, longest_seconds, work->result_size, compressed_size / sample_count);
  free(compressed);
  free(result);
  return 0;
}
