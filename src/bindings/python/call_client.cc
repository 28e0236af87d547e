#include "bindings/python/call_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "bindings/api_error.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/python_api.h"
#include "bindings/python/schema.h"
#include "ensemble/master/requested_steering.h"
#include "ensemble/master/result_type_selector.h"

namespace metacomm::python {
namespace {

using Json = nlohmann::json;

bool AreEqual(ByteView left, ByteView right) { return std::ranges::equal(left, right); }

// Returns an empty string if the inputs are the same.
std::string CompareInputs(const StoredCall& stored, const StoredCall& call) {
  if (stored.is_table != call.is_table)
    return stored.is_table ? "was a call of metacomm.map" : "was a call of Pool.map";
  if (stored.row_count != call.row_count)
    return fmt::format("had {} inputs, and now has {}", stored.row_count, call.row_count);
  const CallRows stored_rows(stored), rows(call);
  if (!HaveSameSignature(*stored_rows.type(), *rows.type())) {
    return fmt::format("had inputs of the type {}, and now has {}", DescribeType(*stored_rows.type()),
                       DescribeType(*rows.type()));
  }
  AbiConverter converter(stored_rows.type(), GetNativeAbi());
  Bytes stored_row, row;
  for (uint64_t index = 0; index < call.row_count; ++index, stored_row.clear(), row.clear()) {
    stored_rows.AppendRow(index, stored_row);
    rows.AppendRow(index, row);
    if (!AreEqual(converter.Convert(stored_row), row))
      return fmt::format("had another input at index {} (is a random generator not seeded?)", index);
  }
  return "";
}

std::set<std::string> ListChanges(const StoredCall& stored, const StoredCall& call) {
  std::vector<std::pair<std::string, std::string>> digests;
  std::ranges::set_symmetric_difference(stored.code_digests, call.code_digests, std::back_inserter(digests));
  std::set<std::string> changes;
  for (const auto& [description, digest] : digests) changes.insert(description);
  for (const std::string& name : ListChangedFiles(stored, call)) changes.insert("file " + name);
  if (!AreEqual(stored.shared_type, call.shared_type) || !AreEqual(stored.shared_inputs, call.shared_inputs))
    changes.insert("shared");
  if (stored.definition.options != call.definition.options)
    changes.insert("the inputs' containers, result_type, units or precision");
  return changes;
}

}  // namespace

mc_array MakeJsonReply(const Json& json) {
  thread_local std::string text;
  text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  return MakeArray(AsBytes(text));
}

uint64_t CallClient::RefreshLog() {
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
  return reader_ && reader_->state().job ? reader_->state().job->unit_count : 0;
}

std::vector<RetryRequest> CallClient::ListPendingRetries() const {
  if (!reader_ || !reader_->state().job) return {};
  return metacomm::ListPendingRetries(output_directory_, reader_->state());
}

void CallClient::DiscardUnstartedCalls() {
  const std::string directory = GetCallDirectory(output_directory_);
  uint64_t unit_count = RefreshLog();
  for (const RetryRequest& request : ListPendingRetries()) {
    if (const uint64_t round_count = PlanRetry(reader_->state(), request).generation.round_count)
      unit_count = std::min(unit_count, reader_->state().job->round_ends.at(round_count - 1));
  }
  const std::string first_path = GetCallPath(output_directory_, unit_count);
  for (const std::string& name : GetPosixFileSystem().ListDirectory(directory)) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (name.ends_with(".call") && path >= first_path) GetPosixFileSystem().RemoveFile(path);
  }
}

void CallClient::StoreCall(uint64_t first_unit_id, const StoredCall& call, bool accepts_changes) {
  const std::string path = GetCallPath(output_directory_, first_unit_id);
  const std::optional<StoredCall> stored = ReadCall(path);
  new_call_.reset();
  if (first_unit_id == 0) {
    first_call_.is_table = call.is_table;
    first_call_.code_digests = call.code_digests;
    first_call_.file_digests = call.file_digests;
    first_call_.definition.options = call.definition.options;
  } else if (!stored) {
    StoredCall owned_call = call;
    for (SharedBytes& column : owned_call.columns) column = SharedBytes::Copy(column);
    new_call_ = NewCall{first_unit_id,
                        CallRows(owned_call),
                        SerializeChangedDefinition(first_call_, call),
                        accepts_changes,
                        {}};
  }
  if (!stored) {
    if (first_unit_id > 0 || RefreshLog() == 0) return WriteCall(path, call);
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} belongs to another program, or {} was removed; use another output directory",
                            output_directory_, path));
  }
  const std::string subject = first_unit_id == 0 ? "the call in " + output_directory_
                                                 : fmt::format("the call that begins at unit {} of {}",
                                                               first_unit_id, output_directory_);
  if (const std::string difference = CompareInputs(*stored, call); !difference.empty()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("{} {}; repeat its inputs, or use another output directory", subject, difference));
  }
  std::set<std::string> changes = ListChanges(*stored, call);
  if (!accepts_changes && RefreshLog() > 0)
    changes.merge(files_.ListChangedFiles(*reader_, {first_unit_id, first_unit_id + call.row_count}));
  if (changes.empty()) return;
  if (accepts_changes) return WriteCall(path, call);
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} differs in: {}. Use another output directory, or keep its saved results and "
                          "compute the others as a new revision with accept_changes=True",
                          subject, fmt::join(changes, ", ")));
}

void CallClient::SetClosed(bool is_closed) {
  const std::string path = GetClosedMarkerPath(output_directory_);
  if (is_closed) {
    ReplaceFile(path, "", {.is_durable = false});
  } else {
    GetPosixFileSystem().RemoveFile(path);
  }
}

bool CallClient::HaveOneResultType(const RangeSet& units) {
  std::set<uint64_t> type_ids;
  reader_->ScanResults(units, [&](uint64_t, const StoredResult& result) { type_ids.insert(result.type_id); });
  const auto& types = reader_->state().types;
  return std::ranges::all_of(type_ids, [&](uint64_t type_id) {
    return HaveSameStructure(ParseType(types.at(type_id)), ParseType(types.at(*type_ids.begin())));
  });
}

bool CallClient::VerifyNewCall(const RangeSet& units) {
  if (!new_call_ || !reader_ || !reader_->state().job) return true;
  const JobRecord& job = *reader_->state().job;
  const uint64_t begin = new_call_->first_unit_id, end = begin + units.size();
  const auto report_difference = [&](const std::string& difference) {
    if (new_call_->accepts_changes) return false;
    GetPosixFileSystem().RemoveFile(GetCallPath(output_directory_, begin));
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("the call that begins at unit {} of {} {}. Repeat that call, or compute it and all "
                    "later ones again with accept_changes=True",
                    begin, output_directory_, difference));
  };
  if (const auto round_end = std::ranges::upper_bound(job.round_ends, begin);
      round_end != job.round_ends.end() && *round_end != end)
    return report_difference(fmt::format("had {} inputs, and now has {}", *round_end - begin, units.size()));
  Bytes input;
  for (const InputHash& hash : reader_->state().inputs.ListHashes(begin, end)) {
    // Only a master that has this call extends a verified entry.
    if (!new_call_->verified_units.Intersect({hash.begin, hash.end}).empty()) continue;
    uint64_t sum = 0;
    for (uint64_t unit_id = hash.begin; unit_id < hash.end; ++unit_id, input.clear()) {
      AppendPoolInput(new_call_->changed_definition, new_call_->rows, unit_id - begin, input);
      sum += HashInput(unit_id, input);
    }
    if (sum != hash.sum) {
      return report_difference(fmt::format("had another input at index {} to {}, or another function",
                                           hash.begin - begin, hash.end - begin - 1));
    }
    new_call_->verified_units.Insert(hash.begin, hash.end);
  }
  return true;
}

CallClient::Progress CallClient::GetProgress(const RangeSet& units) {
  const auto count_outcomes = [&] {
    if (!reader_) return Progress();
    const LogState& state = reader_->state();
    return Progress{units.Intersect(state.saved_units).size(), units.Intersect(state.failed_units).size()};
  };
  RefreshLog();
  Progress progress = count_outcomes();
  // The master turns results of another type into failures, and may not have done so yet.
  progress.has_ended =
      VerifyNewCall(units) && progress.saved_count + progress.failed_count == units.size() &&
      ListPendingRetries().empty() &&
      (!first_call_.is_table || HaveOneSignature(reader_->state().types) || HaveOneResultType(units));
  return progress;
}

CallClient::Outcomes CallClient::ReadOutcomes(const RangeSet& units, bool reads_values) {
  Outcomes outcomes;
  const LogState& state = reader_->state();
  units.Intersect(state.failed_units).ForEach([&](uint64_t unit_id) {
    outcomes.failures[unit_id] = reader_->ReadFailure(unit_id).message;
  });
  if (!reads_values) return outcomes;
  std::map<uint64_t, AbiConverter> converters;
  reader_->ScanResults(units, [&](uint64_t, const StoredResult& result) {
    auto converter = converters.find(result.type_id);
    if (converter == converters.end()) {
      const TypePtr type = ParseType(state.types.at(result.type_id));
      converter = converters.try_emplace(result.type_id, type, GetNativeAbi()).first;
      outcomes.type = converter->second.type();
    }
    const ByteView value = converter->second.Convert(result.bytes);
    outcomes.values.insert(outcomes.values.end(), value.begin(), value.end());
  });
  return outcomes;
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

int mc_python_discard_unstarted_calls(CallClient* client) {
  return GuardApiCall([&] {
    client->DiscardUnstartedCalls();
    return MC_SUCCESS;
  });
}

int mc_python_store_call(CallClient* client, const char* header, const mc_array* parts, size_t part_count,
                         int accepts_changes) {
  return GuardApiCall([&] {
    const Json fields = Json::parse(header);
    const auto get_part = [&](size_t index) { return SharedBytes(nullptr, GetView(parts[index])); };
    StoredCall call{
        .is_table = fields.at("is_table"),
        .row_count = fields.at("row_count"),
        .code_digests = fields.at("code_digests"),
        .file_digests = fields.at("file_digests"),
        .definition = {get_part(0), SerializeType(*ParseSchema(fields.at("options").at("input_schema"))),
                       fields.at("options").dump()},
        .shared_type = SerializeType(*ParseSchema(fields.at("options").at("shared_schema"))),
        .shared_inputs = get_part(1)};
    for (size_t index = 2; index < part_count; ++index) call.columns.push_back(get_part(index));
    client->StoreCall(fields.at("first_unit_id"), call, accepts_changes != 0);
    return MC_SUCCESS;
  });
}

int mc_python_run_accepts_changes(const char* output_directory, int* accepts_changes) {
  return GuardApiCall([&] {
    *accepts_changes = ReadRequestedSteering(output_directory).acceptance_id != 0;
    return MC_SUCCESS;
  });
}

int mc_python_set_closed(CallClient* client, int is_closed) {
  return GuardApiCall([&] {
    client->SetClosed(is_closed != 0);
    return MC_SUCCESS;
  });
}

int mc_python_get_progress(CallClient* client, uint64_t first_unit_id, uint64_t unit_count, mc_array* reply) {
  return GuardApiCall([&] {
    const CallClient::Progress progress = client->GetProgress({first_unit_id, first_unit_id + unit_count});
    *reply = MakeJsonReply({{"saved_count", progress.saved_count},
                            {"failed_count", progress.failed_count},
                            {"has_ended", progress.has_ended}});
    return MC_SUCCESS;
  });
}

int mc_python_read_outcomes(CallClient* client, uint64_t first_unit_id, uint64_t unit_count, int reads_values,
                            mc_array* reply) {
  return GuardApiCall([&] {
    thread_local CallClient::Outcomes outcomes;
    outcomes = client->ReadOutcomes({first_unit_id, first_unit_id + unit_count}, reads_values != 0);
    reply[0] = MakeJsonReply(
        {{"schema", outcomes.type ? FormatSchema(*outcomes.type) : Json()}, {"failures", outcomes.failures}});
    reply[1] = MakeArray(outcomes.values);
    return MC_SUCCESS;
  });
}
