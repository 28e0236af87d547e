// Finds the host's path of a file that a process in a container names.
#pragma once

#include <string>
#include <vector>

namespace metacomm {

class MountTable {
 public:
  // `text` is as in proc_pid_mountinfo(5).
  explicit MountTable(std::string_view text);

  // Returns the path in `host` of what this table has at the absolute `path`. It is empty if `host` has no
  // mount of it, as for the files of an image.
  std::string TranslatePath(const std::string& path, const MountTable& host) const;

 private:
  struct Mount {
    std::string device;
    std::string root, mount_point;  // Each ends with a slash.
  };

  // Returns the mount that has `directory`, which ends with a slash, or null.
  const Mount* FindMount(const std::string& directory) const;

  std::vector<Mount> mounts_;
};

}  // namespace metacomm
