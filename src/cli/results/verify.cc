#include <fmt/format.h>

#include "cli/command.h"
#include "cli/results/lost_fields.h"
#include "result_log/reader/verification.h"
#include "result_log/state/completeness.h"
#include "study/reader/stage_view.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// With `study`, it prints the rows of each stage, which are the unit ids of the other commands.
void PrintUnits(const char* label, const RangeSet& units, const StudySnapshot* study = nullptr) {
  if (units.empty()) return;
  if (study == nullptr)
    return fmt::print("{}: {} (unit ids {})\n", label, units.size(), FormatUnitIds(units));
  std::map<uint32_t, RangeSet> rows_by_stage;
  uint64_t fold_count = 0;
  units.ForEach([&](uint64_t unit_id) {
    const std::optional<MemberId> member = study->state().FindMember(unit_id);
    if (member) rows_by_stage[member->stage_index].Insert(member->index);
    fold_count += member ? 0 : 1;
  });
  for (const auto& [stage_index, rows] : rows_by_stage)
    PrintUnits(fmt::format("{}, in stage {}", label, study->study().stages[stage_index].name).c_str(), rows);
  if (fold_count > 0) fmt::print("{}, among the partial summaries: {}\n", label, fold_count);
}

// Returns whether there is none. The log need not have a unit for such a row yet.
bool PrintUnfinishedRows(const StudySnapshot& study) {
  bool is_finished = true;
  for (uint32_t stage_index = 0; stage_index < study.study().stages.size(); ++stage_index) {
    const StageDefinition& stage = study.study().stages[stage_index];
    RangeSet missing_rows, provisional_rows;
    for (uint32_t index = 0; index < stage.unit_count(); ++index) {
      const RowState state = study.state().GetRowState({stage_index, index});
      if (state == RowState::kWaiting || state == RowState::kReady) missing_rows.Insert(index);
      if (state == RowState::kProvisional) provisional_rows.Insert(index);
    }
    PrintUnits(fmt::format("missing, in stage {}", stage.name).c_str(), missing_rows);
    PrintUnits(fmt::format("provisional, in stage {}", stage.name).c_str(), provisional_rows);
    is_finished = is_finished && missing_rows.empty() && provisional_rows.empty();
  }
  return is_finished;
}

// Returns null for a damaged log, which only VerifyLog can read.
std::unique_ptr<StudySnapshot> OpenStudy(const std::string& output_directory,
                                         const VerificationReport& report) {
  if (!report.state.job || !report.damaged_ranges.empty() || !report.is_snapshot_consistent) return nullptr;
  return StudySnapshot::Open(output_directory, "");
}

void PrintReport(const VerificationReport& report, const LogDirectory& directory,
                 const StudySnapshot* study) {
  const LogState& state = report.state;
  fmt::print("intact records: {}\n", report.record_count);
  if (state.job) fmt::print("units: {}\n", state.job->unit_count);
  fmt::print("saved: {} ({} bytes)\n", state.saved_units.size(), state.saved_size);
  const Completeness completeness = AssessCompleteness(state);
  PrintUnits("failed", completeness.failed_units, study);
  if (study == nullptr) PrintUnits("missing", completeness.missing_units);
  PrintUnits("of an earlier revision", completeness.outdated_units, study);
  PrintUnits("of a context that has failed its check", completeness.disputed_units, study);
  PrintUnits("saved more than once", report.duplicate_units);
  PrintUnits("outside the job or of unknown type", report.invalid_units);
  PrintUnits("possibly discarded by a lost record", report.doubtful_units);
  for (const std::string& warning : completeness.ListResultWarnings()) fmt::print("warning: {}\n", warning);
  for (const DamagedRange& range : report.damaged_ranges) fmt::print("error: {}\n", DescribeDamage(range));
  if (!state.job) fmt::print("error: the log has no ensemble record\n");
  if (!report.is_snapshot_consistent) {
    fmt::print("error: {} does not match the log; delete it to have it rebuilt\n",
               directory.GetSnapshotPath());
  }
  if (!report.is_index_intact) {
    fmt::print("note: {}/index is damaged, which slows readers; delete {} to have it rebuilt\n",
               directory.path(), directory.GetSnapshotPath());
  }
  if (report.uncommitted_size > 0) {
    fmt::print("note: ignored {} bytes that are not known to be committed\n", report.uncommitted_size);
  }
  if (!report.damaged_ranges.empty()) {
    fmt::print("To repair the log from its replicas, run the job's `metacomm run` command again.\n");
  }
}

// Returns whether none is known to be lost.
bool VerifyStoredFields(const std::string& output_directory, const LogState& state,
                        const StudySnapshot* study, bool reads_fields) {
  if (std::ranges::none_of(state.types,
                           [](const auto& entry) { return HasStoredFields(*ParseType(entry.second)); }))
    return true;
  if (!reads_fields) {
    fmt::print("note: the fields in the sites' stores were not read; --stored-fields does that\n");
    return true;
  }
  RunResults results(output_directory, UnitScope::kAll);
  const RangeSet units = ListUnitsWithLostFields(results, results.state().saved_units);
  PrintUnits("with a lost field, which `metacomm retry --lost-fields` replaces", units, study);
  return units.empty();
}

int VerifyOutputDirectory(const std::string& output_directory, bool reads_stored_fields) {
  // A replica's data directory is a log directory itself.
  const bool is_log_directory = ReadFileIfExists(output_directory + "/promise").has_value();
  const LogDirectory directory(GetPosixFileSystem(), is_log_directory
                                                         ? output_directory
                                                         : output_directory + "/" + kResultLogDirectory);
  try {
    const VerificationReport report = VerifyLog(directory);
    WarnOfPendingRetry(output_directory, report.state);
    const std::unique_ptr<StudySnapshot> study = OpenStudy(output_directory, report);
    PrintReport(report, directory, study.get());
    const bool is_finished = !study || PrintUnfinishedRows(*study);
    const bool is_success =
        VerifyStoredFields(output_directory, report.state, study.get(), reads_stored_fields) && is_finished &&
        report.IsSuccess();
    fmt::print("{}\n", is_success ? "OK: every unit has exactly one intact saved result"
                                  : "NOT OK: see the lines above");
    return is_success ? 0 : 1;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{}; expected the --output directory of an ensemble run", error.what()));
  }
}

CommandAction DefineVerify(CLI::App& command) {
  const auto output_directory = std::make_shared<std::string>();
  command.add_option("DIR", *output_directory, "The run's output directory, or a replica's data directory")
      ->required();
  const CLI::Option* stored_fields =
      command.add_flag("--stored-fields")->description("Also read each field with store=site, at its site");
  return [output_directory, stored_fields] {
    return VerifyOutputDirectory(*output_directory, stored_fields->count() > 0);
  };
}

const CommandRegistration kVerifyCommand(
    "verify", "Check every record, and that each unit has exactly one intact saved result", DefineVerify);

}  // namespace
}  // namespace metacomm
