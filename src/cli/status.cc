#include "cli/command.h"
#include "launcher/job_status.h"

namespace metacomm {
namespace {

struct StatusArguments {
  std::string output_directory;
  bool is_json = false;
};

CommandAction DefineStatus(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_option("directory", arguments->output_directory, "Output directory")->required();
  command.add_flag("--json", arguments->is_json, "Print JSON");
  return [arguments] {
    const Json status = GetJobStatus(arguments->output_directory);
    return WriteAll(STDOUT_FILENO, arguments->is_json ? FormatJson(status, 1) : FormatStatusReport(status))
               ? 0
               : 1;
  };
}

const CommandRegistration kStatus("status", "Show the status of a job, during or after a run", DefineStatus);

}  // namespace
}  // namespace metacomm
