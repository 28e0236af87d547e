#include "ensemble/observer/fence_links.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <random>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "base/files/private_directory.h"
#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

// A file server serializes the changes of one directory.
constexpr uint64_t kTokenDirectoryCount = 64;

std::string GetTokenDirectory(const FenceKey& key) {
  return fmt::format("{}/units/{}", key.directory, key.unit_id % kTokenDirectoryCount);
}

std::string GetTokenName(const FenceKey& key) { return fmt::format("{}.{}", key.unit_id, key.index); }

std::string GetTokenPath(const FenceKey& key) { return GetTokenDirectory(key) + '/' + GetTokenName(key); }

std::string FormatToken(const FenceToken& token) {
  return fmt::format("{} {} {} {} {} {}", token.generation, token.epoch, token.site,
                     static_cast<int>(token.state), token.wait_duration / 1ms, token.execution_id);
}

// Opening the directory makes an NFS client revalidate its cached entries, including the missing ones.
std::optional<std::string> ReadUncachedLink(const std::string& directory_path, const std::string& name) {
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::array<char, 128> text{};
  if (!directory || readlinkat(directory.get(), name.c_str(), text.data(), text.size() - 1) < 0)
    return std::nullopt;
  return text.data();
}

bool ReplaceLink(const std::string& path, const std::string& text) {
  const std::string new_path = fmt::format("{}.new{:x}", path, std::random_device()());
  return symlink(text.c_str(), new_path.c_str()) == 0 && rename(new_path.c_str(), path.c_str()) == 0;
}

}  // namespace

std::optional<uint64_t> FenceLinks::FindEndedLaunch(const std::string& directory) const {
  const std::optional<std::string> text = ReadUncachedLink(directory, "ended");
  const uint64_t launch_epoch = text ? std::strtoull(text->c_str(), nullptr, 10) : 0;
  return text && launch_epoch >= launch_epoch_ ? std::optional(launch_epoch) : std::nullopt;
}

void FenceLinks::EndLaunch(const std::string& directory) const {
  const std::string tokens = directory + "/units",
                    removed_tokens = fmt::format("{}.{}", tokens, launch_epoch_);
  std::error_code error;
  if (launch_epoch_ != 0 && IsOwnEntry(directory) && !FindEndedLaunch(directory) &&
      std::filesystem::exists(tokens, error) &&
      ReplaceLink(directory + "/ended", std::to_string(launch_epoch_)) &&
      rename(tokens.c_str(), removed_tokens.c_str()) == 0)
    std::filesystem::remove_all(removed_tokens, error);
}

std::optional<FenceToken> FenceLinks::ReadToken(const FenceKey& key) {
  const std::optional<std::string> text = ReadUncachedLink(GetTokenDirectory(key), GetTokenName(key));
  // The end is stored before the tokens are removed.
  if (const auto launch_epoch = key.index == 0 ? FindEndedLaunch(key.directory) : std::nullopt) {
    return FenceToken{.generation = UINT64_MAX,
                      .epoch = GetFirstFenceEpoch(*launch_epoch >> kLaunchEpochBitCount),
                      .state = FenceToken::State::kFinished};
  }
  if (!text) return std::nullopt;
  FenceToken token;
  int state = 0, wait_milliseconds = 0;
  std::istringstream(*text) >> token.generation >> token.epoch >> token.site >> state >> wait_milliseconds >>
      token.execution_id;
  token.wait_duration = wait_milliseconds * 1ms;
  token.state = static_cast<FenceToken::State>(state);
  return token;
}

FenceStore::Creation FenceLinks::CreateToken(const FenceKey& key, const FenceToken& token) {
  const std::string path = GetTokenPath(key), text = FormatToken(token);
  if (!IsOwnEntry(key.directory) && mkdir(key.directory.c_str(), 0700) != 0) {
    const int error_number = errno;
    if (!IsOwnEntry(key.directory)) return ReportFailure(path, error_number);
  }
  bool is_created = symlink(text.c_str(), path.c_str()) == 0;
  if (!is_created && errno == ENOENT) {
    for (const std::string& directory : {key.directory + "/units", GetTokenDirectory(key)})
      mkdir(directory.c_str(), 0700);
    is_created = symlink(text.c_str(), path.c_str()) == 0;
  }
  if (is_created)
    return key.index == 0 && FindEndedLaunch(key.directory) ? Creation::kExists : Creation::kCreated;
  const int error_number = errno;
  // The first token may have been released since. Any other entry would make the caller loop.
  if (struct stat status{}; error_number == EEXIST && (lstat(path.c_str(), &status) != 0 || ReadToken(key)))
    return Creation::kExists;
  return ReportFailure(path, error_number);
}

FenceStore::Creation FenceLinks::ReportFailure(const std::string& path, int error_number) {
  if (!std::exchange(has_logged_failure_, true)) {
    LogMessage(
        fmt::format("cannot create the symbolic link {}: {}; two executions of a unit may overwrite "
                    "each other's files in that file system",
                    path, std::strerror(error_number)));
  }
  return Creation::kFailed;
}

// A token that stays kRunning only costs time.
void FenceLinks::ReplaceToken(const FenceKey& key, const FenceToken& token) {
  ReplaceLink(GetTokenPath(key), FormatToken(token));
}

void FenceLinks::RemoveToken(const FenceKey& key) { unlink(GetTokenPath(key).c_str()); }

}  // namespace metacomm
