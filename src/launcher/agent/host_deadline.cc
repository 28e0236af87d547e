#include "launcher/agent/host_deadline.h"

#include <algorithm>

#include "launcher/batch/slurm_commands.h"
#include "status/job_status.h"

namespace metacomm {
namespace {

// A limit can be changed while the job runs. Every node asks the controller, so it asks rarely: after half of
// the remaining time, within these bounds.
constexpr Duration kMinDeadlineQueryInterval = 1min, kMaxDeadlineQueryInterval = 1h;

}  // namespace

HostDeadline::HostDeadline(EventLoop& loop, std::optional<TimePoint> declared_deadline,
                           std::function<void()> on_change)
    : loop_(loop), declared_deadline_(declared_deadline), on_change_(std::move(on_change)), query_(loop) {
  const char* job_id = std::getenv("SLURM_JOB_ID");
  if (job_id == nullptr) return;
  // Slurm sets this from version 23.02. It also serves a container that has no squeue.
  if (const char* end_time = std::getenv("SLURM_JOB_END_TIME")) {
    const double remaining_seconds = std::strtod(end_time, nullptr) - GetUnixTime();
    if (remaining_seconds > 0 && remaining_seconds < 1e9)
      slurm_deadline_ = GetMonotonicTime() + FromSeconds(remaining_seconds);
  }
  QuerySlurm(job_id);
}

std::optional<TimePoint> HostDeadline::GetDeadline() const {
  if (declared_deadline_ && slurm_deadline_) return std::min(declared_deadline_, slurm_deadline_);
  return declared_deadline_ ? declared_deadline_ : slurm_deadline_;
}

void HostDeadline::QuerySlurm(const std::string& job_id) {
  const TimePoint query_time = GetMonotonicTime();
  query_.StartCommand(MakeTimeLeftQuery(job_id), kBatchCommandTimeout, [=, this](const auto& result) {
    Duration interval = 5 * kMinDeadlineQueryInterval;
    if (const std::optional<Duration> time_left = ParseTimeLeft(result.output, job_id)) {
      slurm_deadline_ = *time_left == Duration::max() ? std::nullopt : std::optional(query_time + *time_left);
      interval = std::clamp(*time_left / 2, kMinDeadlineQueryInterval, kMaxDeadlineQueryInterval);
      on_change_();
    }
    timer_ = loop_.StartTimer(interval, [job_id, this] { QuerySlurm(job_id); });
  });
}

}  // namespace metacomm
