#include "ensemble/observer/copy_on_write.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/files/file_system.h"

namespace metacomm {

namespace fs = std::filesystem;

void CopyOnWrite::SetSharedInodes(const SharedInodes& inodes) {
  paths_.clear();
  scratch_path_ = inodes.scratch_path;
  copies_for_update_ = inodes.copies_for_update;
  for (const std::string& path : inodes.paths) {
    if (struct stat status{}; stat(path.c_str(), &status) == 0) paths_[{status.st_dev, status.st_ino}] = path;
  }
}

void CopyOnWrite::PrepareOpen(const std::string& path, int flags) const {
  // gzip and xz read with O_NOFOLLOW, and refuse a file that has other links.
  const bool is_update = (flags & O_ACCMODE) != O_WRONLY && (flags & (O_TRUNC | O_APPEND)) == 0;
  struct stat status{};
  if (paths_.empty() || (flags & (O_ACCMODE | O_NOFOLLOW)) == O_RDONLY || (flags & O_PATH) != 0 ||
      (flags & O_EXCL) != 0 || stat(path.c_str(), &status) != 0)
    return;
  const auto shared = paths_.find({status.st_dev, status.st_ino});
  if (shared == paths_.end()) return;
  if (is_update && !copies_for_update_) {
    if ((flags & O_ACCMODE) != O_RDONLY && (status.st_mode & kUpdateMarkMode) == 0)
      chmod(path.c_str(), status.st_mode | kUpdateMarkMode);
    return;
  }
  const fs::path shared_path = shared->second;
  // The member's own symbolic links stay links.
  fs::path link = path;
  while (fs::is_symlink(link) && fs::read_symlink(link) != shared_path)
    link = link.parent_path() / fs::read_symlink(link);
  if (fs::equivalent(link.parent_path(), shared_path.parent_path())) return;
  const std::string copy_path = MakeTemporaryPath(link.parent_path() / ".metacomm");
  if ((flags & O_TRUNC) != 0) {
    std::ofstream(copy_path).close();
    fs::permissions(copy_path, fs::status(shared_path).permissions());
  } else {
    fs::copy_file(shared_path, copy_path);
  }
  fs::last_write_time(copy_path, fs::last_write_time(shared_path));
  fs::rename(copy_path, link);
  // The member may have given the file further names.
  std::vector<fs::path> other_links;
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(scratch_path_, fs::directory_options::skip_permission_denied)) {
    if (std::error_code error; !entry.is_symlink(error) && fs::equivalent(entry, shared_path, error))
      other_links.push_back(entry);
  }
  for (const fs::path& other_link : other_links) {
    fs::create_hard_link(link, copy_path);
    fs::rename(copy_path, other_link);
  }
}

}  // namespace metacomm
