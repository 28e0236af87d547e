// `metacomm prioritize`: changes the priority of units (docs/resources.md).
#include <fmt/format.h>

#include "cli/command.h"
#include "export/selection.h"
#include "launcher/supervisor/control.h"
#include "study/reader/stage_view.h"

namespace metacomm {
namespace {

struct PrioritizeArguments {
  std::string directory, stage_name;
  UnitFilter filter{.includes_waiting_units = true};
  int32_t priority = 0;
};

int RunPrioritize(PrioritizeArguments arguments) {
  CheckOutputDirectory(arguments.directory);
  std::shared_ptr<const StageView> stage;
  if (const auto study = StudySnapshot::Open(arguments.directory, arguments.stage_name)) {
    const uint32_t stage_index = study->GetStageIndex(arguments.stage_name);
    arguments.stage_name = study->study().stages[stage_index].name;
    stage = study->MakeStageView(stage_index);
  }
  RunResults results(arguments.directory, stage);
  const RangeSet units = SelectUnits(results, arguments.filter);
  if (!units.empty())
    SubmitCommand(arguments.directory, MakePriorityCommand(arguments.stage_name, units, arguments.priority));
  fmt::print("{} units have the priority {}, and {} of them have not ended.\n", units.size(),
             arguments.priority,
             units.Subtract(results.state().saved_units).Subtract(results.state().failed_units).size());
  return 0;
}

CommandAction DefinePrioritize(CLI::App& command) {
  const auto arguments = std::make_shared<PrioritizeArguments>();
  command.add_option("directory", arguments->directory, "Output directory")->required();
  command.add_option("--priority", arguments->priority, "A higher one starts first; units have 0 by default")
      ->type_name("NUMBER")
      ->check(CLI::Range(-INT32_MAX, INT32_MAX).description(""))
      ->required();
  command.add_option("--units", arguments->filter.unit_list, "Only these units, such as 0-99,250")
      ->type_name("LIST");
  command
      .add_option("--where", arguments->filter.conditions,
                  "Only the rows that meet this condition, such as year>=2000")
      ->type_name("CONDITION")
      ->allow_extra_args(false);
  AddStageOption(command, arguments->stage_name);
  return [arguments] { return RunPrioritize(*arguments); };
}

const CommandRegistration kPrioritize("prioritize", "Start some units before the others", DefinePrioritize);

}  // namespace
}  // namespace metacomm
