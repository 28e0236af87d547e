// Finds the writes of a unit that have failed for lack of space, which many models ignore
// (docs/internals/observer.md).
#pragma once

#include <map>
#include <string>

#include "base/clock.h"

namespace metacomm {

// All paths are absolute.
class WriteMonitor {
 public:
  // Whether the result of each write below `directory` is worth its stops, since the space or the user's
  // quota may run out between two probes (journal/observed_or_declared.md).
  bool HasLittleSpace(const std::string& directory);
  // Takes the errno value of a call that creates or writes `path`.
  void RecordError(const std::string& path, int error_number);

  bool has_fault() const { return !fault_.empty(); }
  std::string TakeFault();

 private:
  // Of a file server, which is not asked at each call.
  struct Sample {
    TimePoint time;
    bool has_little_space = false;
  };

  std::map<uint64_t, Sample> remote_samples_;  // By device.
  std::string fault_;
};

}  // namespace metacomm
