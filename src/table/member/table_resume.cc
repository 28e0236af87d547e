#include "table/member/table_resume.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

#include "ensemble/identity/legacy_files.h"
#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "result_log/state/completeness.h"
#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/cell_files.h"
#include "table/member/staging/file_cache.h"

namespace metacomm {
namespace {

constexpr std::string_view kSharedInputPrefix = "shared input ";

// A log that cannot be read is left to the master, which may repair it from a replica and checks the job too.
std::optional<LogState> ReadLogState(const std::string& output_directory) {
  try {
    const ResultReader reader(output_directory);
    return reader.state().job ? std::optional(reader.state()) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Results of release 0.2.0 do not tell which shared inputs their members have read.
void AddSharedInputDifferences(const LogState& state, AttributeComparison& comparison) {
  if (state.observation_position == 0 && !state.saved_units.empty())
    std::ranges::move(comparison.shared_input_differences, std::back_inserter(comparison.differences));
}

// A start repairs a damaged table.bin.
std::optional<TableJob> LoadPreviousJob(const std::string& output_directory) {
  try {
    return LoadTableJob(output_directory);
  } catch (const Error& error) {
    LogMessage(error.what());
    return std::nullopt;
  }
}

void UpdateLegacyCode(const TableJob* legacy_job, const std::string& output_directory) {
  LegacyCode code{.paths = ReadLegacyCode(output_directory).paths};
  if (legacy_job != nullptr) {
    for (const InstalledFile& installed : legacy_job->definition.command_files.installed) {
      if (installed.name != kExecutableComponent) code.paths[installed.name] = installed.file.source_path;
    }
  }
  for (const auto& [name, path] : code.paths) {
    if (access(path.c_str(), R_OK) == 0)
      code.digests[name] = InputFileDescriber().DescribeFile(path, name).sha256.substr(0, 16);
  }
  if (!code.paths.empty()) WriteLegacyCode(output_directory, code);
}

RangeSet FindChangedRows(const TableJob& job, const std::optional<TableJob>& previous,
                         uint64_t stored_row_count) {
  if (!previous || previous->members.row_count() < stored_row_count) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "the changed rows are unknown without table.bin; run the original command once to rewrite it");
  }
  RangeSet rows;
  for (uint64_t row = 0; row < stored_row_count; ++row) {
    if (job.members.GetPackedRow(row) != previous->members.GetPackedRow(row)) rows.Insert(row);
  }
  return rows;
}

// Returns the rows that are unchanged, but name a file that has changed since the previous start.
RangeSet FindRowsWithChangedFiles(const TableJob& job, const TableJob& previous) {
  RangeSet rows;
  if (previous.definition.command != job.definition.command) return rows;
  for (uint64_t row = 0; row < std::min(job.cell_file_checksums.size(), previous.cell_file_checksums.size());
       ++row) {
    if (HaveDifferentCellFiles(job, previous, row) &&
        job.members.GetPackedRow(row) == previous.members.GetPackedRow(row))
      rows.Insert(row);
  }
  return rows;
}

bool HasAddedChecks(const MemberDefinition& definition, const MemberDefinition& previous) {
  return (definition.requires_finite_values && !previous.requires_finite_values) ||
         (!definition.check_command.empty() && definition.check_command != previous.check_command);
}

// Retries the results that added checks reject, and drops those that are still on their way.
void ApplyAddedChecks(const LogState& state, const TableResumeOptions& options) {
  RangeSet units = options.find_rejected_results();
  if (!units.empty() && !options.accepts_changes) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("the saved result of unit {} does not pass the added --check or --require-finite, or "
                    "lacks a file that the check reads. Remove the option, or add --accept-changes to "
                    "compute such units again",
                    units.front()));
  }
  if (!units.empty())
    fmt::print(stderr, "metacomm: units {} do not pass the added check, and are computed again\n",
               FormatUnitIds(units));
  units.Insert(AssessCompleteness(state).missing_units);
  if (!units.empty()) options.retry_rows(units);
}

}  // namespace

Fingerprint DescribeTableCode(const TableJob& job) {
  const MemberDefinition& definition = job.definition;
  Fingerprint fingerprint = DescribeCommandCode(definition.command_files, definition.command, false);
  fingerprint["output ABIs"] = fmt::to_string(definition.output_abis);
  return fingerprint;
}

ObservedFile DescribeStagedFile(const InputFile& file, bool is_shared_input) {
  constexpr size_t kDigitCount = 16;
  // Members may begin to read a file because it is newer, as make does. A time in the future shows nothing.
  const Duration time = file.metadata.modification_time;
  return {ObservedFile::Kind::kStaged,
          std::string(is_shared_input ? kSharedInputPrefix : "file ") + file.target,
          std::stoull(file.sha256.substr(0, kDigitCount), nullptr, 16), 0,
          time < std::chrono::system_clock::now().time_since_epoch() ? time : 0s};
}

std::function<std::optional<uint64_t>(const std::string&, bool)> MakeStagedDigestFinder(const TableJob& job) {
  const MemberDefinition& definition = job.definition;
  std::map<std::string, uint64_t> digests;
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      const ObservedFile staged = DescribeStagedFile(file, files == &definition.shared_inputs);
      digests[staged.path] = staged.digest;
    }
  }
  return [digests = std::move(digests), has_one_program = definition.site_programs.empty()](
             const std::string& name, bool is_master_site) -> std::optional<uint64_t> {
    const auto digest = digests.find(name);
    if (name.starts_with(kSharedInputPrefix))
      return digest != digests.end() ? digest->second : kMissingFileDigest;
    // Another site has its own data, but the same scripts.
    const bool is_common = is_master_site || (has_one_program && HasScriptExtension(name));
    return is_common && digest != digests.end() ? std::optional(digest->second) : std::nullopt;
  };
}

std::vector<std::string> ListTableDifferences(const TableJob& job, const std::string& output_directory,
                                              const std::string& stored_attributes) {
  AttributeComparison comparison = CompareJobAttributes(job, stored_attributes);
  // Without a retry, saved results would be exported beside other parameters than their own.
  if (!comparison.stored_row_checksum.empty() && comparison.stored_row_checksum != job.replaced_row_checksum)
    CheckJobAttributes(job, stored_attributes);
  if (!comparison.shared_input_differences.empty()) {
    if (const std::optional<LogState> state = ReadLogState(output_directory))
      AddSharedInputDifferences(*state, comparison);
  }
  return std::move(comparison.differences);
}

void RefuseAddedRows(const TableJob& job, const std::string& output_directory, uint64_t stored_row_count) {
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("{} has {} rows, but the run in {} has {}; add --append to run the new rows too",
                          job.table_path, job.members.row_count(), output_directory, stored_row_count));
}

bool IsExtendedTableJob(const TableJob& job, const TableJob& stored) {
  const auto begins_with = [](const std::vector<uint64_t>& values, const std::vector<uint64_t>& prefix) {
    return std::ranges::mismatch(prefix, values).in1 == prefix.end();
  };
  // A site that is added to a running job may bring its own program.
  MemberDefinition definition = job.definition;
  definition.site_programs = stored.definition.site_programs;
  definition.command_files.directory_identity = stored.definition.command_files.directory_identity;
  definition.repeated_inputs = stored.definition.repeated_inputs;
  const uint64_t row_count = stored.members.row_count();
  return job.members.row_count() >= row_count &&
         job.members.ComputeRowChecksum(row_count) == stored.members.ComputeRowChecksum(row_count) &&
         Serialize(definition) == Serialize(stored.definition) &&
         begins_with(job.input_stamps, stored.input_stamps) &&
         begins_with(job.cell_content_checksums, stored.cell_content_checksums);
}

void InstallTableJob(const TableJob& job, const std::string& output_directory,
                     const TableResumeOptions& options) {
  const std::optional<LogState> state = ReadLogState(output_directory);
  if (!state) return StoreTableJob(job, output_directory);
  const std::optional<TableJob> previous = LoadPreviousJob(output_directory);
  UpdateLegacyCode(previous && state->observation_position == 0 ? &*previous : nullptr, output_directory);
  AttributeComparison comparison = CompareJobAttributes(job, state->job->attributes);
  AddSharedInputDifferences(*state, comparison);
  auto& [row_count, row_checksum, differences, shared_input_differences] = comparison;
  if (const auto master = state->fingerprints.find(""); master != state->fingerprints.end())
    std::ranges::move(ListDifferences(master->second.components, DescribeTableCode(job)),
                      std::back_inserter(differences));
  RangeSet rows = previous ? FindRowsWithChangedFiles(job, *previous).Intersect({0, row_count}) : RangeSet();
  // The observer reports the files of results that are still on their way.
  if (!options.accepts_changes) rows = rows.Intersect(state->saved_units);
  if (!rows.empty())
    differences.push_back("the files that the cells of units " + FormatUnitIds(rows) + " name");
  if (!differences.empty() && !options.accepts_changes) {
    throw Error(ErrorCode::kInvalidArgument,
                FormatRefusal(differences, state->generations.GetRevision()) +
                    (row_checksum.empty() && rows.empty() ? "" : ", which computes the changed rows again"));
  }
  if (row_count < job.members.row_count() && !options.may_append && !options.accepts_changes)
    RefuseAddedRows(job, output_directory, row_count);
  if (previous && HasAddedChecks(job.definition, previous->definition)) ApplyAddedChecks(*state, options);
  if (row_checksum.empty() && rows.empty()) return StoreTableJob(job, output_directory);
  if (!row_checksum.empty()) rows.Insert(FindChangedRows(job, previous, row_count));
  options.retry_rows(rows);
  fmt::print(stderr, "metacomm: the rows of units {} have changed, and are computed again\n",
             FormatUnitIds(rows));
  TableJob revised_job = job;
  revised_job.replaced_row_checksum = row_checksum;
  StoreTableJob(revised_job, output_directory);
}

}  // namespace metacomm
