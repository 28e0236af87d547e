// The version of each path that a rank has read, listed or tested, whoever wrote it. The rank may have cached
// any of them, so a Pool's worker serves a later call only while none has changed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "ensemble/observer/system_calls.h"

namespace metacomm {

class SeenFiles {
 public:
  // `is_exempt` selects the paths that are ignored, besides libraries and installed packages.
  explicit SeenFiles(std::function<bool(const std::string&)> is_exempt) : is_exempt_(std::move(is_exempt)) {}

  // Precedes the system call. `path` is the new one of a rename or a link, and `flags` are those of open(2).
  void RecordCall(Operation operation, const std::string& path, int flags);
  // What the attempt has written and then read counts in its final version, and not at all if it is gone.
  void EndAttempt();

  // Calls `yield` now and then.
  bool HasChangedPath(const std::function<void()>& yield) const;
  bool empty() const { return stamps_.empty(); }
  bool needs_attempt_end() const { return !written_paths_.empty() || !provisional_keys_.empty(); }

 private:
  enum class Use : uint8_t {
    kTest,    // Only the existence counts.
    kStatus,  // So do the size and times of a regular file, and the target of a link.
    kRead,
  };
  using Key = std::pair<std::string, Use>;

  static uint64_t ReadStamp(const Key& key);
  void OpenFile(const std::string& path, int flags);
  // `may_precede_write` is false if the rank gets the contents that it may later replace.
  void AddKey(Key key, bool may_precede_write);
  // Returns `path` or its nearest ancestor that the attempt has written, or null.
  const std::string* FindWrittenPath(std::string path) const;

  const std::function<bool(const std::string&)> is_exempt_;
  std::map<Key, uint64_t> stamps_;  // 0 for a missing path.
  bool is_full_ = false;            // Then some path counts as changed.
  // Of the running attempt. The keys get their stamps again at its end, if it has written their paths.
  std::set<std::string> written_paths_;
  std::set<Key> provisional_keys_;
};

}  // namespace metacomm
