#include "ensemble/observer/mount_table.h"

#include "base/text.h"

namespace metacomm {
namespace {

// White space and backslashes are written as in "\040".
std::string ParseDirectory(std::string_view field) {
  std::string path(field);
  for (size_t offset = 0; (offset = path.find('\\', offset)) != std::string::npos; ++offset)
    path.replace(offset, 4, 1,
                 static_cast<char>(std::strtol(path.substr(offset + 1, 3).c_str(), nullptr, 8)));
  return path.ends_with('/') ? path : path + '/';
}

}  // namespace

MountTable::MountTable(std::string_view text) {
  for (const std::string_view line : SplitText(text, '\n')) {
    if (const std::vector<std::string_view> fields = SplitText(line, ' '); fields.size() > 4)
      mounts_.push_back({std::string(fields[2]), ParseDirectory(fields[3]), ParseDirectory(fields[4])});
  }
}

// Of two mounts at one point, the later hides the earlier.
const MountTable::Mount* MountTable::FindMount(const std::string& directory) const {
  const Mount* innermost = nullptr;
  for (const Mount& mount : mounts_) {
    if (directory.starts_with(mount.mount_point) &&
        (innermost == nullptr || mount.mount_point.size() >= innermost->mount_point.size()))
      innermost = &mount;
  }
  return innermost;
}

std::string MountTable::TranslatePath(const std::string& path, const MountTable& host) const {
  const std::string directory = path + '/';
  const Mount* mount = FindMount(directory);
  if (mount == nullptr) return path;  // After chroot, the table may lack the root.
  const std::string source = mount->root + directory.substr(mount->mount_point.size());  // On the device.
  std::string translation;
  for (const Mount& other : host.mounts_) {
    if (other.device != mount->device || !source.starts_with(other.root)) continue;
    std::string candidate = other.mount_point + source.substr(other.root.size());
    if (host.FindMount(candidate) == &other && (translation.empty() || candidate == directory))
      translation = std::move(candidate);
  }
  if (translation.size() > 1) translation.pop_back();
  return translation;
}

}  // namespace metacomm
