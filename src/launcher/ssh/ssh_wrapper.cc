#include "launcher/ssh/ssh_wrapper.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/system/executable.h"
#include "launcher/process/child_process.h"

namespace metacomm {
namespace {

constexpr const char* kBatchOption = "-oBatchMode=yes";
// A control master exits only after the user's other sessions, and killing it ends them. With this option,
// ssh still uses an existing master.
constexpr const char* kNoControlMasterOption = "-oControlMaster=no";
constexpr const char* kExecutableVariable = "METACOMM_SSH_EXECUTABLE";
constexpr const char* kDirectoryVariable = "METACOMM_SSH_DIRECTORY";

// ssh keeps the first value of an option. LogLevel QUIET in the user's file would hide rejections.
CommandLine GetCommonOptions() {
  return {kBatchOption, "-oConnectTimeout=15", "-oServerAliveInterval=15", "-oLogLevel=ERROR"};
}

// A user's own shared connection may be the only way past a second factor.
bool HasControlPath(const std::string& executable, const CommandLine& arguments) {
  CommandLine query = {executable, "-G"};
  AppendWords(query, arguments);
  const CommandResult result = RunCommand(query, "", 10s);
  return !result.exit.IsSuccess() || result.output.find("\ncontrolpath ") != std::string::npos;
}

}  // namespace

CommandLine MakeSshCommand(const SiteConfig& site, const std::string& host,
                           const CommandLine& remote_command) {
  CommandLine command = site.ssh_command;
  AppendWords(command, {"-T", kNoControlMasterOption});
  AppendWords(command, GetCommonOptions());
  AppendWords(command, {host, "exec " + FormatShellCommand(remote_command)});
  return command;
}

CommandLine MakeSiteCommand(const SiteConfig& site, bool is_remote, const CommandLine& arguments) {
  CommandLine command = site.command_prefix;
  command.push_back(is_remote && !site.metacomm_path.empty() ? site.metacomm_path : GetExecutablePath());
  AppendWords(command, arguments);
  return command;
}

CommandLine MakeHostCommand(const SiteConfig& site, const std::string& host, const CommandLine& arguments) {
  const CommandLine command = MakeSiteCommand(site, !host.empty(), arguments);
  return host.empty() ? command : MakeSshCommand(site, host, command);
}

CommandLine AppendHostArgument(CommandLine command, const std::string& argument) {
  if (IsSshCommand(command)) {
    command.back() += " " + FormatShellCommand({argument});
  } else {
    command.push_back(argument);
  }
  return command;
}

bool IsSshCommand(const CommandLine& command) { return std::ranges::count(command, kBatchOption) != 0; }

std::string FormatShellCommand(const CommandLine& command) {
  std::string text;
  for (const std::string& word : command) {
    text += text.empty() ? "'" : " '";
    // Inside single quotes, csh still expands '!' and fish '\'.
    for (const char character : word) {
      const bool is_special = character == '\'' || character == '!' || character == '\\';
      text += is_special ? fmt::format(R"('\{}')", character) : std::string(1, character);
    }
    text += '\'';
  }
  return text;
}

CommandLine SshWrapper::WrapCommand(CommandLine command) {
  if (!IsSshCommand(command) || command.front() == GetExecutablePath()) return command;
  // A script of that name would find this wrapper as its own ssh.
  const auto given = FindExecutable(command.front());
  std::string magic(2, '\0');
  std::ifstream(given.value_or("")).read(magic.data(), 2);
  const bool is_ssh =
      Path(command.front()).filename() == "ssh" && (magic != "#!" || command.front() == "ssh");
  const std::optional<Path> executable = is_ssh ? given : FindExecutable("ssh");
  if (!executable) return command;
  if (!directory_) {
    directory_.emplace("/tmp");  // $TMPDIR may be too long for the name of a socket.
    std::filesystem::create_symlink(GetExecutablePath(), directory_->path() / "ssh");
  }
  // ssh starts the ssh for a jump host by the name with which it was started itself.
  if (is_ssh) command.front() = "ssh";
  const std::string directory = directory_->path();
  const char* search_path = std::getenv("PATH");
  CommandLine wrapped = {
      "env", fmt::format("PATH={}:{}", directory, search_path ? search_path : "/usr/bin:/bin"),
      fmt::format("{}={}", kExecutableVariable, std::filesystem::absolute(*executable).string()),
      fmt::format("{}={}", kDirectoryVariable, directory)};
  AppendWords(wrapped, command);
  return wrapped;
}

void ExecuteSshIfWrapper(int argument_count, char** arguments) {
  const char* executable = std::getenv(kExecutableVariable);
  const char* directory = std::getenv(kDirectoryVariable);
  if (executable == nullptr || directory == nullptr || Path(arguments[0]).filename() != "ssh") return;
  const CommandLine given(arguments + 1, arguments + argument_count);
  CommandLine command = {"ssh"};
  if (IsSshCommand(given)) {
    command.emplace_back(kNoControlMasterOption);  // It must precede the options of ssh_command.
  } else {
    AppendWords(command, GetCommonOptions());
    // Forwardings share a connection without limit, whereas sshd allows only 10 sessions on one.
    if (std::ranges::count(given, "-W") != 0 && !HasControlPath(executable, given)) {
      AppendWords(command, {"-oControlMaster=auto", fmt::format("-oControlPath={}/%C", directory),
                            "-oControlPersist=30"});
    }
  }
  AppendWords(command, given);
  execv(executable, ListStringPointers(command).data());
  ThrowSystemError(fmt::format("cannot execute {}", executable));
}

}  // namespace metacomm
