#include "ensemble/observer/file_watcher.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <utility>

#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

// Old kernels give each user 8,192 watches, and 128 descriptors for them.
constexpr size_t kMaxDirectoryCount = 64;

}  // namespace

void FileWatcher::WatchDirectory(const std::string& path) {
  if (inode_numbers_.size() == kMaxDirectoryCount ||
      !inode_numbers_.try_emplace(path, ReadFileState(path, false).inode_number).second)
    return;
  if (!descriptor_) descriptor_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const int watch = inotify_add_watch(descriptor_.get(), path.c_str(),
                                      IN_OPEN | IN_ACCESS | IN_MODIFY | IN_CLOSE | IN_ONLYDIR);
  if (watch >= 0 && directories_.try_emplace(watch, path).second) new_directories_.insert(path);
}

FileWatcher::Events FileWatcher::TakeEvents() {
  Events events;
  complete_directories_.merge(partial_directories_);
  partial_directories_.merge(new_directories_);
  has_lost_events_ = false;
  alignas(inotify_event) std::array<char, 16 << 10> buffer;
  for (ssize_t size = 0; descriptor_ && !has_lost_events_ &&
                         (size = read(descriptor_.get(), buffer.data(), buffer.size())) > 0;) {
    for (const char* position = buffer.data(); position < buffer.data() + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(position);
      position += sizeof event + event.len;
      has_lost_events_ |= (event.mask & IN_Q_OVERFLOW) != 0;
      const auto directory = directories_.find(event.wd);
      if (directory == directories_.end()) continue;
      if ((event.mask & IN_IGNORED) != 0) {
        for (auto* paths : {&complete_directories_, &partial_directories_}) paths->erase(directory->second);
      }
      if (event.len == 0 || (event.mask & IN_ISDIR) != 0) continue;
      FileUse& use = events[std::filesystem::path(directory->second) / event.name];
      use.has_open_write |= (event.mask & IN_MODIFY) != 0;
      if ((event.mask & IN_CLOSE_WRITE) != 0) {
        ++use.write_count;
        use.was_read |= !std::exchange(use.has_open_write, false);
      }
      if ((event.mask & (IN_ACCESS | IN_CLOSE_NOWRITE)) == 0) continue;
      use.was_read = true;
      use.was_read_after_two_writes = use.write_count >= 2;
    }
    // Other processes may add events as fast as they are read.
    if (size < std::ssize(buffer) / 2) break;
  }
  return events;
}

bool FileWatcher::HasAllEventsOf(const std::string& path) const {
  const std::string directory = std::filesystem::path(path).parent_path();
  return !has_lost_events_ && complete_directories_.contains(directory) &&
         ReadFileState(directory, false).inode_number == inode_numbers_.at(directory);
}

}  // namespace metacomm
