#include "cli/command.h"
#include "launcher/config/job_setup.h"

namespace metacomm {
namespace {

struct InitArguments {
  std::string config_path = "metacomm.toml";
  std::string job_directory = "metacomm-job";
};

CommandAction DefineInit(CLI::App& command) {
  const auto arguments = std::make_shared<InitArguments>();
  command.add_option("--config", arguments->config_path, "Written if it is missing; default: metacomm.toml")
      ->type_name("FILE");
  command
      .add_option("--job", arguments->job_directory,
                  "Job directory to create or update; default: metacomm-job")
      ->type_name("DIR");
  return [arguments] {
    std::fputs(InitializeJob(arguments->config_path, arguments->job_directory).c_str(), stdout);
    return 0;
  };
}

const CommandRegistration kInit("init", "Write a commented configuration, and the credentials of a job",
                                DefineInit);

}  // namespace
}  // namespace metacomm
