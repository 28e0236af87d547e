// The functions that the Python client calls through ctypes (docs/internals/python-client.md). They are not a
// public interface. Each returns MC_SUCCESS or an MC_ERR_ code. Values are packed in the native byte order,
// and types are JSON (schema.h). A `reply` is valid until the calling thread's next call.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/bytes.h"
#include "metacomm.h"

namespace metacomm::python {

class CallClient;
class PoolClient;

inline ByteView GetView(const mc_array& array) {
  return {static_cast<const uint8_t*>(array.data), array.length};
}
inline mc_array MakeArray(ByteView bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }
// The text is valid until the calling thread's next call. Invalid UTF-8 is replaced.
mc_array MakeJsonReply(const nlohmann::json& json);

}  // namespace metacomm::python

extern "C" {

// ---- The process that makes the calls. ----

int mc_python_open_client(const char* output_directory, metacomm::python::CallClient** client);
void mc_python_close_client(metacomm::python::CallClient* client);
int mc_python_discard_unstarted_call(metacomm::python::CallClient* client);
// `header` and `parts` are the arguments of ParseCall.
int mc_python_store_first_call(metacomm::python::CallClient* client, const char* header,
                               const mc_array* parts, size_t part_count, int is_sequential,
                               int accepts_changes, int* is_replaced);
int mc_python_check_first_call(metacomm::python::CallClient* client, const char* header,
                               const mc_array* parts, size_t part_count);
// Whether the running `metacomm run` has --accept-changes.
int mc_python_run_accepts_changes(const char* output_directory, int* accepts_changes);
// CallClient::GetProgress, as JSON.
int mc_python_get_progress(metacomm::python::CallClient* client, uint64_t row_count, mc_array* reply);

int mc_python_open_pool(const char* output_directory, int accepts_changes,
                        metacomm::python::PoolClient** client);
void mc_python_close_pool(metacomm::python::PoolClient* client);
void mc_python_wake_pool(metacomm::python::PoolClient* client);
// CallMatcher::AddCall.
int mc_python_add_call(metacomm::python::PoolClient* client, uint64_t call_id, int kind, const char* header,
                       const mc_array* parts, size_t part_count);
int mc_python_abandon_calls(metacomm::python::PoolClient* client);
// Cancels and releases calls, and calls PoolClient::Exchange. `request` and reply[0] are JSON, reply[1] has
// the outcomes, and reply[2] their values.
int mc_python_exchange(metacomm::python::PoolClient* client, const char* request, mc_array* reply);

// Sets output[0] to the argument of ParseResultType and output[1] to the result, unless the function fails.
using mc_python_execute_function = void (*)(const mc_array* row, int is_repetition, double unit_seconds,
                                            mc_array* output);
// Has `execute` reproduce the saved unit of the call's row or, for a table, any saved unit. `reply` is JSON.
int mc_python_check_script(const char* output_directory, const char* header, const mc_array* parts,
                           size_t part_count, uint64_t unit_id, uint64_t row_index,
                           mc_python_execute_function execute, mc_array* reply);

// ---- Ranks. ----

// Serves calls until the Pool is closed, or no call has come for `idle_seconds` if that is not
// 0.
int mc_python_run_master(double idle_seconds);

// Precedes the first unit of each call. `header` is JSON with `options` and `is_table`. The buffers stay
// valid until the next time.
using mc_python_prepare_function = void (*)(const char* header, const mc_array* function,
                                            const mc_array* shared_inputs);
// Must call mc_python_set_result or mc_python_set_failure.
using mc_python_compute_function = void (*)(const void* input, size_t size);
// Exits the process at the end of the ensemble.
int mc_python_run_worker(mc_python_prepare_function prepare, mc_python_compute_function compute);
// `options` is the argument of ParseResultType.
int mc_python_register_result_type(const char* options, size_t* type_index);
int mc_python_set_result(size_t type_index, const uint8_t* value, size_t size);
int mc_python_set_failure(const char* message, int is_host_fault);
// Call it if mc_is_checkpoint_due.
int mc_python_save_checkpoint(const uint8_t* contents, size_t size);
// Calls `accept` if the unit has a checkpoint.
using mc_python_accept_function = void (*)(const void* contents, size_t size);
int mc_python_load_checkpoint(mc_python_accept_function accept);
}
