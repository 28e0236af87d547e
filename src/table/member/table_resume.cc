#include "table/member/table_resume.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

#include "ensemble/master/generations/retry_request.h"
#include "result_log/reader/result_reader.h"
#include "result_log/reader/verification.h"
#include "table/member/live_files.h"
#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/cell_files.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/member_inputs.h"
#include "table/member/table_update.h"
#include "upgrade/unobserved_results.h"

namespace metacomm {
namespace {

// A start repairs a damaged table.bin.
std::optional<StoredTable> LoadPreviousTable(const std::string& output_directory,
                                             const std::optional<LogState>& state) {
  try {
    return LoadLoggedTable(output_directory, state ? state->job->attributes : "");
  } catch (const Error& error) {
    LogMessage(error.what());
    return std::nullopt;
  }
}

// Returns the paths of the installed code other than the executable, by component name.
std::map<std::string, std::string> ListInstalledCode(const TableJob& job) {
  std::map<std::string, std::string> paths;
  for (const InstalledFile& installed : job.definition.command_files.installed) {
    if (installed.name != kExecutableComponent) paths[installed.name] = installed.file.source_path;
  }
  return paths;
}

std::string DigestInstalledFile(const std::string& path) {
  return InputFileDescriber().DescribeFile(path, path).sha256.substr(0, 16);
}

RangeSet FindChangedRows(const TableJob& job, const TableJob* previous,
                         const std::string& stored_attributes) {
  const AttributeComparison comparison = CompareJobAttributes(job, stored_attributes);
  const uint64_t row_count = comparison.stored_row_count;
  // With replaced_row_checksum, an earlier release has queued a retry of the rows that differ from the log's.
  if (previous == nullptr || previous->members.row_count() < row_count ||
      (previous->replaced_row_checksum != comparison.stored_row_checksum &&
       !CompareJobAttributes(*previous, stored_attributes).stored_row_checksum.empty())) {
    throw Error(ErrorCode::kInvalidArgument,
                "the changed rows are unknown, because the output directory lacks the table of its results; "
                "run the original command once to store it, or add --recompute");
  }
  RangeSet rows;
  for (uint64_t row = 0; row < row_count; ++row) {
    if (job.members.GetPackedRow(row) != previous->members.GetPackedRow(row)) rows.Insert(row);
  }
  return rows;
}

// Returns the rows that are unchanged, but name a file that has changed since the previous start.
RangeSet FindRowsWithChangedFiles(const TableJob& job, const TableJob& previous) {
  // Another command may name other files too.
  std::optional<TableJob> unchanged_job;
  if (previous.definition.command != job.definition.command && !previous.cell_file_checksums.empty()) {
    unchanged_job = {.working_directory = job.working_directory,
                     .definition = previous.definition,
                     .members = previous.members,
                     .keeps_input_links = previous.keeps_input_links};
    ComputeCellFileChecksums(*unchanged_job);
  }
  RangeSet rows;
  for (uint64_t row = 0;
       row < std::min<uint64_t>(job.members.row_count(), previous.cell_file_checksums.size()); ++row) {
    if (HaveDifferentCellFiles(unchanged_job ? *unchanged_job : job, previous, row) &&
        job.members.GetPackedRow(row) == previous.members.GetPackedRow(row))
      rows.Insert(row);
  }
  return rows;
}

// Releases up to 0.3.0 have also logged the files behind a link to a directory around it.
std::string ResolveLinks(const std::filesystem::path& target, const InputLinks& links) {
  std::filesystem::path resolved_target;
  for (const std::filesystem::path& name : target) {
    resolved_target = (resolved_target / name).lexically_normal();
    if (const auto link = links.find(resolved_target); link != links.end() && link->second.is_internal)
      resolved_target = link->second.destination;
  }
  return resolved_target;
}

bool HaveSameInputOptions(const TableJob& job, const TableJob& previous) {
  return Serialize(job.definition.member_inputs) == Serialize(previous.definition.member_inputs);
}

// Other --input options give every member another input. If it still has the earlier files, this returns the
// rows in which those have changed.
std::optional<RangeSet> FindRowsWithChangedInputs(const TableJob& job, const TableJob& previous) {
  for (const MemberInputOption& input : previous.definition.member_inputs) {
    if (std::ranges::count(job.definition.member_inputs, input.source, &MemberInputOption::source) == 0)
      return std::nullopt;
  }
  RangeSet rows;
  if (previous.input_stamps.empty()) return rows;
  TableJob unchanged_job = previous;
  unchanged_job.working_directory = job.working_directory;
  try {
    const std::vector<uint64_t> stamps = MemberInputReader(unchanged_job).ComputeAllStamps();
    for (uint64_t row = 0; row < stamps.size(); ++row) {
      if (stamps[row] != previous.input_stamps[row]) rows.Insert(row);
    }
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
  return rows;
}

// Returns the rows whose --input files differ from those that a master has compared with its log, or nullopt
// if only the master's audit can tell.
std::optional<RangeSet> FindRowsWithEditedInputs(const TableJob& job, const TableJob& previous,
                                                 const LogState& state) {
  if (job.has_time_stamps || previous.has_time_stamps ||
      job.keeps_input_links != previous.keeps_input_links || !HaveSameInputOptions(job, previous) ||
      state.inputs.verified_version != ComputeInputVersion(previous))
    return std::nullopt;
  RangeSet rows;
  for (uint64_t row = 0; row < std::min(job.input_stamps.size(), previous.input_stamps.size()); ++row) {
    if (job.input_stamps[row] != previous.input_stamps[row]) rows.Insert(row);
  }
  return rows;
}

void ApplyAddedChecks(const ResultChecks& checks, const TableResumeOptions& options, TableUpdate& update) {
  const CheckOutcome outcome = options.check_saved_results(checks);
  const RangeSet& units = outcome.rejected_units;
  if (!units.empty() && !options.accepts_changes) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "the saved result of unit {} does not pass the added --check or --require-finite{}. Remove "
            "the option, or add --accept-changes to compute such units again",
            units.front(), outcome.rejection));
  }
  if (!units.empty())
    fmt::print(stderr, "metacomm: units {} do not pass the added check, and are computed again\n",
               FormatUnitIds(units));
  update.units.Insert(units);
  update.has_added_checks = true;
  update.checked_units = outcome.checked_units;
  update.checked_position = outcome.position;
}

// Refuses the differences that `options` do not allow, and plans which rows run again.
TableUpdate PlanRowUpdate(const TableJob& job, const TableJob* previous, const LogState& state,
                          const std::string& output_directory, const TableResumeOptions& options) {
  auto [row_count, row_checksum, differences, shared_input_differences] =
      CompareJobAttributes(job, state.job->attributes);
  if (const auto master = state.fingerprints.find(""); master != state.fingerprints.end())
    std::ranges::move(ListDifferences(master->second.components, DescribeTableCode(job)),
                      std::back_inserter(differences));
  RangeSet rows =
      previous != nullptr ? FindRowsWithChangedFiles(job, *previous).Intersect({0, row_count}) : RangeSet();
  // The observer reports the files of results that are still on their way.
  if (!options.accepts_changes) rows = rows.Intersect(state.saved_units);
  if (!rows.empty())
    differences.push_back("the files that the cells of units " + FormatUnitIds(rows) + " name");
  // The master's audit compares whole leases, and only those that it has hashed since the last such edit.
  const std::optional<RangeSet> edited_rows = previous != nullptr && !job.definition.member_inputs.empty()
                                                  ? FindRowsWithEditedInputs(job, *previous, state)
                                                  : std::nullopt;
  if (edited_rows && !options.accepts_changes) {
    const RangeSet saved_rows = edited_rows->Intersect(state.saved_units);
    if (!saved_rows.empty()) differences.push_back("inputs (among units " + FormatUnitIds(saved_rows) + ")");
    rows.Insert(saved_rows);
  }
  // The master logs appended rows before it compares the inputs.
  if (previous != nullptr && row_count < job.members.row_count() && !options.accepts_changes &&
      HasOtherSiteReadTable(job, *previous, output_directory))
    differences.push_back("file " + job.table_path + ", which its members read");
  TableUpdate update;
  bool recomputes_all = false;
  if (previous != nullptr && !job.definition.member_inputs.empty() && !HaveSameInputOptions(job, *previous)) {
    const std::optional<RangeSet> changed_rows = FindRowsWithChangedInputs(job, *previous);
    update.forgets_inputs = changed_rows.has_value();
    recomputes_all = !changed_rows;
    rows.Insert(changed_rows.value_or(RangeSet()).Intersect({0, row_count}));
  }
  if (!differences.empty() && !options.accepts_changes) {
    throw Error(ErrorCode::kInvalidArgument,
                FormatRefusal(differences, state.generations.GetRevision()) +
                    (recomputes_all ? ", which computes every row again that gets other --input files"
                     : row_checksum.empty() && rows.empty() ? ""
                                                            : ", which computes the changed rows again"));
  }
  if (row_count < job.members.row_count() && !options.may_append && !options.accepts_changes)
    RefuseAddedRows(job, output_directory, row_count);
  if (!row_checksum.empty() && !options.recomputes) {
    rows.Insert(FindChangedRows(job, previous, state.job->attributes));
    update.replaced_row_checksum = row_checksum;
  }
  if (edited_rows && options.accepts_changes && !options.recomputes) {
    rows.Insert(edited_rows->Intersect({0, row_count}));
    update.forgets_inputs = !rows.empty();
  }
  if (!rows.empty() && !options.recomputes)
    fmt::print(stderr, "metacomm: the rows of units {} have changed, and are computed again\n",
               FormatUnitIds(rows));
  update.units = std::move(rows);
  return update;
}

}  // namespace

// A log that cannot be read is left to the master, which may repair it from a replica and checks the job too.
std::optional<LogState> ReadLogState(const std::string& output_directory) {
  try {
    const ResultReader reader(output_directory, UnitScope::kAll);
    return reader.state().job ? std::optional(reader.state()) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void CheckAdoptedCode(const LogLineage& lineage, const Fingerprint& fingerprint, bool is_study) {
  const std::vector<std::string> differences = ListDifferences(lineage.master_fingerprint, fingerprint);
  if (!differences.empty())
    throw Error(ErrorCode::kInvalidArgument, FormatRefusal(differences, lineage.revision, is_study));
}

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

std::vector<std::string> ListFirstRowPaths(const MemberTable& table, uint64_t row_index,
                                           const std::string& path) {
  // A short cell may occur in a path many times by chance.
  constexpr size_t kMaxVariantCount = 4096;
  if (row_index >= table.row_count()) return {};
  std::vector<std::string_view> first_cells, cells;
  SplitPackedRow(table.GetPackedRow(0), first_cells);
  SplitPackedRow(table.GetPackedRow(row_index), cells);
  std::vector<std::string> paths = {path};
  for (size_t column = 0; column < cells.size() && paths.size() < kMaxVariantCount; ++column) {
    const std::string_view cell = cells[column], first_cell = first_cells[column];
    if (cell.empty() || cell == first_cell) continue;
    // Each occurrence alone, and all of them.
    for (const std::string& variant : std::vector(paths)) {
      std::string replaced_prefix;
      size_t end = 0;
      for (size_t begin = 0; (begin = variant.find(cell, end)) != std::string::npos;
           end = begin + cell.size()) {
        paths.push_back(std::string(variant).replace(begin, cell.size(), first_cell));
        replaced_prefix.append(variant, end, begin - end).append(first_cell);
      }
      if (variant.find(cell) != variant.rfind(cell)) paths.push_back(replaced_prefix + variant.substr(end));
    }
  }
  return {paths.begin() + 1, paths.end()};
}

std::set<std::string> ListStagedCode(const TableJob& job) {
  const MemberDefinition& definition = job.definition;
  std::set<std::string> names;
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if ((file.metadata.mode & S_IXUSR) != 0 || file.metadata.mode == 0 || file.target.ends_with(".so") ||
          file.target.find(".so.") != std::string::npos)
        names.insert(DescribeStagedFile(file, files == &definition.shared_inputs).path);
    }
  }
  return names;
}

std::function<std::optional<uint64_t>(const std::string&, bool)> MakeStagedDigestFinder(
    const TableJob& job, bool has_appended_rows) {
  const MemberDefinition& definition = job.definition;
  std::map<std::string, uint64_t> digests;
  std::set<std::string> table_names;
  for (const auto* files : {&definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      const ObservedFile staged = DescribeStagedFile(file, files == &definition.shared_inputs);
      digests[staged.path] = staged.digest;
      if (has_appended_rows && file.sha256 == job.table_sha256) table_names.insert(staged.path);
    }
  }
  return [digests = std::move(digests), table_names, has_one_program = definition.site_programs.empty(),
          links = definition.shared_links](const std::string& name,
                                           bool is_origin_site) -> std::optional<uint64_t> {
    auto digest = digests.find(name);
    if (name.starts_with(kSharedInputPrefix)) {
      if (digest == digests.end())
        digest = digests.find(std::string(kSharedInputPrefix) +
                              ResolveLinks(name.substr(kSharedInputPrefix.size()), links));
      return digest != digests.end() ? digest->second : kMissingFileDigest;
    }
    // Another site has its own data, but the same scripts.
    const bool is_common =
        is_origin_site || table_names.contains(name) || (has_one_program && HasScriptExtension(name));
    return is_common && digest != digests.end() ? std::optional(digest->second) : std::nullopt;
  };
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
  MemberDefinition definition = RestoreStagedTable(job, stored);
  // A site that is added to a running job may bring its own program.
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

void InstallTableJob(TableJob job, const std::string& output_directory, const TableResumeOptions& options) {
  const std::optional<LogState> state = ReadLogState(output_directory);
  const std::optional<StoredTable> stored = LoadPreviousTable(output_directory, state);
  const TableJob* previous = stored ? &stored->job : nullptr;
  // Another version begins a revision, even if the same --recompute has begun the current one.
  const bool reads_outputs = std::ranges::any_of(
      job.definition.outputs, [](const OutputOption& output) { return output.kind != OutputKind::kFile; });
  if (!(options.recomputes && reads_outputs) && (state || previous != nullptr)) {
    job.definition.reader_version =
        state ? ReadReaderVersion(state->job->attributes) : previous->definition.reader_version;
  }
  TableUpdate update;
  ResultChecks added_checks;
  if (previous != nullptr)
    added_checks = GetResultChecks(job.definition).Subtract(GetResultChecks(previous->definition));
  if (options.adopted_lineage) {
    if (!options.accepts_changes) CheckAdoptedCode(*options.adopted_lineage, DescribeTableCode(job), false);
    update.has_added_checks = !added_checks.empty();
  } else if (state) {
    std::map<std::string, std::string> code_paths;
    if (previous != nullptr && state->observation_position == 0) code_paths = ListInstalledCode(*previous);
    upgrade::UpdateInstalledCode(output_directory, code_paths, DigestInstalledFile);
    update = PlanRowUpdate(job, previous, *state, output_directory, options);
    added_checks = ListAddedChecks(job, state->job->attributes).value_or(added_checks);
    // Reading the results needs a table with the log's rows.
    if (!added_checks.empty() && previous == nullptr) StoreTableJob(job, output_directory);
    if (!added_checks.empty()) ApplyAddedChecks(added_checks, options, update);
  } else {
    update.has_added_checks = !added_checks.empty();
    if (previous != nullptr && options.accepts_changes)
      update.units = FindRowsWithChangedFiles(job, *previous);
  }
  update.attributes = FormatLoggedAttributes(job);
  update.request_id = std::chrono::system_clock::now().time_since_epoch() / 1us;
  if (!update.units.empty()) update.site_counts = CountSiteResults(output_directory, update.units);
  if (stored && !stored->is_previous) KeepPreviousTable(output_directory);
  if (stored || state) StoreTableUpdate(update, output_directory);
  StoreTableJob(job, output_directory);
}

}  // namespace metacomm
