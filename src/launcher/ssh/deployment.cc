#include "launcher/ssh/deployment.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <sstream>

#include "base/checksum.h"
#include "ensemble/identity/code_pin.h"
#include "launcher/process/child_process.h"
#include "launcher/process/output_pipe.h"
#include "launcher/ssh/shell_session.h"
#include "launcher/ssh/site_access.h"
#include "launcher/ssh/ssh_wrapper.h"

namespace metacomm {
namespace {

constexpr Duration kQueryTimeout = 1min;
constexpr Duration kCopyTimeout = 1h;
// A host that is down takes up to 15 s.
constexpr size_t kMaxQueriedHostCount = 5;
constexpr std::string_view kAnswerMarker = "metacomm-site ";

// A directory below $HOME/.metacomm/installed. Its name has a checksum of the contents, so it never changes.
struct Package {
  std::string name;
  Path source;  // A tarball, the directory of an installation, or a program.
};

// The tarball, or the directory from it, for each architecture.
using PortableBuilds = std::map<std::string, Path>;

PortableBuilds FindPortableBuilds() {
  const Path prefix = GetInstallationPrefix();
  PortableBuilds builds;
  if (const auto text = ReadFileIfExists(prefix / "libexec/metacomm/portable_architecture")) {
    builds[GetLastLine(*text)] = prefix;
  }
  const char* chosen_directory = std::getenv("METACOMM_PORTABLE_DIRECTORY");
  for (const Path& directory :
       {Path(chosen_directory ? chosen_directory : "."), prefix.parent_path(), prefix / "share/metacomm"}) {
    for (const char* architecture : {"x86_64", "aarch64", "ppc32"}) {
      for (const char* extension : {".tar.gz", ""}) {
        const Path path =
            directory / fmt::format("metacomm-{}-portable-{}{}", METACOMM_VERSION, architecture, extension);
        if (access(path.c_str(), R_OK) == 0) builds.emplace(architecture, path);
      }
    }
  }
  return builds;
}

Package DescribePackage(const std::string& stem, const Path& source) {
  const Path file = std::filesystem::is_directory(source) ? source / "bin/metacomm" : source;
  return {fmt::format("{}-{:016x}", stem, ComputeChecksum(AsBytes(ReadFile(file)))), source};
}

// Such as /usr/bin/qemu-ppc or venv/bin/python, of which the site has its own.
bool IsInstalledProgram(const Path& path) {
  return path.parent_path().filename() == "bin" && (path.is_absolute() || std::filesystem::is_symlink(path));
}

// Returns the site's program with the paths at the site. An emulator or interpreter may precede the program,
// and files of settings may follow it. So the last file is sent, and also the last executable file that is
// not installed, if the last file is not executable. `install_package` returns a package's directory at the
// site.
CommandLine MakeSentProgram(const SiteConfig& site, const CommandLine& program,
                            const std::function<Path(const Package&)>& install_package) {
  CommandLine words = site.program.empty() ? CommandLine{program.front()} : site.program;
  bool has_file = false;
  for (auto word = words.rbegin(); word != words.rend(); ++word) {
    const Path path = *word;
    if (std::error_code error; !std::filesystem::is_regular_file(path, error)) continue;
    const bool is_executable = access(path.c_str(), X_OK) == 0;
    // Without a slash, the first word is found in PATH, and another one may be the value of an option.
    if (!path.has_parent_path() && (word + 1 == words.rend() || (!is_executable && !IsScript(path))))
      continue;
    if (std::exchange(has_file, true) && (!is_executable || IsInstalledProgram(path))) continue;
    Package package = DescribePackage("program", path);
    package.name += fmt::format("-{:08x}", ComputeChecksum(AsBytes(path.filename().native())));
    *word = install_package(package) / path.filename();
    if (is_executable) break;
  }
  if (has_file) return words;
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("site {} has send_program, but its program {} is not the path of a file on this host",
                  site.name, fmt::join(words, " ")));
}

class SiteDeployment {
 public:
  SiteDeployment(SiteConfig& site, std::string host)
      : site_(site), host_(std::move(host)), session_(site, host_) {}

  // Returns what ssh has printed if the host does not answer.
  std::optional<std::string> DeployPackages(const PortableBuilds& builds, const CommandLine& program) {
    if (std::string output = QuerySite(); !answers_.contains("version")) return output;
    if (!builds.empty() && answers_["version"] != "metacomm " METACOMM_VERSION) DeployCommand(builds);
    if (site_.sends_program) DeployProgram(program);
    return std::nullopt;
  }

 private:
  std::string QuerySite() {
    const CommandResult result = session_.RunScript(
        fmt::format(
            R"sh(echo; echo "{0}machine $(uname -m)"; echo "{0}directory $HOME/.metacomm/installed"; )sh"
            R"sh(echo "{0}packages" $(ls "$HOME/.metacomm/installed" 2>/dev/null); )sh"
            R"sh(echo "{0}version $({1} 2>/dev/null </dev/null)")sh",
            kAnswerMarker, FormatShellCommand(MakeSiteCommand(site_, true, {"--version"}))),
        "", kQueryTimeout);
    std::istringstream lines(result.output);
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with(kAnswerMarker)) continue;
      std::istringstream fields(line.substr(kAnswerMarker.size()));
      std::string key;
      fields >> key >> std::ws;
      std::getline(fields, answers_[key]);
    }
    return result.output;
  }

  std::string GetArchitecture() {
    std::string machine = answers_["machine"];
    for (const std::string& word : site_.command_prefix) {
      const std::string name = Path(word).filename();
      if (name.starts_with("qemu-")) machine = name.substr(5, name.find('-', 5) - 5);
    }
    return machine == "ppc" || machine == "ppc64" ? "ppc32" : machine;
  }

  void DeployCommand(const PortableBuilds& builds) {
    const std::string architecture = GetArchitecture();
    const auto build = builds.find(architecture);
    const std::string stem = fmt::format("metacomm-{}-portable-{}", METACOMM_VERSION, architecture);
    if (build == builds.end()) {
      const std::string& version = answers_["version"];
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("site {} has {}; install it there, or put {}.tar.gz into the current directory",
                      site_.name, version.empty() ? "no metacomm" : version + ", expected " METACOMM_VERSION,
                      stem));
    }
    const Package package = DescribePackage(stem, build->second);
    site_.metacomm_path = InstallPackage(package, "tar xzmf - --strip-components=1",
                                         [&] {
                                           return std::filesystem::is_directory(package.source)
                                                      ? PackDirectory(package.source)
                                                      : ReadFile(package.source);
                                         }) /
                          "bin/metacomm";
  }

  static std::string PackDirectory(const Path& directory) {
    const CommandResult result = RunCommand({"tar", "czf", "-", "-C", directory, "."}, "", kCopyTimeout);
    if (result.exit.IsSuccess()) return result.output;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot pack {}: {}", directory.string(), GetLastLine(result.output)));
  }

  void DeployProgram(const CommandLine& program) {
    site_.sent_program = MakeSentProgram(site_, program, [&](const Package& package) {
      const std::string quoted_name = FormatShellCommand({"./" + package.source.filename().string()});
      return InstallPackage(package, fmt::format("cat > {0} && chmod +x {0}", quoted_name),
                            [&] { return ReadFile(package.source); });
    });
  }

  // Returns the package's directory at the site. It appears only once it is complete, also if two launchers
  // copy it.
  Path InstallPackage(const Package& package, const std::string& unpack_command,
                      const std::function<std::string()>& read_contents) {
    Path directory = Path(answers_["directory"]) / package.name;
    if ((" " + answers_["packages"] + " ").find(" " + package.name + " ") != std::string::npos)
      return directory;
    const std::string contents = read_contents();
    WriteAll(STDERR_FILENO, fmt::format("metacomm: copying {} to {}:{}\n", package.source.string(), host_,
                                        directory.string()));
    const std::string script = fmt::format(
        R"sh(set -e; mkdir -p {0}; work=$(mktemp -d {1}.XXXXXX); trap 'rm -rf "$work"' EXIT; head -c {2} > "$work/input"; )sh"
        R"sh(test "$(wc -c < "$work/input")" -eq {2}; mkdir "$work/files"; cd "$work/files"; ({3}) < ../input; )sh"
        R"sh(cd /; mv -T "$work/files" {1} || test -d {1})sh",
        FormatShellCommand({directory.parent_path()}), FormatShellCommand({directory}), contents.size(),
        unpack_command);
    const CommandResult result = session_.RunScript(script, contents, kCopyTimeout);
    if (result.exit.IsSuccess()) return directory;
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("cannot copy {} to host {} of site {}: {}", package.source.string(), host_,
                            site_.name, GetLastLine(result.output)));
  }

  SiteConfig& site_;
  const std::string host_;
  ShellSession session_;
  std::map<std::string, std::string> answers_;
};

// Returns none for a site that is not reached with ssh.
std::vector<std::string> ChooseHosts(const SiteConfig& site) {
  if (site.emulation) return {};
  const std::string& submit_host = site.batch.submit_host;
  if (site.launcher == LauncherKind::kBatch && !submit_host.empty() && submit_host != GetHostName())
    return {submit_host};
  if (site.launcher != LauncherKind::kSsh) return {};
  std::vector<std::string> hosts;
  for (const auto* candidates : {&site.gateway_hosts, &site.hosts}) {
    for (const std::string& host : *candidates) {
      if (hosts.size() < kMaxQueriedHostCount && std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    }
  }
  return hosts;
}

void DeployToSite(SiteConfig& site, const PortableBuilds& builds, const CommandLine& program,
                  const OutagePolicy& policy) {
  std::string failure;
  for (const std::string& host : ChooseHosts(site)) {
    const std::optional<std::string> output = SiteDeployment(site, host).DeployPackages(builds, program);
    if (!output) return;
    failure += fmt::format("; {}: {}", host, GetLastLine(*output));
    if (!FindAuthenticationFailure(*output).empty()) break;  // Further attempts could lock the account.
  }
  // The site could run another build of the program. Another version of metacomm is refused when it connects.
  if (!site.sends_program || policy.is_trial) return;
  site.sent_program = MakeSentProgram(site, program, [&](const Package& package) {
    for (const Path path :
         policy.get_earlier_commands ? policy.get_earlier_commands(site.name) : CommandLine()) {
      if (path.parent_path().filename() == package.name) return path.parent_path();
    }
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("site {} has send_program, but no host answers{}. Repeat the command when it can "
                            "be reached, or leave the site out of the configuration until then",
                            site.name, failure));
  });
}

}  // namespace

void DeployToSites(Config& config, const CommandLine& program, const OutagePolicy& policy) {
  const PortableBuilds builds = FindPortableBuilds();
  std::vector<std::future<void>> deployments;
  for (SiteConfig& site : config.sites) {
    if (ChooseHosts(site).empty() || (builds.empty() && !site.sends_program)) continue;
    deployments.push_back(
        std::async(std::launch::async, [&] { DeployToSite(site, builds, program, policy); }));
  }
  for (std::future<void>& deployment : deployments) deployment.get();
}

}  // namespace metacomm
