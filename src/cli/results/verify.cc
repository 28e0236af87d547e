#include <fmt/format.h>

#include "cli/command.h"
#include "cli/results/lost_fields.h"
#include "result_log/reader/verification.h"
#include "result_log/state/completeness.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

void PrintUnits(const char* label, const RangeSet& units) {
  if (!units.empty()) fmt::print("{}: {} (unit ids {})\n", label, units.size(), FormatUnitIds(units));
}

void PrintReport(const VerificationReport& report, const LogDirectory& directory) {
  const LogState& state = report.state;
  fmt::print("intact records: {}\n", report.record_count);
  if (state.job) fmt::print("units: {}\n", state.job->unit_count);
  fmt::print("saved: {} ({} bytes)\n", state.saved_units.size(), state.saved_size);
  const Completeness completeness = AssessCompleteness(state);
  PrintUnits("failed", completeness.failed_units);
  PrintUnits("missing", completeness.missing_units);
  PrintUnits("of an earlier revision", completeness.outdated_units);
  PrintUnits("of a context that has failed its check", completeness.disputed_units);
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
bool VerifyStoredFields(const std::string& output_directory, const LogState& state, bool reads_fields) {
  if (std::ranges::none_of(state.types,
                           [](const auto& entry) { return HasStoredFields(*ParseType(entry.second)); }))
    return true;
  if (!reads_fields) {
    fmt::print("note: the fields in the sites' stores were not read; --stored-fields does that\n");
    return true;
  }
  RunResults results(output_directory, UnitScope::kAll);
  const RangeSet units = ListUnitsWithLostFields(results, results.state().saved_units);
  PrintUnits("with a lost field, which `metacomm retry --lost-fields` replaces", units);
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
    PrintReport(report, directory);
    const bool is_success =
        VerifyStoredFields(output_directory, report.state, reads_stored_fields) && report.IsSuccess();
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
