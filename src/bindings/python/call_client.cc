#include "bindings/python/call_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "bindings/api_error.h"
#include "bindings/python/call_comparison.h"
#include "bindings/python/legacy_call_files.h"
#include "bindings/python/python_api.h"
#include "bindings/python/schema.h"
#include "ensemble/master/requested_steering.h"
#include "ensemble/master/result_type_selector.h"

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

}  // namespace

mc_array MakeJsonReply(const Json& json) {
  thread_local std::string text;
  text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  return MakeArray(AsBytes(text));
}

bool CallClient::RefreshLog() {
  try {
    if (reader_) {
      reader_->Refresh();
    } else {
      reader_.emplace(output_directory_);
    }
  } catch (const Error& error) {
    reader_.reset();
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  return reader_ && reader_->state().job;
}

std::vector<RetryRequest> CallClient::ListPendingRetries() const {
  if (!reader_ || !reader_->state().job) return {};
  return metacomm::ListPendingRetries(output_directory_, reader_->state());
}

bool CallClient::HasPendingRetries() {
  try {
    RefreshLog();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kCorruption) throw;
  }
  return !ListPendingRetries().empty();
}

void CallClient::DiscardUnstartedCall() {
  if (!RefreshLog()) GetPosixFileSystem().RemoveFile(GetCallPath(output_directory_, 0));
}

bool CallClient::StoreFirstCall(StoredCall call, bool is_sequential, bool accepts_changes) {
  const std::string path = GetCallPath(output_directory_, 0), subject = DescribeCall(output_directory_, 0);
  const std::optional<StoredCall> stored = ReadCall(path);
  if (!stored && RefreshLog()) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} belongs to another program, or {} was removed; use another output directory",
                            output_directory_, path));
  }
  if (stored && (call.is_table || stored->is_table || (is_sequential && stored->row_count > 0))) {
    if (const std::string difference = CompareInputs(*stored, call); !difference.empty())
      throw Error(ErrorCode::kInvalidArgument, FormatInputRefusal(subject, difference));
  } else if (!call.is_table) {
    // The log has the rows of a Pool.
    call.row_count = 0;
    for (SharedBytes& column : call.columns) column = {};
  }
  if (!stored) {
    WriteCall(path, call);
    return false;
  }
  std::set<std::string> changes = is_sequential ? ListChanges(*stored, call) : std::set<std::string>();
  if (!HaveSameSharedInputs(*stored, call)) changes.insert("shared");
  ExcludeLegacyOutputs(output_directory_);
  if (is_sequential && !stored->file_digests.empty() && RefreshLog())
    changes.merge(files_.ListChangedNamedFiles(reader_->state(), *stored));
  if (call.is_table && !accepts_changes && RefreshLog())
    changes.merge(files_.ListChangedFiles(reader_->state(), {0, stored->row_count}));
  if (!changes.empty() && !accepts_changes)
    throw Error(ErrorCode::kInvalidArgument, FormatChangeRefusal(subject, changes));
  if (changes.empty() && call.row_count <= stored->row_count) return false;
  // What does not differ keeps its stored form, which the log's fingerprint describes.
  StoredCall revised_call = *stored;
  if (changes.empty()) {
    std::tie(revised_call.row_count, revised_call.columns) = std::tie(call.row_count, call.columns);
  } else if (!is_sequential) {
    std::tie(revised_call.shared_type, revised_call.shared_inputs) =
        std::tie(call.shared_type, call.shared_inputs);
  } else {
    revised_call = call;
  }
  WriteCall(path, revised_call);
  return true;
}

void CallClient::CheckFirstCall(const StoredCall& call) const {
  StoredCall stored = ReadCall(GetCallPath(output_directory_, 0)).value_or(call);
  stored.row_count = std::min(stored.row_count, call.row_count);
  std::string refusal = DescribeRefusal(output_directory_, 0, stored, call);
  if (!HaveSameSharedInputs(stored, call))
    refusal = FormatChangeRefusal(DescribeCall(output_directory_, 0), {"shared"});
  if (!refusal.empty()) throw Error(ErrorCode::kInvalidArgument, refusal);
}

bool CallClient::HaveOneResultType(const RangeSet& units) {
  std::set<uint64_t> type_ids;
  reader_->ScanResults(units, [&](uint64_t, const StoredResult& result) { type_ids.insert(result.type_id); });
  const auto& types = reader_->state().types;
  return std::ranges::all_of(type_ids, [&](uint64_t type_id) {
    return HaveSameStructure(ParseType(types.at(type_id)), ParseType(types.at(*type_ids.begin())));
  });
}

CallClient::Progress CallClient::GetProgress(uint64_t row_count) {
  if (!RefreshLog()) return {};
  const LogState& state = reader_->state();
  const RangeSet units = RangeSet(0, row_count).Subtract(state.withdrawn_units);
  Progress progress{units.Intersect(state.saved_units).size(), units.Intersect(state.failed_units).size()};
  // The master turns results of another type into failures, and may not have done so yet.
  progress.has_ended = progress.saved_count + progress.failed_count == units.size() &&
                       ListPendingRetries().empty() &&
                       (HaveOneSignature(state.types) || HaveOneResultType(units));
  return progress;
}

StoredCall ParseCall(const char* header, std::span<const mc_array> parts) {
  const Json fields = Json::parse(header);
  const auto get_part = [&](size_t index) { return SharedBytes(nullptr, GetView(parts[index])); };
  StoredCall call{
      .is_table = fields.at("is_table"),
      .row_count = fields.at("row_count"),
      .code_digests = fields.at("code_digests"),
      .definition = {get_part(0), SerializeType(*ParseSchema(fields.at("options").at("input_schema"))),
                     fields.at("options").dump()},
      .shared_type = SerializeType(*ParseSchema(fields.at("options").at("shared_schema"))),
      .shared_inputs = get_part(1)};
  for (size_t index = 2; index < parts.size(); ++index) call.columns.push_back(get_part(index));
  return call;
}

}  // namespace metacomm::python

using namespace metacomm;
using namespace metacomm::python;

int mc_python_open_client(const char* output_directory, CallClient** client) {
  return GuardApiCall([&] {
    *client = new CallClient(output_directory);
    return MC_SUCCESS;
  });
}

void mc_python_close_client(CallClient* client) { delete client; }

int mc_python_discard_unstarted_call(CallClient* client) {
  return GuardApiCall([&] {
    client->DiscardUnstartedCall();
    return MC_SUCCESS;
  });
}

int mc_python_store_first_call(CallClient* client, const char* header, const mc_array* parts,
                               size_t part_count, int is_sequential, int accepts_changes, int* is_replaced) {
  return GuardApiCall([&] {
    *is_replaced = client->StoreFirstCall(ParseCall(header, {parts, part_count}), is_sequential != 0,
                                          accepts_changes != 0);
    return MC_SUCCESS;
  });
}

int mc_python_check_first_call(CallClient* client, const char* header, const mc_array* parts,
                               size_t part_count) {
  return GuardApiCall([&] {
    client->CheckFirstCall(ParseCall(header, {parts, part_count}));
    return MC_SUCCESS;
  });
}

int mc_python_run_accepts_changes(const char* output_directory, int* accepts_changes) {
  return GuardApiCall([&] {
    *accepts_changes = ReadRequestedSteering(output_directory).acceptance_id != 0;
    return MC_SUCCESS;
  });
}

int mc_python_get_progress(CallClient* client, uint64_t row_count, mc_array* reply) {
  return GuardApiCall([&] {
    const CallClient::Progress progress = client->GetProgress(row_count);
    *reply = MakeJsonReply({{"saved_count", progress.saved_count},
                            {"failed_count", progress.failed_count},
                            {"has_ended", progress.has_ended}});
    return MC_SUCCESS;
  });
}
