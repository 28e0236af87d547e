#include <fmt/format.h>

#include "cli/command.h"
#include "export/failure_groups.h"
#include "export/selection.h"
#include "launcher/config/host.h"
#include "study/reader/stage_view.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kShownRangeCount = 20;
constexpr size_t kShownHostCount = 5;
constexpr size_t kShownGroupCount = 20;

struct FailureOptions {
  std::string output_directory, stage_name;
  UnitFilter filter{.status = "failed"};
  bool is_json = false;
  bool shows_all = false;
};

// Returns pairs of column name and cell; none unless this is a table run.
std::vector<std::pair<std::string, std::string_view>> ListParameters(const RunResults& results,
                                                                     uint64_t unit_id) {
  std::vector<std::pair<std::string, std::string_view>> parameters;
  if (const MemberTable* members = results.GetMembers()) {
    for (const std::string& name : members->column_names()) {
      parameters.emplace_back(name, members->GetCell(unit_id, parameters.size()));
    }
  }
  return parameters;
}

void AppendJson(const RunResults& results, const std::vector<FailureGroup>& groups, Json& document) {
  for (const auto& [units, hosts, example] : groups) {
    Json parameters = Json::object();
    for (const auto& [name, cell] : ListParameters(results, example.unit_id)) parameters[name] = cell;
    document.push_back({{"count", units.size()},
                        {"units", FormatUnitList(units)},
                        {"hosts", hosts},
                        {"example",
                         {{"unit_id", example.unit_id},
                          {"message", example.message},
                          {"site", example.site},
                          {"host", example.host},
                          {"attempt_count", example.attempt_count},
                          {"parameters", parameters}}}});
    if (results.stage()) document.back()["stage"] = results.stage()->name;
  }
}

void PrintGroup(const RunResults& results, const FailureGroup& group) {
  const auto& [units, hosts, example] = group;
  const std::string message = EscapeTerminalText(EscapeUnprintable(TrimWhitespace(example.message)));
  const std::vector<std::string_view> lines = SplitText(message, '\n');
  fmt::print("\n{} {}: {}\n", units.size(), units.size() == 1 ? "unit" : "units", lines[0]);
  fmt::print("  units: {}\n", FormatUnitList(units, kShownRangeCount));
  if (!hosts.empty()) {
    const auto end = std::next(hosts.begin(), std::min(hosts.size(), kShownHostCount));
    fmt::print("  last attempts on: {}{}\n", fmt::join(hosts.begin(), end, ", "),
               end != hosts.end() ? fmt::format(" and {} more", hosts.size() - kShownHostCount) : "");
  }
  std::string parameters;
  for (const auto& [name, cell] : ListParameters(results, example.unit_id))
    parameters += fmt::format(" {}={}", name, cell);
  fmt::print("  unit {}, attempts: {}{}{}\n", example.unit_id, example.attempt_count,
             parameters.empty() ? "" : ", row:", EscapeTerminalText(EscapeUnprintable(parameters)));
  for (const std::string_view line : std::span(lines).subspan(1)) fmt::print("    {}\n", line);
}

void ReportFailures(const FailureOptions& options, const std::shared_ptr<const StageView>& stage,
                    Json& document) {
  RunResults results(options.output_directory, stage);
  const RangeSet units = SelectUnits(results, options.filter);
  const std::vector<FailureGroup> groups = GroupFailures(results, units, options.shows_all);
  if (options.is_json) return AppendJson(results, groups, document);
  const uint64_t blocked_count = stage ? stage->blocked_units.size() : 0;
  fmt::print("{}{} of {} units failed{}.\n", stage ? "Stage " + stage->name + ": " : "",
             results.state().failed_units.size(), results.unit_count(),
             blocked_count > 0 ? fmt::format(", and earlier failures block {}", blocked_count) : "");
  const size_t shown_count = options.shows_all ? groups.size() : std::min(groups.size(), kShownGroupCount);
  for (const FailureGroup& group : std::span(groups).first(shown_count)) PrintGroup(results, group);
  if (shown_count < groups.size())
    fmt::print("\n{} more groups; --json lists them.\n", groups.size() - shown_count);
  if (stage && options.stage_name.empty() && !groups.empty()) fmt::print("\n");
}

int ListFailures(const FailureOptions& options) {
  Json document = Json::array();
  const auto snapshot = StudySnapshot::Open(options.output_directory, options.stage_name);
  if (!snapshot) {
    ReportFailures(options, nullptr, document);
  } else if (!options.stage_name.empty() || !options.filter.unit_list.empty()) {
    ReportFailures(options, snapshot->MakeStageView(snapshot->GetStageIndex(options.stage_name)), document);
  } else {
    for (uint32_t index = 0; index < snapshot->study().stages.size(); ++index)
      ReportFailures(options, snapshot->MakeStageView(index), document);
  }
  if (options.is_json) fmt::print("{}\n", FormatJson(document, 2));
  return 0;
}

CommandAction DefineFailures(CLI::App& command) {
  const auto options = std::make_shared<FailureOptions>();
  command.add_option("DIR", options->output_directory, "The output directory of the run")->required();
  AddStageOption(command, options->stage_name);
  command.add_option("--units", options->filter.unit_list, "Only these unit ids, such as 0-99,250")
      ->type_name("LIST");
  command.add_flag("--all", options->shows_all, "Show each failure instead of groups");
  command.add_flag("--json", options->is_json, "Print JSON");
  return [options] { return ListFailures(*options); };
}

const CommandRegistration kFailures("failures", "List failed units, grouped by message", DefineFailures);

}  // namespace
}  // namespace metacomm
