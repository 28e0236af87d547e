#include "launcher/takeover/end_committer.h"

#include "base/system/background_thread.h"
#include "launcher/config/host.h"
#include "liveness/liveness_timing.h"
#include "result_log/replication/holder_process.h"

namespace metacomm {
namespace {

// A short launch may end before the agents of the holders have connected.
constexpr Duration kFileTimeout = 2s;

}  // namespace

struct EndCommitter::State {
  std::mutex mutex;
  HolderMemory memory;
  std::atomic<bool> is_abandoned = false;
};

EndCommitter::EndCommitter(ProcessContext context, HolderIndex index, const HolderMemory& memory, RunEnd end,
                           bool awaits_origin)
    : state_(std::make_shared<State>()),
      commit_timeout_(LivenessTiming(context.job.reissue_timeout).holder_timeout),
      deadline_(GetMonotonicTime() + kFileTimeout) {
  state_->memory = memory;
  context.incarnation = GetUnixMicroseconds();
  LogOptions options = MakeLogOptions(context, index);
  options.memory = memory;
  options.save_memory = [state = state_](const HolderMemory& saved_memory) {
    const std::lock_guard lock(state->mutex);
    state->memory = saved_memory;
  };
  task_ = std::make_shared<std::packaged_task<void()>>(
      [state = state_, context = std::move(context), options, end = std::move(end), awaits_origin] {
        CommitRunEnd(context, options, end, awaits_origin, [&] { return state->is_abandoned.load(); });
      });
}

EndCommitter::~EndCommitter() {
  state_->is_abandoned = true;
  if (completion_.valid()) completion_.wait_for(1s);
}

bool EndCommitter::Poll(ProcessRecord& record, bool have_files) {
  if (task_) {
    record.CountHeartbeat();
    if (!have_files && GetMonotonicTime() < deadline_) return false;
    deadline_ = GetMonotonicTime() + commit_timeout_;
    completion_ = task_->get_future();
    StartBackgroundThread([task = std::move(task_)] { (*task)(); }).detach();
  }
  const bool is_complete = completion_.wait_for(0s) == std::future_status::ready;
  {
    const std::lock_guard lock(state_->mutex);
    record.SetHolderMemory(state_->memory);
  }
  record.CountHeartbeat();
  if (!is_complete) return GetMonotonicTime() > deadline_;
  try {
    completion_.get();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFenced) record.SetMasterFault(MasterFault::kFenced);
  }
  return true;
}

}  // namespace metacomm
