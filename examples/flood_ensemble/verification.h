/* Compares every saved result with one computed locally, on all cores. */
#ifndef VERIFICATION_H
#define VERIFICATION_H

#include <metacomm.h>

/* Returns NULL if `saved_result` is correct, and otherwise the name of a field that is not. */
typedef const char* (*result_checker)(uint64_t unit_id, const void* saved_result, void* context);

/* Prints the first errors and a summary. Returns 0 if units 0 .. unit_count - 1 are all saved and correct,
   and otherwise 1. `check_result` runs in child processes. */
int verify_results(const char* output_directory, uint64_t unit_count, MPI_Datatype result_type,
                   size_t result_size, result_checker check_result, void* context);

#endif
