#include "ensemble/master/contexts/check_task.h"

#include <algorithm>

namespace metacomm {
namespace {

// A connected site reports every second.
constexpr Duration kMaxSiteSilence = 3s;
// A context that has had no worker for this long is checked by a peer, or else not at all.
constexpr Duration kReversalTimeout = 5s, kAbsentWorkerTimeout = 20s;

}  // namespace

void CheckTask::SetStage(ReproductionStage stage, double scale_factor) {
  message_.stage = stage;
  message_.scale_factor = scale_factor;
}

void CheckTask::SendIfDue(SiteIndex site, const CheckEnvironment::SiteView& view) {
  const TimePoint now = registry_.progress().now;
  // A new dispatcher does not know whether the unit is running.
  const bool may_send = !message_.is_exclusive || !session_ || view.session == session_;
  if (!may_send || !view.session || (view.session == session_ && now < resend_time_)) return;
  resend_interval_ = view.session == session_ ? 2 * resend_interval_ : registry_.GetStageTimeout(site);
  resend_time_ = now + resend_interval_;
  session_ = view.session;
  registry_.environment().SendTask(site, message_);
}

bool CheckTask::IsExecutorGone(const Needs& needs, bool is_cut_off) {
  const TimePoint now = registry_.progress().now;
  registry_.SendProbe(executor_id());
  if (is_cut_off) absence_time_ = absence_time_.value_or(now);
  const Duration absence = now - absence_time_.value_or(now);
  if (absence > kReversalTimeout && needs.can_use_peer) return true;
  // Another site may have a result for it, which is held too.
  if (absence > kAbsentSiteTimeout && is_cut_off && message_.is_exclusive) return true;
  const bool is_needed =
      needs.is_required || (needs.has_doubtful_results && message_.stage != ReproductionStage::kFirst);
  // A site that was cut off meanwhile may still be running the task.
  return !is_needed && absence > kAbsentWorkerTimeout && GetStageDuration() > kAbsentWorkerTimeout;
}

bool CheckTask::Advance(const Needs& needs) {
  const TimePoint now = registry_.progress().now;
  const SiteIndex site = registry_.FindSite(registry_.FindContext(executor_id())->record).value();
  const CheckEnvironment::SiteView view = registry_.environment().GetSiteView(site);
  const Duration stage_timeout = registry_.GetStageTimeout(site);
  if (registry_.state().steering.is_paused) {
    stage_start_time_ = now;
    deadline_.reset();
    return true;
  }
  if (!IsAwaitingResult()) {
    message_.id = registry_.TakeTaskId();
    stage_start_time_ = now;
    session_.reset();
    absence_time_.reset();
    deadline_.reset();
  }
  // The answer follows the backlog of a site that was cut off.
  const bool is_cut_off = !view.session || view.contact_time < now - kMaxSiteSilence;
  if (is_cut_off) stage_start_time_ = now;
  SendIfDue(site, view);
  if (!deadline_) {
    if (!registry_.progress().has_round_ended && !message_.is_exclusive) return true;
    // A difference that has been seen is worth the wait for its verdict.
    const bool has_full_timeout =
        message_.stage != ReproductionStage::kFirst || needs.is_required || message_.is_exclusive;
    const Duration first_timeout = std::max(kAbsentSiteTimeout, view.worker_count > 0 ? stage_timeout : 0s);
    deadline_ = now + (has_full_timeout ? 2 * stage_timeout : first_timeout);
  }
  const TimePoint deadline = *deadline_;
  if (IsExecutorGone(needs, is_cut_off)) return false;
  // The dispatcher answers an exclusive task that has no worker, so this one is running or queued.
  const bool is_in_progress = message_.is_exclusive && view.session && view.session == session_;
  return now < deadline + (is_in_progress ? kHangTimeoutFactor * stage_timeout : 0s);
}

bool CheckTask::HasLostDispatcher() const {
  const std::optional<SiteIndex> site = registry_.FindConnectedSite(executor_id());
  return site && session_ && registry_.environment().GetSiteView(*site).session != session_;
}

bool CheckTask::TakeResult(const ContextResult& result) {
  if (message_.id != result.task_id) return false;
  message_.id = 0;
  return true;
}

void CheckTask::HandleActivity(const ContextActivity& activity) {
  absence_time_ =
      activity.has_worker ? std::nullopt : std::optional(absence_time_.value_or(registry_.progress().now));
}

void CheckTask::Cancel() {
  if (IsAwaitingResult()) registry_.CancelTask(executor_id());
}

}  // namespace metacomm
