#include "ensemble/context/environment.h"

#include <fnmatch.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "base/serialization.h"

namespace metacomm {
namespace {

// clang-format off
constexpr const char* kIgnoredVariablePatterns[] = {
    // metacomm. A fingerprint has the libraries that LD_LIBRARY_PATH selects.
    "METACOMM_*", "*_NUM_THREADS", "LD_LIBRARY_PATH",
    // Slurm.
    "SLURM*", "SBATCH_*", "SRUN_*", "SALLOC_*", "PMI_*", "PMIX_*", "ENVIRONMENT", "*_VISIBLE_DEVICES",
    "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK",
    // ssh, a login session, its terminal and its shell.
    "SSH_*", "XDG_*", "DBUS_*", "KRB5CCNAME", "HOME", "USER", "LOGNAME", "MAIL", "MOTD_SHOWN", "HOST",
    "HOSTNAME", "TMPDIR", "TMP", "TEMP", "DISPLAY", "XAUTHORITY", "TERM", "TERM_*", "TERMCAP", "COLORTERM",
    "COLUMNS", "LINES", "LS_COLORS", "TMUX*", "STY", "WINDOW", "WINDOWID", "SHELL", "SHLVL", "PWD", "OLDPWD",
    "PS1", "_"};
// clang-format on

}  // namespace

Fingerprint DescribeVariables(std::string_view entries, const std::string& host) {
  Fingerprint environment;
  std::istringstream stream{std::string(entries)};
  for (std::string entry; std::getline(stream, entry, '\0');) {
    const std::string name = entry.substr(0, entry.find('='));
    const auto matches_name = [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; };
    // The log must not reveal a value, which may be a credential. With 32 bits, it confirms no long one.
    if (std::ranges::none_of(kIgnoredVariablePatterns, matches_name) &&
        entry.substr(std::min(name.size() + 1, entry.size())) != host)
      environment['$' + name] = ComputeDigest(AsBytes(entry)).substr(0, 8);
  }
  return environment;
}

Fingerprint DescribeEnvironment(const std::string& host) {
  std::ostringstream entries;
  entries << std::ifstream("/proc/self/environ").rdbuf();
  Fingerprint environment = DescribeVariables(entries.str(), host);
  environment["the operating system"] = ComputeFileDigest("/etc/os-release");
  return environment;
}

uint32_t ComputeContextId(const std::string& site_name, const Fingerprint& environment) {
  return static_cast<uint32_t>(ComputeChecksum(Serialize(std::pair(site_name, environment)))) | 1;
}

}  // namespace metacomm
