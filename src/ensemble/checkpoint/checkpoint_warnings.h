#pragma once

#include <map>
#include <string>

#include "base/clock.h"

namespace metacomm {

// The warnings about a site's checkpoints that its status shows. One cause does not hide another.
class CheckpointWarnings {
 public:
  static constexpr Duration kLifetime = 6min;  // Three default intervals.

  // Replaces the warning with the same text before the first digit or comma.
  void AddWarning(const std::string& warning, TimePoint now) {
    std::erase_if(warnings_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    warnings_[warning.substr(0, warning.find_first_of("0123456789,"))] = {warning, now + kLifetime};
  }

  // Empty if there is no recent one.
  std::string FormatWarnings(TimePoint now) const {
    std::string text;
    for (const auto& [cause, warning] : warnings_) {
      if (now < warning.expiry_time) text += (text.empty() ? "" : "; ") + warning.text;
    }
    return text;
  }

 private:
  struct Warning {
    std::string text;
    TimePoint expiry_time;
  };
  std::map<std::string, Warning> warnings_;
};

}  // namespace metacomm
