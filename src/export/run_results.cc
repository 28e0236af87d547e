#include "export/run_results.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "export/variable_union.h"

namespace metacomm {
namespace {

std::unique_ptr<ResultReader> OpenReader(const std::string& output_directory) {
  try {
    auto reader = std::make_unique<ResultReader>(output_directory);
    if (reader->state().job) return reader;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  throw Error(ErrorCode::kInvalidArgument,
              output_directory + " has no result log; expected the --output directory of an ensemble run");
}

}  // namespace

RunResults::RunResults(const std::string& output_directory)
    : output_directory_(output_directory), reader_(OpenReader(output_directory)) {
  const JobRecord& job = *state().job;
  const TypePtr job_type = ParseType(job.result_type);
  const bool is_table_run = AreTableJobAttributes(job.attributes);
  for (const auto& [type_id, description] : state().types) {
    const TypePtr type = ParseType(description);
    if (is_table_run || HaveSameSignature(*type, *job_type)) layouts_.emplace(type_id, type);
  }
  if (is_table_run) UniteLayouts();
  job_layout_ = is_table_run && !layouts_.empty() ? &layouts_.begin()->second
                                                  : &layouts_.emplace(job_type->id(), job_type).first->second;
  if (is_table_run) {
    table_job_ = LoadTableJob(output_directory);
    if (!table_job_) {
      throw Error(
          ErrorCode::kNotFound,
          output_directory + "/table.bin is missing; repeat the `metacomm run` command to rewrite it");
    }
    CheckJobAttributes(*table_job_, job.attributes);
  }
  const std::string description_path = output_directory + "/job/job.json";
  if (access(description_path.c_str(), R_OK) == 0) {
    for (const SiteDescription& site : ParseJobDescription(ReadFile(description_path)).sites) {
      site_names_.push_back(site.name);
    }
  }
}

void RunResults::UniteLayouts() {
  const auto is_like_first = [&](const auto& entry) {
    return HaveSameSignature(*entry.second.type(), *layouts_.begin()->second.type());
  };
  if (std::ranges::all_of(layouts_, is_like_first)) return;
  // The type of a result that was discarded must not shape the export.
  std::set<uint64_t> type_ids;
  std::vector<ResultLayout> used_layouts;
  reader_->ScanResults(state().saved_units, [&](uint64_t, const StoredResult& result) {
    if (type_ids.insert(result.type_id).second) used_layouts.push_back(layouts_.at(result.type_id));
  });
  const std::vector<ResultVariable> variables = UniteVariables(used_layouts);
  layouts_.clear();
  for (const ResultLayout& layout : used_layouts)
    layouts_.try_emplace(layout.type()->id(), layout, variables);
}

const TableJob& RunResults::RequireTableJob(std::string_view command) const {
  if (table_job_) return *table_job_;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} needs a run with --table, but {} has none", command, output_directory_));
}

const ResultLayout& RunResults::GetLayout(uint64_t type_id) const {
  if (const auto layout = layouts_.find(type_id); layout != layouts_.end()) return layout->second;
  throw Error(ErrorCode::kConversion,
              fmt::format("a result has the type {:016x}, whose fields differ from the job's result type {}",
                          type_id, DescribeType(*job_layout_->type())));
}

std::string RunResults::GetSiteName(SiteIndex site) const {
  return site < site_names_.size() ? site_names_[site] : std::to_string(site);
}

}  // namespace metacomm
