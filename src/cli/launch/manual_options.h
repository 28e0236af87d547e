// Options that the single-role commands share.
#pragma once

#include "base/quantity.h"
#include "cli/command.h"
#include "launcher/ownership/run_binding.h"
#include "launcher/supervisor/manual_start.h"

namespace metacomm {

// Adds --job, --host, --directory and --no-command-prefix, and returns --job.
inline CLI::Option* AddManualOptions(
    CLI::App& command, ManualStartOptions& options, const char* directory_name = "--directory",
    const char* directory_help = "Where data is kept; default: below --job") {
  auto* job = command.add_option("--job", options.job, "Job directory, or the output directory of the job");
  command.add_option(directory_name, options.directory, directory_help)->type_name("DIR");
  command.add_option("--host", options.host, "The name of this host in the job; default: its host name");
  command.add_flag("--no-command-prefix", options.skips_command_prefix,
                   "Do not apply the site's command_prefix");
  return job->type_name("DIR");
}

inline void AddTimeLimitOption(CLI::App& command, ManualStartOptions& options) {
  const auto set_deadline = [&options](const std::string& text) {
    try {
      const Duration limit = ParseDuration(text);
      if (limit <= 0s || limit > 10'000h * 24)
        throw CLI::ValidationError("--time-limit",
                                   "expected a positive duration of at most 10000d, found " + text);
      options.host_deadline = GetMonotonicTime() + limit;
    } catch (const Error& error) {
      throw CLI::ValidationError("--time-limit", error.what());
    }
  };
  command
      .add_option_function<std::string>("--time-limit", set_deadline,
                                        "This host is lost after this time; default: the Slurm job's limit")
      ->type_name("DURATION");
}

inline void AddAdoptOption(CLI::App& command, bool& adopts_run) {
  command.add_flag("--adopt", adopts_run,
                   "Let an empty output directory take a stopped run's log from its replicas");
}

// Defines `gateway` or `replica`. With --job it supervises the same command without options, which its agent
// gives a ProcessContext and which calls `run`.
inline CommandAction DefineService(CLI::App& command, ProcessRole role,
                                   std::function<int(const ProcessContext&)> run,
                                   const RunSource& source = {}) {
  const auto options = std::make_shared<ManualStartOptions>();
  const auto index = std::make_shared<uint32_t>(0);
  auto* job = AddManualOptions(command, *options);
  if (std::getenv("METACOMM_INDEX") == nullptr) job->required();
  if (role == ProcessRole::kGateway) command.add_option("--site", options->site, "The name of its site");
  command.add_option("--index", *index, "Which one it is, from 0");
  return [options, index, role, source, run = std::move(run)] {
    if (!options->job.empty()) return StartService(*options, role, *index);
    const auto context = BindToRun(LoadProcessContext(), role == ProcessRole::kGateway, source);
    return context ? run(*context) : 0;
  };
}

}  // namespace metacomm
