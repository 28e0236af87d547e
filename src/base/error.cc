#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <system_error>

#include "base/text.h"

namespace metacomm {

void ThrowSystemError(const std::string& operation) {
  const int error_number = errno;
  const bool is_disk_full = error_number == ENOSPC || error_number == EDQUOT;
  throw Error(is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kSystem,
              operation + ": " + std::generic_category().message(error_number));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "metacomm: internal error at %s:%d: %s is false\n", file, line, condition);
  std::abort();
}

void LogMessage(const std::string& message) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  tm fields{};
  gmtime_r(&now.tv_sec, &fields);
  char timestamp[32];
  std::strftime(timestamp, sizeof timestamp, "%FT%T", &fields);
  std::fprintf(stderr, "%s.%03ldZ metacomm: %s\n", timestamp, now.tv_nsec / 1000000,
               EscapeTerminalText(message).c_str());
}

}  // namespace metacomm
