#include "upgrade/python_named_files.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/files/file_system.h"
#include "wire/directory_layout.h"
#include "wire/hmac.h"

namespace metacomm::upgrade {
namespace {

using Json = nlohmann::json;
using Stamp = std::pair<int64_t, int64_t>;  // The size, and the modification time in nanoseconds.

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kMaxDigestedSize = int64_t{64} << 20;
// The workers of a killed job may have written for this long after its last status.
constexpr int64_t kKilledJobNanoseconds = 10 * kNanosecondsPerSecond;

// Returns zeros unless `path` is a regular file with contents.
Stamp ReadStamp(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_size == 0) return {};
  return {status.st_size, status.st_mtim.tv_sec * kNanosecondsPerSecond + status.st_mtim.tv_nsec};
}

// Returns an empty object if the file is missing or damaged.
Json ReadJsonObject(const std::string& path) {
  const Json json = Json::parse(ReadFileIfExists(path).value_or(""), nullptr, false);
  return json.is_object() ? json : Json::object();
}

std::string GetRecordPath(const std::string& output_directory) {
  return output_directory + "/calls/files.json";
}

}  // namespace

void ExcludeNamedOutputs(const std::string& output_directory) {
  const std::string path = GetRecordPath(output_directory);
  Json record = ReadJsonObject(path);
  if (record["stamps"].empty()) return;
  const std::string status_path = output_directory + "/" + kRunStatusFile;
  const int64_t start_time = ReadStamp(path).second;
  const int64_t end_time =
      std::max(ReadStamp(status_path).second, ReadStamp(output_directory + "/" + kMasterStatusFile).second) +
      (ReadJsonObject(status_path)["ended_at"].is_null() ? kKilledJobNanoseconds : 0);
  for (const auto& [name, old_stamp] : record["stamps"].get<std::map<std::string, Stamp>>()) {
    const Stamp stamp = ReadStamp(name);
    if (stamp != old_stamp && start_time <= stamp.second && stamp.second <= end_time)
      record["excluded_names"].push_back(name);
  }
  record["stamps"].clear();
  ReplaceFile(path, record.dump());
}

std::set<std::string> ListChangedNamedFiles(const std::string& output_directory,
                                            const std::map<std::string, std::string>& file_digests) {
  const auto excluded_names =
      ReadJsonObject(GetRecordPath(output_directory)).value("excluded_names", std::set<std::string>());
  std::set<std::string> changes;
  for (const auto& [name, digest] : file_digests) {
    const auto [size, time] = ReadStamp(name);
    if (size == 0 || excluded_names.contains(name)) continue;
    // A large or unreadable file has its stamp as its digest.
    const std::string current_digest =
        digest.starts_with('[') || size > kMaxDigestedSize
            ? fmt::format("[{}, {}]", size, time)
            : fmt::format("{:02x}", fmt::join(ComputeSha256(AsBytes(ReadFile(name))), ""));
    if (current_digest != digest) changes.insert("file " + name);
  }
  return changes;
}

}  // namespace metacomm::upgrade
