// The functions for the process that makes the calls. python/metacomm/_library.py has the other end.
#include <fmt/format.h>
#include <unistd.h>

#include "base/files/process_lock.h"
#include "bindings/api_error.h"
#include "bindings/python/call_client.h"
#include "bindings/python/call_listing.h"
#include "bindings/python/call_resources.h"
#include "bindings/python/call_revision.h"
#include "bindings/python/pool_client.h"
#include "bindings/python/script_check.h"
#include "ensemble/identity/process_code.h"
#include "ensemble/master/requested_steering.h"
#include "wire/directory_layout.h"

namespace metacomm::python {

// One thread at a time sends requests.
struct Client {
  const std::string output_directory;
  CallClient calls{output_directory};
  std::optional<PoolClient> pool;
  ScriptCheck check;
  std::unique_ptr<ProcessLock> lock;
};

namespace {

// `parts` has the function, the shared inputs, and then each column. The call refers to their memory.
StoredCall ParseCall(const Json& fields, std::span<const mc_array> parts) {
  const auto get_part = [&](size_t index) { return SharedBytes(nullptr, GetView(parts[index])); };
  const Json& options = fields.at("options");
  StoredCall call{
      .is_table = fields.at("is_table"),
      .row_count = fields.at("row_count"),
      .code_digests = fields.at("code_digests"),
      .definition = {get_part(0), SerializeType(*ParseSchema(options.at("input_schema"))), options.dump()},
      .shared_type = SerializeType(*ParseSchema(options.at("shared_schema"))),
      .shared_inputs = get_part(1),
      .function_record = {fields.at("function_name"), "", false},
      .has_variable_values = fields.at("has_variable_values"),
      .has_undigested_variables = fields.at("has_undigested_variables"),
      .clearing_id = fields.at("clearing_id")};
  for (size_t index = 2; index < parts.size(); ++index) call.columns.push_back(get_part(index));
  return call;
}

// Keeps other scripts from storing a call, and from connecting to the master.
void LockDirectory(Client& client, bool is_required) {
  GetPosixFileSystem().CreateDirectories(client.output_directory);
  // A script that cannot write there only reads saved results.
  if (access(client.output_directory.c_str(), W_OK) != 0) return;
  const std::string path = client.output_directory + "/" + kScriptLock;
  client.lock = ProcessLock::TryAcquire(path);
  if (client.lock || !is_required) return;
  const std::optional<LockHolder> holder = FindLockHolder(path);
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} is in use by another run: a Pool or a call of metacomm.map in {}; close or end "
                          "that one, or use another output directory",
                          client.output_directory, holder ? holder->Describe() : "another process"));
}

// Returns that of the latest master, or 0.
uint64_t ReadEpoch(const std::string& output_directory) {
  try {
    const LogDirectory directory(GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory);
    return directory.ReadPromise().value_or(Promise()).epoch;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kCorruption) throw;
    return 0;
  }
}

Reply AnswerRequest(Client& client, const Json& request, std::span<const mc_array> parts) {
  const std::string operation = request.at("operation");
  StoredCall call = request.contains("call") ? ParseCall(request.at("call"), parts) : StoredCall();
  if (operation == "exchange") return client.pool->Exchange(request);
  if (operation == "get_progress")
    return {client.calls.GetProgress(request.at("row_count"), request.at("tolerates_damage"))};
  if (operation == "run_accepts_changes")
    return {ReadRequestedSteering(client.output_directory).acceptance_id != 0};
  if (operation == "run_recomputes") return {ReadRequestedSteering(client.output_directory).recomputes};
  if (operation == "store_first_call") {
    RepairFirstCall(client.output_directory, call);
    const bool is_sequential =
        request.at("is_sequential") && (call.is_table || IsVersionOfFirstCall(client.output_directory, call));
    return {client.calls.StoreFirstCall(call, is_sequential, request.at("accepts_changes"),
                                        request.at("recomputes"))};
  }
  if (operation == "get_epoch") return {ReadEpoch(client.output_directory)};
  if (operation == "needs_translation") {
    const std::optional<StoredCall> stored = ReadCall(GetCallPath(client.output_directory, 0));
    return {stored && stored->function_record.needs_translation};
  }
  if (operation == "has_log") return {client.calls.RefreshLog(true)};
  if (operation == "list_stored_functions") return {ListStoredFunctions(client.output_directory)};
  if (operation == "read_call_function")
    return {nullptr, ReadCallFunction(client.output_directory, request.at("location"))};
  if (operation == "read_call_rows") return ReadCallRows(client.output_directory, request.at("location"));
  if (operation == "has_provisional_outcomes") return {client.calls.HasProvisionalOutcomes()};
  if (operation == "list_parsed_arguments") return {client.calls.ListParsedArguments()};
  if (operation == "select_saved_units") return {client.calls.SelectSavedUnits(request.at("unit_ids"))};
  if (operation == "begin_check") {
    const Json& unit_id = request.at("unit_id");
    return client.check.Begin(client.output_directory, call,
                              unit_id.is_null() ? std::nullopt : std::optional(unit_id.get<uint64_t>()),
                              request.at("row_index"), request.value("thread_setting", ""));
  }
  if (operation == "continue_check") return client.check.AddExecution(parts);
  if (operation == "add_call") {
    call.definition.function = SharedBytes::Copy(call.definition.function);
    for (SharedBytes& column : call.columns) column = SharedBytes::Copy(column);
    client.pool->matcher().AddCall(request.at("call_id"), std::move(call), request.at("kind"),
                                   ParseCallClass(request.at("resources")), request.at("thread_key"));
  } else if (operation == "check_resources") {
    ParseCallClass(request.at("resources"));
  } else if (operation == "update_calls") {
    client.pool->UpdateCalls(request);
  } else if (operation == "send_heartbeat") {
    client.pool->SendHeartbeat();
  } else if (operation == "abandon_calls") {
    client.pool->matcher().AbandonCalls();
  } else if (operation == "open_pool") {
    client.pool.emplace(client.output_directory,
                        CallMatcher::Options{request.at("accepts_changes"), request.at("recomputes")},
                        client.calls.HasProvisionalOutcomes());
  } else if (operation == "lock_directory") {
    LockDirectory(client, request.at("is_required"));
  } else if (operation == "unlock_directory") {
    client.lock.reset();
  } else if (operation == "check_first_call") {
    client.calls.CheckFirstCall(call);
  } else {
    METACOMM_CHECK(operation == "discard_unstarted_call");
    client.calls.DiscardUnstartedCall();
  }
  return {};
}

}  // namespace

extern "C" {

int mc_python_open(const char* output_directory, Client** client) {
  return GuardApiCall([&] {
    *client = new Client{output_directory};
    return MC_SUCCESS;
  });
}

void mc_python_close(Client* client) { delete client; }

uint64_t mc_python_count_library_loads() { return GetLibraryLoadCount(); }

// Any thread may call it, after the request open_pool.
void mc_python_wake_pool(Client* client) { client->pool->Wake(); }

int mc_python_send_request(Client* client, const char* request, const mc_array* parts, size_t part_count,
                           mc_array* reply) {
  return GuardApiCall(
      [&] { return SetReply(AnswerRequest(*client, Json::parse(request), {parts, part_count}), reply); });
}
}

}  // namespace metacomm::python
