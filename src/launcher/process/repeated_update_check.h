// After its last logged event, a dead worker may have updated a file that holds its state. If that change
// cannot be undone, the next process would apply the update twice.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

namespace metacomm {

// Follows a restarted worker from the end of its replay until it has passed the point of the death.
class RepeatedUpdateCheck {
 public:
  enum class Use : uint8_t {
    kRead,
    kAppend,
    kWrite,    // Before any read, it makes the earlier contents irrelevant.
    kReplace,  // A write of the whole file.
  };
  // What the dead process may have done to a file after its last event.
  struct Suspicion {
    bool is_changed = false;   // So any change of it may be a repetition.
    bool is_replaced = false;  // So a replacement may be one. Other ranks may update their parts in place.
    bool is_gone = false;      // It is known to have replaced the contents that its task began with.
    bool is_ahead = false;     // It has appended lines that follow changes which were taken back.
    std::optional<uint64_t> extended_size;    // It has written at the end, up to this size.
    std::map<uint64_t, uint64_t> overwrites;  // The checksums of its first writes in place, by their offsets.
  };

  // `find_suspicion` is called before the first use of each file.
  explicit RepeatedUpdateCheck(std::function<Suspicion(const std::filesystem::path&)> find_suspicion)
      : find_suspicion_(std::move(find_suspicion)) {}

  // Both precede the system call, and throw once a suspected file is read and changed.
  void RecordUse(const std::filesystem::path& path, Use use);
  void RecordWrite(const std::filesystem::path& path, uint64_t offset, uint64_t checksum);

 private:
  struct UsedFile {
    Use first_use = Use::kRead;
    Suspicion suspicion;
  };

  std::function<Suspicion(const std::filesystem::path&)> find_suspicion_;
  std::map<std::filesystem::path, UsedFile> files_;
};

}  // namespace metacomm
