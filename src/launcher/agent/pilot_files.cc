#include "launcher/agent/pilot_files.h"

#include <fmt/format.h>

#include "launcher/process/output_pipe.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// HTCondor puts these beside the user's files.
constexpr const char* kTicketName = "metacomm.ticket";
constexpr const char* kInstallationArchiveName = "metacomm-installation.tar";
constexpr const char* kFilesArchiveName = "metacomm-files.tar";
constexpr Duration kArchiveTimeout = 1h;

// What a worker needs of an ordinary or a portable installation.
CommandLine ListInstalledFiles() {
  CommandLine names;
  for (const char* name : {"bin/metacomm", "libexec/metacomm.dynamic", "lib/libmetacomm.so.0",
                           "lib/libmetacomm_fortran.so.0", "lib/metacomm/system"}) {
    if (std::filesystem::exists(GetInstallationPrefix() / name)) names.emplace_back(name);
  }
  return names;
}

}  // namespace

PilotFiles::PilotFiles(EventLoop& loop, const Path& directory, const AgentPlan& agent,
                       const BatchConfig& config, JobNames names)
    : names_(std::move(names)),
      directory_(directory / kRunDirectory / ("pilots-" + agent.name)),
      has_shared_file_system_(config.has_shared_file_system),
      archiver_(loop) {
  try {
    std::error_code ignored;  // NFS keeps the files that a running job has open.
    std::filesystem::remove_all(directory_, ignored);
    CreatePrivateDirectory(directory_);
    if (!has_shared_file_system_) WriteArchives(agent.working_directory, config.transferred_files);
  } catch (const std::runtime_error& error) {
    failure_ = error.what();
  }
}

// The directory stays, because a batch system reports an output file that it cannot deliver by mail.
PilotFiles::~PilotFiles() {
  std::error_code ignored;
  for (const char* name : {kTicketName, kInstallationArchiveName, kFilesArchiveName})
    std::filesystem::remove(directory_ / name, ignored);
}

void PilotFiles::WriteArchives(const std::string& working_directory, const std::vector<std::string>& files) {
  CommandLine installation = {"tar", "-chf", directory_ / kInstallationArchiveName, "-C",
                              GetInstallationPrefix()};
  AppendWords(installation, ListInstalledFiles());
  CommandLine user_files = {"tar", "-chf", directory_ / kFilesArchiveName, "-T", "/dev/null"};
  if (!files.empty()) AppendWords(user_files, {"-C", working_directory, "--"});
  AppendWords(user_files, files);
  archiver_.StartCommand(
      {"sh", "-c", FormatShellCommand(installation) + " && " + FormatShellCommand(user_files)},
      kArchiveTimeout, [this](const BackgroundCommand::Result& result) {
        if (result.exit.IsSuccess()) return;
        failure_ =
            "cannot pack htcondor.transfer_files: " + result.errors.substr(0, result.errors.find('\n'));
      });
}

void PilotFiles::WriteTicket(const PilotTicket& ticket) const {
  ReplaceFile(directory_ / kTicketName, AsText(Serialize(ticket)), {.is_private = true});
}

void PilotFiles::PrepareJob(RequestId id, CommandLine metacomm_command, PilotJob& job) const {
  if (!failure_.empty()) throw Error(ErrorCode::kSystem, failure_);
  job.name = names_.FormatName(id);
  job.directory = directory_;
  job.script = "#!/bin/sh\n";
  // A batch system replaces these. The other variables come with the grant, so that no job attribute has
  // them.
  for (const char* name : {"PATH", "LD_LIBRARY_PATH"}) {
    if (const char* value = std::getenv(name))
      job.script += fmt::format("{0}={1}; export {0}\n", name, FormatShellCommand({value}));
  }
  Path ticket_path = directory_ / kTicketName;
  if (!has_shared_file_system_) {
    job.input_files = {kTicketName, kInstallationArchiveName, kFilesArchiveName};
    job.script += fmt::format(
        "mkdir {0} && tar -xf {1} -C {0} && tar -xf {2} && rm {1} {2} && mv {3} {0} || exit\n"
        "LD_LIBRARY_PATH=$PWD/{0}/lib${{LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}}; export LD_LIBRARY_PATH\n",
        kPilotInstallationDirectory, kInstallationArchiveName, kFilesArchiveName, kTicketName);
    ticket_path = Path(kPilotInstallationDirectory) / kTicketName;
    metacomm_command.back() = Path(kPilotInstallationDirectory) / "bin/metacomm";
  }
  AppendWords(metacomm_command,
              {"pilot", "--ticket=" + ticket_path.string(), fmt::format("--agent={}", names_.agent_id),
               fmt::format("--request={}", id)});
  job.script += fmt::format("exec {} \"$@\"\n", FormatShellCommand(metacomm_command));
  const Path script_path = directory_ / GetScriptName(job.name);
  ReplaceFile(script_path, job.script, {.is_durable = false});
  std::filesystem::permissions(script_path, std::filesystem::perms::owner_all);
}

std::string PilotFiles::ReadOutput(RequestId id) const {
  try {
    return ReadFileIfExists(directory_ / GetOutputName(names_.FormatName(id))).value_or("");
  } catch (const Error& error) {
    return error.what();
  }
}

void PilotFiles::RemoveJobFiles(RequestId id) const {
  std::error_code ignored;
  for (const std::string& name : {GetScriptName(names_.FormatName(id)), GetOutputName(names_.FormatName(id))})
    std::filesystem::remove(directory_ / name, ignored);
}

}  // namespace metacomm
