// `metacomm retry`: files a request that the master applies (docs/revisions.md).
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "cli/command.h"
#include "cli/results/lost_fields.h"
#include "ensemble/master/generations/retry_request.h"
#include "export/selection.h"
#include "launcher/ownership/copy_confirmation.h"
#include "launcher/supervisor/control.h"
#include "result_log/state/completeness.h"
#include "study/definition/stored_study.h"
#include "study/reader/stage_view.h"

namespace metacomm {
namespace {

struct RetryArguments {
  std::string directory, stage_name;
  std::optional<std::string> unit_list, site_name;
  bool selects_lost_fields = false, selects_unavailable_fields = false, selects_disputed_units = false;
  RetryRequest request;
};

bool AskForConfirmation(const std::string& question) {
  if (isatty(STDIN_FILENO) == 0) return false;
  fmt::print(stderr, "{} [y/N] ", question);
  std::string answer;
  return std::getline(std::cin, answer) && (answer == "y" || answer == "yes");
}

// Decides whether `request` may discard rounds, and returns what it discards.
GenerationRecord ConfirmRetry(const LogState& state, RetryRequest& request) {
  const RetryPlan plan = PlanRetry(state, request);
  if (plan.skipped_units.empty()) return plan.generation;
  RetryRequest confirmed_request = request;
  confirmed_request.may_discard_rounds = true;
  GenerationRecord generation = PlanRetry(state, confirmed_request).generation;
  const JobRecord& job = state.job.value();
  const uint64_t discarded_count = job.unit_count - state.FindDependentUnit(plan.skipped_units.front());
  const std::string unit_list = FormatUnitList(plan.skipped_units, 10);
  const std::string consequence =
      generation.round_count < job.round_ends.size()
          ? fmt::format(
                "units {} belong to earlier rounds; retrying them discards the {} rounds after round {}, "
                "with {} units",
                unit_list, job.round_ends.size() - generation.round_count, generation.round_count,
                discarded_count)
          : fmt::format("retrying units {} discards the {} units that were added after them", unit_list,
                        discarded_count);
  if (AskForConfirmation(consequence + ". Discard them?")) {
    request = confirmed_request;
    return generation;
  }
  if (request.unit_ranges || request.revision)
    throw Error(ErrorCode::kInvalidArgument, consequence + "; add --yes to confirm that");
  fmt::print("Not retried without --yes: {}.\n", consequence);
  return plan.generation;
}

// The master may have added units in response to `units` before it has got the request. It adds none while
// the request is pending.
void CheckSubmittedRetry(const LogState& state, const LogState& earlier_state, const RetryRequest& request,
                         const RangeSet& units) {
  if (request.may_discard_rounds) return;
  const RangeSet skipped_units =
      units.Intersect(PlanRetry(state, {.unit_ranges = units.ranges().ToMap()}).skipped_units)
          .Subtract(state.generations.SelectDiscardedAfter(units, earlier_state.end_position - 1));
  if (skipped_units.empty()) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("units {} are not retried, because units were just added in response to them; add "
                          "--yes to discard those too",
                          FormatUnitList(skipped_units, 10)));
}

RangeSet ListSiteResults(RunResults& results, const std::string& site_name) {
  RangeSet units;
  bool is_known = std::ranges::count(results.site_names(), site_name) > 0;
  // The configuration may no longer have a site that has failed its check.
  for (const auto& [id, context] : results.state().contexts.contexts()) {
    is_known |= context.record.site == site_name;
    if (context.record.site == site_name) units.Insert(context.units);
  }
  if (!is_known) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("--site: the job has no site {}; it has {}",
                                                         site_name, fmt::join(results.site_names(), ", ")));
  }
  results.reader().ScanDescriptions(results.state().saved_units,
                                    [&](uint64_t unit_id, const StoredResult& result) {
                                      if (results.GetSiteName(result.site) == site_name)
                                        units.Insert(unit_id);
                                    });
  return units;
}

// Returns the units of the log that --units and --stage select, or nullopt for all.
std::optional<RangeSet> SelectRetriedUnits(const RetryArguments& arguments, const RunResults& results) {
  if (!arguments.unit_list && arguments.stage_name.empty()) return std::nullopt;
  const auto snapshot = StudySnapshot::Open(arguments.directory, arguments.stage_name);
  if (!snapshot) return ParseUnitList(arguments.unit_list.value(), results.unit_count());
  const uint32_t stage_index = snapshot->GetStageIndex(arguments.stage_name);
  const uint64_t row_count = snapshot->study().stages[stage_index].unit_count();
  const RangeSet units = snapshot->state().SelectUnits(
      stage_index,
      arguments.unit_list ? ParseUnitList(*arguments.unit_list, row_count) : RangeSet(0, row_count));
  const bool selects_saved_units = arguments.unit_list || arguments.site_name || arguments.request.revision ||
                                   arguments.selects_lost_fields || arguments.selects_disputed_units;
  return selects_saved_units ? units : units.Intersect(results.state().failed_units);
}

int RunRetry(RetryArguments arguments) {
  CheckOutputDirectory(arguments.directory);
  arguments.selects_lost_fields |= arguments.selects_unavailable_fields;
  RunResults results(arguments.directory, UnitScope::kAll);
  const LogState& state = results.state();
  RetryRequest& request = arguments.request;
  // The master evaluates the other selections by itself.
  const bool selects_from_log = arguments.site_name || arguments.selects_disputed_units ||
                                arguments.selects_lost_fields || HasStoredStudy(arguments.directory);
  const bool has_all_records = HasAllRecords(arguments.directory);
  if (selects_from_log && !has_all_records) {
    throw Error(ErrorCode::kSystem,
                fmt::format("the job may have saved results that {} lacks; repeat the `metacomm run` command "
                            "here to copy them, and then this one",
                            arguments.directory));
  }
  if (const auto selected_units = SelectRetriedUnits(arguments, results);
      selected_units || arguments.site_name || arguments.selects_disputed_units) {
    RangeSet units = selected_units.value_or(state.saved_units);
    if (arguments.site_name) units = units.Intersect(ListSiteResults(results, *arguments.site_name));
    if (arguments.selects_disputed_units) units = units.Intersect(AssessCompleteness(state).disputed_units);
    request.unit_ranges = units.ranges().ToMap();
  }
  if (arguments.selects_lost_fields) {
    RangeSet units = state.saved_units;
    if (request.unit_ranges) {
      units = {};
      for (const auto& [begin, end] : *request.unit_ranges) units.Insert(begin, end);
    }
    request.unit_ranges =
        ListUnitsWithLostFields(results, units, arguments.selects_unavailable_fields).ranges().ToMap();
  }
  if (request.revision > state.generations.GetRevision()) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("--revision {}: the job's latest revision is {}",
                                                         *request.revision, state.generations.GetRevision()));
  }
  const RangeSet units = ConfirmRetry(state, request).discarded_units;
  if (units.empty() && has_all_records) {
    std::puts("No unit is retried.");
    return 0;
  }
  request.site_counts = CountSiteResults(arguments.directory, units);
  SubmitCommand(arguments.directory, {.kind = SteeringCommand::Kind::kRetry, .retry = request});
  CheckSubmittedRetry(ResultReader(arguments.directory, UnitScope::kAll).state(), state, request, units);
  fmt::print(
      "{}{} saved and {} failed units will run again: now if the job is running, otherwise when it is "
      "resumed.\n",
      has_all_records ? "" : "At least ", units.Intersect(state.saved_units).size(),
      units.Intersect(state.failed_units).size());
  return 0;
}

CommandAction DefineRetry(CLI::App& command) {
  const auto arguments = std::make_shared<RetryArguments>();
  command.add_option("directory", arguments->directory, "Output directory")->required();
  AddStageOption(command, arguments->stage_name);
  command.add_option("--units", arguments->unit_list, "These units, saved ones too, such as 0-99,250")
      ->type_name("LIST");
  command.add_option("--site", arguments->site_name, "The units that this site has saved")->type_name("NAME");
  command.add_option("--revision", arguments->request.revision, "The units of this revision, saved ones too")
      ->type_name("N")
      ->check(CLI::Range(1, INT32_MAX).description(""));
  command.add_flag("--disputed", arguments->selects_disputed_units,
                   "The units that a site or a resume has saved before it failed its check");
  command.add_flag("--lost-fields", arguments->selects_lost_fields,
                   "The units whose fields with store=site are missing or damaged");
  command.add_flag("--unavailable-fields", arguments->selects_unavailable_fields,
                   "The same, and those whose store does not answer or cannot be read");
  command.add_flag("--yes", arguments->request.may_discard_rounds,
                   "Discard the units that were planned from those units, without asking");
  return [arguments] { return RunRetry(*arguments); };
}

const CommandRegistration kRetry("retry", "Run failed or selected units again", DefineRetry);

}  // namespace
}  // namespace metacomm
