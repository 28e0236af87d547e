// `metacomm limit`: ends a job with fewer units (docs/running.md).
#include <fmt/format.h>

#include "cli/command.h"
#include "ensemble/ensemble.h"
#include "export/run_results.h"
#include "launcher/supervisor/control.h"
#include "table/input/table_job.h"

namespace metacomm {
namespace {

struct LimitArguments {
  std::string directory;
  uint64_t unit_count = 0;  // 0 with --undo.
};

int RunLimit(const LimitArguments& arguments) {
  CheckOutputDirectory(arguments.directory);
  if (HasStoredStudy(arguments.directory)) {
    throw Error(ErrorCode::kInvalidArgument,
                "a study can have no limit; `metacomm cancel` stops it, and keeps its results");
  }
  if (arguments.unit_count > 0 && RunResults(arguments.directory).state().addition_position != 0) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the program of the job in {} adds units, so it decides when there are enough",
                            arguments.directory));
  }
  SubmitCommand(arguments.directory, {.kind = SteeringCommand::Kind::kLimit, .value = arguments.unit_count});
  const RunResults results(arguments.directory);
  const uint64_t saved_count = results.state().saved_units.size();
  fmt::print("The job needs {} units, and {} of them are saved.{}\n", results.unit_count(), saved_count,
             saved_count < results.unit_count()
                 ? " If it is not running, its `metacomm run` command resumes it."
                 : "");
  return 0;
}

CommandAction DefineLimit(CLI::App& command) {
  const auto arguments = std::make_shared<LimitArguments>();
  command.add_option("directory", arguments->directory, "Output directory")->required();
  auto* count =
      command.add_option("count", arguments->unit_count, "Only the units with lower ids are needed")
          ->check(CLI::Range(uint64_t{1}, kMaxUnitCount).description(""));
  auto* undo = command.add_flag("--undo")
                   ->description("Need all units again, with the results that they had")
                   ->excludes(count);
  return [arguments, count, undo] {
    if (count->empty() && undo->empty()) throw Error(ErrorCode::kInvalidArgument, "expected COUNT or --undo");
    return RunLimit(*arguments);
  };
}

const CommandRegistration kLimit("limit", "End a job once its first units are saved", DefineLimit);

}  // namespace
}  // namespace metacomm
