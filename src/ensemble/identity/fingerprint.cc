#include "ensemble/identity/fingerprint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

std::string FormatValue(const std::string& name, std::string value) {
  if (name != kArgumentsComponent) return value;
  if (value.empty()) return "none";
  value.pop_back();
  std::ranges::replace(value, '\0', ' ');
  return fmt::format("{:?}", value);
}

bool IsDigest(const std::string& value) {
  return value.size() == 16 && value.find_first_not_of("0123456789abcdef") == std::string::npos;
}

}  // namespace

std::string ComputeDigest(ByteView bytes) { return fmt::format("{:016x}", ComputeChecksum(bytes)); }

std::optional<uint64_t> ComputeFileChecksum(const std::string& path,
                                            const std::function<void()>& on_progress) {
  // The observer takes a new access time for a unit's read. Only the owner may use O_NOATIME.
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOATIME));
  if (!file) file = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes block(size_t{64} << 10);
  uint64_t checksum = 0;
  for (size_t size = 0, block_count = 0;;) {
    const ssize_t count = read(file.get(), &block[size], block.size() - size);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return std::nullopt;
    size += count;
    if (count > 0 && size < block.size()) continue;
    checksum = ComputeChecksum({block.data(), std::exchange(size, 0)}, checksum);
    if (count == 0) return checksum;
    if (++block_count % 16 == 0 && on_progress) on_progress();
  }
}

std::string ComputeFileDigest(const std::string& path) {
  const std::optional<uint64_t> checksum = ComputeFileChecksum(path);
  return checksum ? fmt::format("{:016x}", *checksum) : "unreadable";
}

std::vector<std::string> ListDifferences(const Fingerprint& expected, const Fingerprint& actual) {
  std::vector<std::string> differences;
  for (const auto& [name, value] : actual) {
    const auto other = expected.find(name);
    if (other == expected.end() || other->second == value) continue;
    if (IsDigest(value)) {
      differences.push_back(name + " (modified)");
      continue;
    }
    differences.push_back(fmt::format("{} ({} instead of {})", name, FormatValue(name, value),
                                      FormatValue(name, other->second)));
  }
  return differences;
}

std::string FormatRefusal(const std::vector<std::string>& differences, uint32_t revision, bool is_study) {
  return fmt::format(
      "this run differs from revision {} of the job in the output directory in: {}. Restore "
      "that, or use another --output. Or add --recompute to compute the saved units again, or "
      "--accept-changes to {} and continue as revision {}",
      revision, fmt::join(differences, "; "), is_study ? "repeat only those that it concerns" : "keep them",
      revision + 1);
}

bool HaveSameTrailingArguments(std::string_view left, size_t left_leading_count, std::string_view right,
                               size_t right_leading_count) {
  while (left != right) {
    const bool is_left_longer = left.size() > right.size();
    size_t& leading_count = is_left_longer ? left_leading_count : right_leading_count;
    std::string_view& longer = is_left_longer ? left : right;
    if (leading_count-- == 0) return false;
    longer.remove_prefix(std::min(longer.find('\0'), longer.size() - 1) + 1);
  }
  return true;
}

}  // namespace metacomm
