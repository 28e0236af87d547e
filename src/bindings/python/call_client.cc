#include "bindings/python/call_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "bindings/python/call_comparison.h"
#include "datatype/field_attributes.h"
#include "ensemble/master/requested_steering.h"
#include "upgrade/python_named_files.h"

namespace metacomm::python {

bool CallClient::RefreshLog(bool tolerates_damage) {
  try {
    if (reader_) {
      reader_->Refresh();
    } else {
      reader_.emplace(output_directory_);
    }
  } catch (const Error& error) {
    reader_.reset();
    // A master repairs a damaged log from its replicas, or else stops and names the damage.
    if (error.code() != ErrorCode::kNotFound && !(tolerates_damage && error.code() == ErrorCode::kCorruption))
      throw;
  }
  return reader_ && reader_->state().job;
}

bool CallClient::HasProvisionalOutcomes() {
  if (!RefreshLog(true)) return false;
  const auto is_provisional = [](const auto& entry) { return !entry.second.units.empty(); };
  return std::ranges::any_of(reader_->state().contexts.contexts(), is_provisional) ||
         !reader_->state().ListPendingRewrites().empty() ||
         !ListPendingRetries(output_directory_, reader_->state()).empty();
}

Json CallClient::ListParsedArguments() {
  if (!RefreshLog(true)) return parsed_arguments_;
  for (const auto& [type_id, description] : reader_->state().types) {
    if (!visited_type_ids_.insert(type_id).second) continue;
    const TypePtr type = ParseType(description);
    if (type->fields().empty() || !type->fields()[0].attributes.contains(kCommandLineAttribute)) continue;
    const std::string& record = type->fields()[0].attributes.at(kCommandLineAttribute);
    parsed_arguments_[record.substr(0, record.find(':'))].insert(record.substr(record.find(':') + 1));
  }
  return parsed_arguments_;
}

void CallClient::DiscardUnstartedCall() {
  if (!RefreshLog()) GetPosixFileSystem().RemoveFile(GetCallPath(output_directory_, 0));
}

bool CallClient::StoreFirstCall(StoredCall call, bool is_sequential, bool accepts_changes, bool recomputes) {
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
  if (!recomputes && call.definition.options != stored->definition.options && RefreshLog() &&
      !reader_->state().saved_units.empty()) {
    const LogState& state = reader_->state();
    const TypePtr type = ParseType(state.types.at(reader_->ReadResult(state.saved_units.front()).type_id));
    std::string refusal = CompareStores(subject, *type, call);
    if (refusal.empty() && call.is_table) refusal = CompareResultOptions(subject, *stored, call);
    if (!refusal.empty()) throw Error(ErrorCode::kInvalidArgument, refusal);
  }
  std::set<std::string> changes = is_sequential ? ListChanges(*stored, call) : std::set<std::string>();
  if (!HaveSameSharedInputs(*stored, call)) changes.insert("shared");
  upgrade::ExcludeNamedOutputs(output_directory_);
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
    revised_call.function_record.needs_translation = stored->function_record.needs_translation;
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

Json CallClient::GetProgress(uint64_t row_count, bool tolerates_damage) {
  if (!RefreshLog(tolerates_damage)) return {{"saved_count", 0}, {"failed_count", 0}, {"has_ended", false}};
  const LogState& state = reader_->state();
  const RangeSet units = RangeSet(0, row_count).Subtract(state.withdrawn_units);
  const uint64_t saved_count = units.Intersect(state.saved_units).size();
  const uint64_t failed_count = units.Intersect(state.failed_units).size();
  const bool has_ended =
      saved_count + failed_count == units.size() && ListPendingRetries(output_directory_, state).empty();
  return {{"saved_count", saved_count}, {"failed_count", failed_count}, {"has_ended", has_ended}};
}

std::vector<uint64_t> CallClient::SelectSavedUnits(std::vector<uint64_t> unit_ids) {
  const RangeSet units = RefreshLog(true) ? reader_->state().saved_units : RangeSet();
  std::erase_if(unit_ids, [&](uint64_t unit_id) { return !units.Contains(unit_id); });
  return unit_ids;
}

}  // namespace metacomm::python
