// Who can read a file, so that no copy is more readable than its source.
#pragma once

#include <string>

#include "base/serialization.h"

namespace metacomm {

// The users besides the owner.
struct Audience {
  enum class Kind : uint8_t { kAll, kGroup, kNone };
  Kind kind = Kind::kAll;
  uint32_t group_id = 0;  // With kGroup.
  METACOMM_FIELDS(kind, group_id)
  bool operator==(const Audience&) const = default;
};

// Those who can read the file and search all of its directories. An access control list counts as kNone,
// unless it admits everybody. It is kAll for a missing file.
Audience ReadAudience(const std::string& path);

// A directory that gets copies. It need not exist yet.
class CopyDirectory {
 public:
  explicit CopyDirectory(const std::string& path);

  // Returns the permission bits that a copy of a file with the audience `source` may have. One that the
  // directory hides as well as its source may have all, so that the user can share both later.
  uint32_t GetAllowedMode(const Audience& source) const;

 private:
  Audience audience_;
  uint32_t new_group_id_ = 0;  // Of a new file.
};

}  // namespace metacomm
