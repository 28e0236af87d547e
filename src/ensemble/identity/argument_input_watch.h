// Notices an edit of a file that the master's arguments name and that the program uses as an input: it has
// read the file, and has not written it (docs/revisions.md).
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/range_set.h"
#include "base/system/file_descriptor.h"
#include "ensemble/identity/argument_files.h"
#include "ensemble/identity/file_stamp.h"

namespace metacomm {

class ArgumentInputEdited : public Error {
 public:
  ArgumentInputEdited(const std::string& name, RangeSet earlier_units)
      : Error(ErrorCode::kInvalidArgument, name), earlier_units(std::move(earlier_units)) {}
  RangeSet earlier_units;  // Their outcomes precede the edit.
};

// Used on the master's callback thread. A change counts as the program's own write unless that thread was
// idle. A process has at most one instance.
class ArgumentInputWatch {
 public:
  // `get_ended_units` returns the units that have an outcome in the log. The master must not have
  // accepted any yet.
  ArgumentInputWatch(std::filesystem::path output_directory, std::function<RangeSet()> get_ended_units);
  // The program may afterwards write the files that are still unchanged.
  ~ArgumentInputWatch();
  ArgumentInputWatch(const ArgumentInputWatch&) = delete;
  ArgumentInputWatch& operator=(const ArgumentInputWatch&) = delete;

  bool IsActive() const { return !candidates_.empty() || !inputs_.empty(); }
  // Call after callbacks have run. What they have written is no input.
  void BeginIdle();
  // Call before callbacks run, and after each GetCheckInterval until then. Throws ArgumentInputEdited. Unless
  // `is_forced`, an edit on another host may be noticed an interval later.
  void CheckForEdits(bool is_forced);
  Duration GetCheckInterval() const;

 private:
  struct File {
    std::string name, path;
    FileStamp stamp;
    uint32_t events = 0;  // Of inotify, since the process started.
  };
  struct StartupWatch {
    FileDescriptor inotify;
    std::map<int, File> files;  // By watch descriptor.
  };
  friend void WatchArgumentFiles();
  static StartupWatch& GetStartupWatch();

  // Returns whether there were any events.
  bool ReadEvents();
  void SelectInputs(const std::function<bool(uint32_t events)>& is_read);
  void WatchWrites(const std::string& path) const;
  void StoreInputs() const;

  const std::filesystem::path output_directory_;
  const std::function<RangeSet()> get_ended_units_;
  FileDescriptor inotify_;
  std::map<int, File> candidates_;  // Until the first outcome.
  ArgumentInputs inputs_;
  std::map<std::string, FileStamp> stamps_;  // By name; when the contents were last confirmed.
  RangeSet earlier_units_;                   // As of the latest check that found no edit.
  TimePoint next_check_time_;
  bool is_edited_ = false;
};

}  // namespace metacomm
