#include "ensemble/context/launch_environment.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <fstream>

#include "base/checksum.h"
#include "base/files/file_system.h"
#include "ensemble/context/environment.h"

namespace metacomm {
namespace {

// With the suffixes 0, 1, ..., these have the parts of a LaunchEnvironment in hexadecimal, so that a search
// in the output of `env` finds no name. The last part is empty.
constexpr const char* kEnvironmentPrefix = "METACOMM_ENVIRONMENT_";
// execve(2) takes at most 128 KiB for one variable.
constexpr size_t kMaxPartSize = 64 << 10;
constexpr const char* kSelectionVariable = "METACOMM_ENVIRONMENT_SELECTION";

std::filesystem::path GetCheckpointEnvironmentPath(const std::filesystem::path& data_directory,
                                                   const std::string& site_name) {
  return GetEnvironmentDirectory(data_directory.parent_path()) / (site_name + ".checkpoint");
}

void WriteEnvironmentId(const std::filesystem::path& path, uint64_t id) {
  if (ReadEnvironmentId(path) == id) return;
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  ReplaceFile(path, std::to_string(id), {.is_durable = false});
}

}  // namespace

VariableDigests ComputeVariableDigests(const Variables& settings) {
  VariableDigests digests;
  for (const auto& [name, value] : settings)
    digests[name] = ComputeVariableDigest(name, value) + (value.starts_with('/') ? "/" : "");
  return digests;
}

uint64_t ComputeEnvironmentId(const VariableDigests& digests) {
  return ComputeChecksum(Serialize(digests)) | 1;
}

std::vector<std::string> FormatLaunchEnvironment(const LaunchEnvironment& environment,
                                                 const std::filesystem::path& selection_path) {
  const std::string text = fmt::format("{:02x}", fmt::join(Serialize(environment), ""));
  std::vector<std::string> variables = {fmt::format("{}={}", kSelectionVariable, selection_path.native())};
  for (size_t index = 0; index * kMaxPartSize < text.size() + kMaxPartSize; ++index) {
    variables.push_back(fmt::format("{}{}={}", kEnvironmentPrefix, index,
                                    text.substr(std::min(index * kMaxPartSize, text.size()), kMaxPartSize)));
  }
  return variables;
}

uint64_t ReadEnvironmentId(const std::filesystem::path& path) {
  uint64_t id = 0;
  std::ifstream(path) >> id;
  return id;
}

std::filesystem::path GetEnvironmentDirectory(const std::filesystem::path& workers_directory) {
  return workers_directory / "environments";
}

std::optional<LaunchEnvironment> ReadLaunchEnvironment() {
  Bytes bytes;
  for (size_t index = 0;; ++index) {
    const std::string part = GetEnvironmentVariable(fmt::format("{}{}", kEnvironmentPrefix, index).c_str());
    if (part.empty()) break;
    for (size_t offset = 0; offset + 1 < part.size(); offset += 2)
      std::from_chars(&part[offset], &part[offset + 2], bytes.emplace_back(), 16);
  }
  if (bytes.empty()) return std::nullopt;
  return Deserialize<LaunchEnvironment>(std::move(bytes));
}

void SelectEnvironment(uint64_t id) { WriteEnvironmentId(GetEnvironmentVariable(kSelectionVariable), id); }

void RecordCheckpointEnvironment(const std::string& data_directory, const std::string& site_name) {
  const std::optional<LaunchEnvironment> environment = ReadLaunchEnvironment();
  if (!environment) return;
  try {
    WriteEnvironmentId(
        GetCheckpointEnvironmentPath(data_directory, site_name),
        environment->is_restored ? environment->selected_id : ComputeEnvironmentId(environment->digests));
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

uint64_t ReadCheckpointEnvironment(const std::string& data_directory, const std::string& site_name) {
  return ReadEnvironmentId(GetCheckpointEnvironmentPath(data_directory, site_name));
}

}  // namespace metacomm
