/* The ensemble API. One executable serves as master and worker; it need not call MPI_Init.
   Functions that return int give MC_SUCCESS or an MC_ERR_ code, which mc_get_last_error describes. */
#ifndef METACOMM_H
#define METACOMM_H

#include <stddef.h>
#include <stdint.h>

#include "mpi.h"

#ifdef __cplusplus
extern "C" {
#endif

#define MC_SUCCESS 0
#define MC_ERR_UNIT_FAILED 1      /* A unit has a durable failure instead of a result. */
#define MC_ERR_INVALID_ARGUMENT 2 /* Invalid usage, or a resume with a different unit count or type. */
#define MC_ERR_STOPPED 3          /* The run stopped before its end, and can be resumed. */
#define MC_ERR_CONVERSION 4       /* The destination type cannot hold a value exactly. */
#define MC_ERR_NOT_FOUND 5        /* No such output directory, field or saved result. */
#define MC_ERR_CORRUPTION 6       /* Stored data is damaged or missing. */
#define MC_ERR_SYSTEM 7           /* A system call or an allocation failed. */

/* The message of the calling thread's latest error. Valid until that thread's next mc_ call. */
const char* mc_get_last_error(void);

/* Record types */

/* A struct member of `count` elements of `type`. With count MC_VARIABLE_LENGTH, the member is an mc_array. */
typedef struct mc_field {
  const char* name;
  size_t offset;
  MPI_Datatype type;
  size_t count;
} mc_field;

#define MC_VARIABLE_LENGTH ((size_t)-1)

/* A variable-length array of `length` elements. */
typedef struct mc_array {
  void* data;
  size_t length;
} mc_array;

/* Describes a struct. `type` may be another record type. The new type needs no MPI_Type_commit. */
int mc_create_record_type(size_t record_size, const mc_field* fields, size_t field_count,
                          MPI_Datatype* record_type);

/* These two annotate a field for compression and export. Call them before `record_type` is used.
   `shape` lists the dimensions, slowest first; their product must equal the field's count. */
int mc_set_field_shape(MPI_Datatype record_type, const char* field_name, const size_t* shape,
                       size_t dimension_count);
int mc_set_field_units(MPI_Datatype record_type, const char* field_name, const char* units);
/* Makes the worker round a float or double field of each result to the nearest multiple of `step`, which
   compresses far better. Call it before `record_type` is used. */
int mc_set_field_precision(MPI_Datatype record_type, const char* field_name, double step);
/* Where the bytes of a result's field stay: "master" (the default), "site" or "temporary", as with store= of
   a table run. handle_result gets NaN, or an empty array, in place of a field that stays at its site; a run
   with handle_result refuses other types. Call it before `record_type` is used. */
int mc_set_field_store(MPI_Datatype record_type, const char* field_name, const char* store);

/* Running */

/* Output buffers are zeroed and aligned to 64 bytes. Every buffer is valid only during its callback.
   All callbacks run on the thread that called mc_run_ensemble.
   A nonzero return from a master callback stops the run, resumably. */
typedef struct mc_ensemble { /* zero-initialize; later members default to zero */
  uint64_t unit_count;       /* unit ids are 0 .. unit_count - 1 */
  MPI_Datatype input_type, result_type;
  /* Master. May be called more than once for a unit, and must give the same input. */
  int (*make_input)(uint64_t unit_id, void* input, void* context);
  /* Worker. A nonzero return is a failed attempt. */
  int (*compute_result)(uint64_t unit_id, const void* input, void* result, void* context);
  /* Master, optional. Called once per unit in each master process, after the outcome is durable, in the order
     of the log; a restarted master replays that order. `status` is MC_SUCCESS, MC_ERR_CONVERSION (saved, but
     this ABI cannot hold it) or MC_ERR_UNIT_FAILED; `result` is NULL unless MC_SUCCESS, and
     mc_get_last_error then gives the reason. Refusals are also counted in the summary. */
  int (*handle_result)(uint64_t unit_id, int status, const void* result, void* context);
  void* context;

  /* Optional, both or neither. The master makes the shared input, which is sent once per site.
     compute_result gets it from mc_get_shared_input. It must be the same in each master process. */
  MPI_Datatype shared_input_type;
  int (*make_shared_input)(void* shared_input, void* context);
  /* Master, optional. Called when units 0 .. unit_count - 1 have been handled. Sets *added_unit_count to the
     size of the next round, or leaves it 0 to end the ensemble. A restarted master replays the rounds. */
  int (*plan_next_round)(uint64_t unit_count, uint64_t* added_unit_count, void* context);
} mc_ensemble;

/* Returns on the master alone, when the ensemble has ended: MC_SUCCESS (0) if every unit has a saved result.
   Workers exit inside it. A program calls it once. */
int mc_run_ensemble(const mc_ensemble* ensemble);

/* In handle_result: adds `count` units with the next ids, which start once it has returned. A restarted
   master replays the outcomes, and the program must then add the same units, with the same inputs. */
int mc_add_units(uint64_t count);

/* In make_input: what the unit needs on each of its nodes, and its priority (docs/resources.md). An invalid
   value also stops the run. */
int mc_set_cores(int core_count);
int mc_set_memory(int64_t byte_count);
int mc_set_gpus(int gpu_count);
int mc_set_nodes(int node_count);
int mc_set_priority(int priority);

/* In a callback: returns `size` zeroed bytes for the data of an mc_array, or NULL if memory is exhausted.
   They are freed once the callback's output has been packed. Thread-safe. */
void* mc_allocate(size_t size);

/* In compute_result: returns the shared input, or NULL if the ensemble has none. */
const void* mc_get_shared_input(void);

/* Checkpoints, in compute_result, from any of its threads. Elsewhere none is due, and none is found. */

/* Hands over the unit's state, from which a later attempt can continue if this one is lost. It copies `value`
   only when a checkpoint is due, so call it after every step. */
int mc_save_checkpoint(const void* value, MPI_Datatype type);
/* Nonzero if mc_save_checkpoint would copy the value now; for a state that is costly to collect. */
int mc_is_checkpoint_due(void);
/* Gives the unit's latest checkpoint, converted exactly, or MC_ERR_NOT_FOUND. After an error, `value` is
   unchanged. The data of an mc_array is valid until compute_result returns. */
int mc_load_checkpoint(void* value, MPI_Datatype type);

/* In a callback: sets the message that is reported if the callback returns nonzero, and returns
   MC_ERR_UNIT_FAILED. Failures are grouped by the first line of their message. */
int mc_set_failure_message(const char* message);

/* Reading. It needs no running job, and sees what was saved before mc_open_results. One thread at a time may
   use an mc_results. The data of an mc_array that was read is valid until the next read or close. */

typedef struct mc_results mc_results;

typedef struct mc_unit_counts {
  uint64_t unit_count, saved_count, failed_count;
} mc_unit_counts;

int mc_open_results(const char* output_directory, mc_results** results);
int mc_get_unit_counts(mc_results* results, mc_unit_counts* counts);

/* Gives MC_ERR_UNIT_FAILED for a failed unit (mc_get_last_error has its message), MC_ERR_NOT_FOUND for a unit
   without an outcome, or MC_ERR_CONVERSION. After an error, `result` is unchanged. */
int mc_read_result(mc_results* results, uint64_t unit_id, MPI_Datatype result_type, void* result);

/* Reads one field, whatever the other fields hold. `field_path` is like "peak" or "reaches[2].length".
   `type` and `count` are as in mc_field. */
int mc_read_field(mc_results* results, uint64_t unit_id, const char* field_path, MPI_Datatype type,
                  size_t count, void* value);

void mc_close_results(mc_results* results);

#ifdef __cplusplus
}
#endif

#endif /* METACOMM_H */
