#include "ensemble/worker/resources/node_commands.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <thread>

#include "base/files/file_system.h"
#include "base/system/blocking_write.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "ensemble/observer/srun_refusal.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRemoteShellName = "metacomm-rsh";
constexpr int kRemoteShellErrorStatus = 255;  // As of ssh.
constexpr Duration kRemoteConnectTimeout = 30s;

NodeTable ReadNodeTable() {
  const std::string directory(GetEnvironmentVariable(kNodeDirectoryVariable));
  const std::optional<std::string> contents =
      directory.empty() ? std::nullopt : ReadFileIfExists(directory + "/nodes");
  if (!contents)
    throw Error(ErrorCode::kInvalidArgument, "only a member that runs with --nodes can use this command");
  return Deserialize<NodeTable>(SharedBytes::Copy(AsBytes(*contents)));
}

int RelayRemoteStreams(int socket, const std::string& host) {
  std::thread([socket] {
    Bytes block(64 << 10);
    for (ssize_t size = 1; size > 0;) {
      size = std::max<ssize_t>(read(STDIN_FILENO, block.data(), block.size()), 0);
      SendStreamData(socket, RemoteStream::kInput, ByteView(block).first(size));
    }
  }).detach();
  while (const std::optional<Bytes> message = ReceiveMessage(socket)) {
    const auto stream = static_cast<RemoteStream>(message->at(0));
    if (stream == RemoteStream::kStatus) return message->at(1);
    WriteBlocking(stream == RemoteStream::kOutput ? STDOUT_FILENO : STDERR_FILENO,
                  ByteView(*message).subspan(1), write);
  }
  throw Error(ErrorCode::kSystem, "the connection to " + host + " was lost");
}

[[noreturn]] void RunRemoteShell(std::span<const std::string> arguments) {
  // Launchers pass flags of ssh and rsh, such as -x.
  while (!arguments.empty() && arguments[0].starts_with('-'))
    arguments = arguments.subspan(arguments[0] == "-o" && arguments.size() > 1 ? 2 : 1);
  if (arguments.size() < 2) throw Error(ErrorCode::kInvalidArgument, "expected HOST COMMAND...");
  const NodeTable table = ReadNodeTable();
  const auto node = std::ranges::find(table.nodes, arguments[0], &NodeAddress::host);
  if (node == table.nodes.end())
    throw Error(ErrorCode::kInvalidArgument, arguments[0] + " is not among the hosts in $METACOMM_HOST_FILE");
  const std::string script = fmt::to_string(fmt::join(arguments.subspan(1), " "));
  const std::string own_host(GetEnvironmentVariable("METACOMM_HOST"));
  if (node->host == own_host) {
    execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
    ThrowSystemError("cannot execute /bin/sh");
  }
  if (node->address.host.empty())
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} cannot start a command on the first node, {}", own_host, node->host));
  const FileDescriptor socket = ConnectToNode(node->address, table.token, kRemoteConnectTimeout);
  SendMessage(socket.get(), Serialize(RemoteCommand{script, fs::current_path(), GetProcessVariables()}));
  _exit(RelayRemoteStreams(socket.get(), node->host));
}

[[noreturn]] void RunSrun(const std::vector<std::string>& arguments) {
  if (const std::optional<std::string> refusal = FindSrunRefusal(arguments, ReadNodeTable().nodes.size()))
    throw Error(ErrorCode::kInvalidArgument, *refusal);
  const fs::path node_directory(GetEnvironmentVariable(kNodeDirectoryVariable));
  const std::string search_path(GetEnvironmentVariable("PATH"));
  for (const fs::path directory : SplitText(search_path, ':')) {
    if (directory != node_directory)
      execv((directory / "srun").c_str(), ListStringPointers(arguments).data());
  }
  throw Error(ErrorCode::kSystem, "Slurm's srun is not in PATH");
}

}  // namespace

Variables PrepareNodeDirectory(const std::string& directory, const std::string& metacomm_path,
                               const NodeTable& table, uint32_t core_count, bool has_host_file) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  Variables variables = {{kNodeDirectoryVariable, directory}};
  const auto write_file = [&](const char* name, std::string_view contents) {
    ReplaceFile(directory + "/" + name, contents, {.is_durable = false, .is_private = true});
    return directory + "/" + name;
  };
  const auto link_command = [&](const char* name) {
    fs::remove(fs::path(directory) / name);
    fs::create_symlink(metacomm_path, fs::path(directory) / name);
  };
  write_file("nodes", AsText(Serialize(table)));
  std::string host_lines, slurm_lines;
  for (const NodeAddress& node : table.nodes) host_lines += node.host + "\n";
  if (has_host_file) {
    link_command(kRemoteShellName);
    variables["METACOMM_HOST_FILE"] = write_file("hosts", host_lines);
    // Of MPICH and Intel MPI, Open MPI 4, and Open MPI 5. A user's options and variables precede these.
    for (const char* name : {"HYDRA_LAUNCHER_EXEC", "I_MPI_HYDRA_BOOTSTRAP_EXEC", "OMPI_MCA_plm_rsh_agent",
                             "PRTE_MCA_plm_ssh_agent"}) {
      if (std::getenv(name) == nullptr) variables[name] = directory + "/" + kRemoteShellName;
    }
    for (const char* name : {"HYDRA_LAUNCHER", "I_MPI_HYDRA_BOOTSTRAP"}) {
      if (std::getenv(name) == nullptr) variables[name] = "rsh";
    }
    // In a batch job, Open MPI would refuse the nodes of other jobs, and start its daemons through the batch
    // system.
    for (const auto& [name, value] : {std::pair("OMPI_MCA_ras", "^gridengine,lsf,tm"),
                                      {"OMPI_MCA_plm", "^lsf,tm"},
                                      {"OMPI_MCA_plm_rsh_disable_qrsh", "1"},
                                      {"PRTE_MCA_ras", "^gridengine,lsf,pbs"},
                                      {"PRTE_MCA_plm", "^lsf,tm"},
                                      {"PRTE_MCA_plm_ssh_disable_qrsh", "1"}}) {
      if (std::getenv(name) == nullptr) variables[name] = value;
    }
    // Hydra would give every rank the first node's variables, with its GPUs, although metacomm-rsh has set
    // them.
    if (std::getenv("HYDRA_ENV") == nullptr) variables["HYDRA_ENV"] = "none";
  }
  if (table.nodes.front().slurm_name.empty()) return variables;
  // srun gives each task the next line.
  for (uint32_t index = 0; index < core_count; ++index) {
    for (const NodeAddress& node : table.nodes) slurm_lines += node.slurm_name + "\n";
  }
  variables["SLURM_HOSTFILE"] = write_file("slurm-hosts", slurm_lines);
  link_command("srun");
  return variables;
}

void RunIfNodeCommand(int argument_count, char** arguments) {
  const std::string name = fs::path(arguments[0]).filename();
  if (name != kRemoteShellName && name != "srun") return;
  const std::vector<std::string> words(arguments, arguments + argument_count);
  try {
    if (name == "srun") RunSrun(words);
    RunRemoteShell(std::span(words).subspan(1));
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: error: {}\n", name, error.what());
  }
  _exit(name == "srun" ? 1 : kRemoteShellErrorStatus);
}

}  // namespace metacomm
