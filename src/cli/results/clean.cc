#include <fmt/format.h>

#include "base/quantity.h"
#include "cli/command.h"
#include "launcher/stores/run_stores.h"
#include "launcher/supervisor/status_reader.h"

namespace metacomm {
namespace {

int RunClean(const std::string& output_directory) {
  if (!HasEnded(ReadJobStatus(output_directory).state)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the job is running; wait for its end, or stop it with `metacomm cancel {}`",
                            output_directory));
  }
  RunStores stores(output_directory);
  const Path origin = stores.job().origin_directory;
  if (std::error_code is_missing;
      !origin.empty() && !std::filesystem::equivalent(origin, output_directory, is_missing) &&
      ReadRunFile(origin).value_or(RunFile()).run.id == stores.local_stores().run_id) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{0} is a copy of {1}, whose stores it shares; use `metacomm clean {1}`",
                            output_directory, origin.string()));
  }
  const CleanReport report = CleanStores(stores);
  fmt::print("Removed {} of stored fields.\n", FormatSize(static_cast<double>(report.removed_size)));
  for (const std::string& error : report.errors) fmt::print(stderr, "metacomm: {}\n", error);
  return report.errors.empty() ? 0 : 1;
}

CommandAction DefineClean(CLI::App& command) {
  const auto output_directory = std::make_shared<std::string>();
  command.add_option("directory", *output_directory, "The output directory of the run")->required();
  return [output_directory] { return RunClean(*output_directory); };
}

const CommandRegistration kClean("clean", "Delete the fields that a stopped job keeps in its sites' stores",
                                 DefineClean);

}  // namespace
}  // namespace metacomm
