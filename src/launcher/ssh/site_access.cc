#include "launcher/ssh/site_access.h"

#include <algorithm>
#include <array>

namespace metacomm {
namespace {

// Credentials may have expired after this time, and a shared connection to a jump host may have closed.
constexpr Duration kSuccessValidity = 10s;

}  // namespace

std::string FindAuthenticationFailure(std::string_view error_output) {
  // A shell's "Permission denied" has no list of methods.
  constexpr std::array kMessages = {"Permission denied (", "Too many authentication failures",
                                    "Host key verification failed"};
  for (const char* message : kMessages) {
    const size_t position = error_output.find(message);
    if (position == std::string_view::npos) continue;
    const size_t begin = error_output.rfind('\n', position) + 1;
    return std::string(error_output.substr(begin, error_output.find_first_of("\r\n", position) - begin));
  }
  return "";
}

bool IsSilentSshFailure(int exit_status, std::string_view error_output) {
  return exit_status == 255 && error_output.empty();
}

Duration GetRejectionDelay(uint32_t rejection_count) {
  constexpr std::array<Duration, 6> kDelays = {1s, 4s, 30s, 2min, 5min, 15min};
  return kDelays[std::clamp<size_t>(rejection_count, 1, kDelays.size()) - 1];
}

bool SiteAccess::MayStartAttempt(TimePoint now) const {
  if (now < resume_time_) return false;
  if (!was_last_rejected_ && success_time_ && now < *success_time_ + kSuccessValidity) return true;
  // The limit doubles with each host that is down or silent.
  const int64_t silent_count = (now - first_attempt_time_.value_or(now)) / kHandshakeDuration;
  return attempt_count_ < size_t{1} << std::min<int64_t>(failure_count_ + silent_count, 20);
}

void SiteAccess::StartAttempt(TimePoint now) {
  ++attempt_count_;
  const bool is_first = attempt_count_ == 1 || !first_attempt_time_;
  if (is_first) first_attempt_time_ = now;
}

void SiteAccess::RecordSuccess(TimePoint now) {
  --attempt_count_;
  ++connection_count_;
  failure_count_ = rejection_count_ = 0;
  success_time_ = resume_time_ = now;
  first_attempt_time_.reset();
  was_last_rejected_ = false;
}

void SiteAccess::RecordFailure() {
  --attempt_count_;
  ++failure_count_;
}

void SiteAccess::RecordRejection(TimePoint now, bool is_repeated) {
  --attempt_count_;
  if (now < resume_time_) return;  // It was in progress at the previous rejection.
  const bool concerns_site = connection_count_ == 0 || !is_repeated;
  rejection_count_ += concerns_site ? 1 : 0;
  failure_count_ = 0;
  resume_time_ = now + GetRejectionDelay(concerns_site ? rejection_count_ : 1);
  first_attempt_time_.reset();
  was_last_rejected_ = true;
}

}  // namespace metacomm
