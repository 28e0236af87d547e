#include <fmt/format.h>

#include "base/error.h"
#include "cli/command.h"
#include "launcher/supervisor/status_reader.h"
#include "status/status_text.h"

namespace metacomm {
namespace {

struct StatusArguments {
  std::string output_directory;
  bool is_json = false;
  bool lists_running_units = false;
  bool is_served = false;
  uint16_t port = 0;
};

// Replaces this process with the HTTP server (src/status_server).
[[noreturn]] void ExecuteStatusServer(const StatusArguments& arguments) {
  const Path path = GetInstallationPrefix() / "libexec/metacomm/status_server";
  execl(path.c_str(), path.c_str(), arguments.output_directory.c_str(),
        std::to_string(arguments.port).c_str(), nullptr);
  ThrowSystemError(fmt::format("--serve needs a full installation: cannot execute {}", path.string()));
}

CommandAction DefineStatus(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_option("directory", arguments->output_directory, "Output directory")->required();
  CLI::Option* json = command.add_flag("--json", arguments->is_json, "Print JSON");
  CLI::Option* running =
      command.add_flag("--running", arguments->lists_running_units,
                       "List the running units with their site, host and age, oldest first");
  CLI::Option* serve =
      command
          .add_flag("--serve", arguments->is_served,
                    "Serve a status page and Prometheus /metrics on 127.0.0.1, and print its address")
          ->excludes(json, running);
  command.add_option("--port", arguments->port, "The port for --serve (default: a free port)")
      ->type_name("N")
      ->needs(serve);
  return [arguments] {
    const JobStatus status = ReadJobStatus(arguments->output_directory, true);
    if (arguments->is_served) ExecuteStatusServer(*arguments);
    const std::string text = arguments->is_json               ? FormatJson(FormatStatusDocument(status), 1)
                             : arguments->lists_running_units ? FormatRunningUnits(status)
                                                              : FormatStatusReport(status);
    return WriteAll(STDOUT_FILENO, text) ? 0 : 1;
  };
}

const CommandRegistration kStatus("status", "Show the status of a job, during or after a run", DefineStatus);

}  // namespace
}  // namespace metacomm
