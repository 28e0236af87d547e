// Drives a ResultLog with an event loop, threads and connections.
#include <fmt/format.h>

#include <thread>

#include "liveness/liveness_timing.h"
#include "result_log/replication/holder_process.h"
#include "result_log/replication/result_log.h"
#include "result_log/storage/thread_executor.h"
#include "transport/holder_dialer.h"
#include "transport/listener.h"
#include "transport/timer.h"

namespace metacomm {
namespace {

constexpr Duration kTimerInterval = 50ms;
constexpr Duration kSilenceTimeout = 10s;
// An answer may wait for a window of records to cross a slow link. The gateways notice a cut sooner.
constexpr Duration kRelayedSilenceTimeout = 5min;
constexpr Duration kMaxRedialDelay = 500ms;
// A shorter wait for a holder is not reported.
constexpr Duration kWaitReportDelay = 2s;

// The members that must exist before ResultLog's constructor runs.
struct LogResources {
  explicit LogResources(EventLoop& loop) : executor(loop) {}

  ThreadExecutor executor;
  std::shared_ptr<bool> is_alive = std::make_shared<bool>(true);
};

class ThreadedLog : private LogResources, public ResultLog {
 public:
  ThreadedLog(EventLoop& loop, const ProcessContext& context, LogOptions log_options,
              const ReplicationOptions& options, LogCallbacks callbacks)
      : LogResources(loop),
        ResultLog({GetPosixFileSystem(), executor,
                   [this](uint64_t index, ByteView header, const SharedBytes& payload) {
                     links_.at(index).connection->Send(FrameType::kReplication, header, payload);
                   },
                   [this, &loop, is_alive = is_alive] {
                     loop.Defer([this, is_alive] {
                       if (*is_alive) Flush();
                     });
                   }},
                  std::move(log_options), options, std::move(callbacks), GetMonotonicTime()),
        loop_(loop),
        credentials_(MakeCredentials(context, ClientRole::kMaster)),
        dialer_(loop, context.job, credentials_) {
    for (HolderIndex index = 0; index <= options.replica_count; ++index) {
      if (index == holder_index() || context.job.IsRetiredHolder(index)) continue;
      links_[index].address = index == kOriginHolder ? SocketAddress() : context.job.GetHolderAddress(index);
    }
    if (holder_index() != kOriginHolder) {
      listener_.emplace(
          loop, context.job.GetHolderAddress(holder_index()), credentials_,
          [this](std::unique_ptr<Connection> connection) { AcceptOrigin(std::move(connection)); });
    }
    RunTimer();
  }

  ~ThreadedLog() override {
    *is_alive = false;

    Close();
    for (const auto& [index, link] : links_) {
      if (link.connection) link.connection->Flush();
    }
    executor.Stop();
  }

  // Omits a wait that has just begun, and adds the state of each connection.
  std::string DescribeWait() const override {
    if (IsWaitingForSpace()) return ResultLog::DescribeWait();
    if (!is_wait_reported_) return "";
    std::string message = ResultLog::DescribeWait();
    for (const HolderIndex index : GetAwaitedHolders()) {
      if (index == kOriginHolder) continue;
      const Link& link = links_.at(index);
      message += fmt::format("; {}:{}: {}", link.address.host, link.address.port,
                             link.connection && link.connection->IsOpen() ? "no answer" : link.last_error);
    }
    if (const auto holders = GetAwaitedHolders();
        !IsReady() && !NeedsRecovery() && holders.size() == 1 && dialer_.IsAtOtherSite(*holders.begin()))
      message += "; to go on without that site, stop the job, run `metacomm recover` and start it again";
    return message;
  }

 private:
  struct Link {
    SocketAddress address;
    std::unique_ptr<Connection> connection;
    uint64_t received_size = 0;
    TimePoint event_time;  // On clock_: of the last dial, close or received byte.
    Duration redial_delay{};
    std::string last_error = "no answer";
  };

  void RunTimer() {
    timer_.Start(kTimerInterval, [this] { RunTimer(); });
    clock_.Update(GetMonotonicTime());
    const TimePoint time = clock_.GetTime();
    for (auto& [index, link] : links_) {
      if (!link.connection) {
        if (index != kOriginHolder && time - link.event_time >= link.redial_delay) DialReplica(index);
      } else if (link.received_size != link.connection->GetReceivedSize()) {
        link.received_size = link.connection->GetReceivedSize();
        link.event_time = time;
      } else if (time - link.event_time >=
                 (dialer_.IsAtOtherSite(index) ? kRelayedSilenceTimeout : kSilenceTimeout)) {
        CloseLink(index, "no answer");
      }
    }
    const bool was_origin_present =
        std::exchange(is_origin_present_, ProcessRecord::Attach().IsOriginPresent());
    if (is_origin_present_ && !was_origin_present && links_.contains(kOriginHolder))
      ExpectHolder(kOriginHolder);
    ProcessRecord::Attach().SetSyncDuration(executor.GetSyncDuration());
    HandleTimer(GetMonotonicTime());
    if (GetAwaitedHolders().empty() && !NeedsRecovery()) wait_start_time_ = time;
    const bool was_reported = std::exchange(is_wait_reported_, time - wait_start_time_ >= kWaitReportDelay);
    if (is_wait_reported_ && !was_reported) LogMessage(DescribeWait());
  }

  Connection::Handlers MakeHandlers(HolderIndex index) {
    return {.on_connected =
                [this, index] {
                  links_.at(index).redial_delay = 0s;
                  HandleConnect(index);
                },
            .on_frame =
                [this, index](FrameType type, const SharedBytes& frame) {
                  if (type == FrameType::kReplication) HandleFrame(index, frame);
                },
            .on_closed = [this, index](const Error& error) { CloseLink(index, error.what()); }};
  }

  void DialReplica(HolderIndex index) {
    Link& link = links_.at(index);
    link.event_time = clock_.GetTime();
    link.redial_delay = IsReady() ? std::min(link.redial_delay + kTimerInterval, kMaxRedialDelay) : 0s;
    link.connection = dialer_.DialHolder({index, HolderService::kReplica}, MakeHandlers(index));
  }

  void AcceptOrigin(std::unique_ptr<Connection> connection) {
    if (connection->GetPeer().role != ClientRole::kReplica) return;
    CloseLink(kOriginHolder, "replaced");
    connection->SetHandlers(MakeHandlers(kOriginHolder));
    links_.at(kOriginHolder).connection = std::move(connection);
    HandleConnect(kOriginHolder);
  }

  void CloseLink(HolderIndex index, const std::string& cause) {
    Link& link = links_.at(index);
    link.last_error = cause;
    link.received_size = 0;
    link.event_time = clock_.GetTime();
    HandleDisconnect(index);
    link.connection.reset();
  }

  EventLoop& loop_;
  Credentials credentials_;
  HolderDialer dialer_;
  std::map<HolderIndex, Link> links_;
  std::optional<Listener> listener_;  // For the origin, which has no address.
  Timer timer_{loop_};
  RunningClock clock_{4 * kTimerInterval, GetMonotonicTime()};
  TimePoint wait_start_time_ = clock_.GetTime();
  bool is_wait_reported_ = false;
  bool is_origin_present_ = false;
};

ReplicationOptions MakeReplicationOptions(const ProcessContext& context) {
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  ReplicationOptions options{.replica_count = context.job.GetHolderCount() - 1,
                             .sites = HolderSites(context.job),
                             .incarnation = context.incarnation,
                             .minimum_epoch = static_cast<uint64_t>(unix_time / 1ms),
                             .holder_timeout = LivenessTiming(context.job.reissue_timeout).holder_timeout,
                             .has_takeover = true};
  for (HolderIndex index = 1; index <= options.replica_count; ++index) {
    if (context.job.IsRetiredHolder(index)) {
      options.retired_holders.insert(index);
    } else if (index <= context.job.replica_hosts.size() &&
               context.job.replica_hosts[index - 1] == context.job.master_host) {
      options.colocated_holders.insert(index);
    }
  }
  return options;
}

}  // namespace

void CommitRunEnd(const ProcessContext& context, LogOptions options, const RunEnd& end, bool awaits_origin,
                  const std::function<bool()>& is_abandoned) {
  EventLoop loop;
  std::unique_lock lock(loop.mutex());
  ThreadedLog log(loop, context, std::move(options), MakeReplicationOptions(context),
                  {[](uint64_t, CommitPoint) {}, [](const Error& error) { throw error; }});
  while (!log.CommitEnd(end, awaits_origin) && !is_abandoned()) loop.RunOnce(lock, 5ms);
}

std::unique_ptr<ResultLog> ResultLog::Open(EventLoop& loop, const ProcessContext& context,
                                           LogCallbacks callbacks, bool accept_loss,
                                           const LaunchTable& launch_table) {
  struct OpenStatus {
    bool is_open = false;
    std::optional<Error> error;
  };
  const auto status = std::make_shared<OpenStatus>();
  callbacks.on_error = [status, on_error = std::move(callbacks.on_error)](const Error& error) {
    if (error.code() == ErrorCode::kSystem) ProcessRecord::Attach().SetMasterFault(MasterFault::kDiskError);
    if (status->is_open) return on_error(error);
    status->error = error;
  };
  ReplicationOptions options = MakeReplicationOptions(context);
  options.accept_loss = accept_loss;
  options.launch_table = launch_table;
  options.takes_over = LogDirectory(GetPosixFileSystem(), context.data_directory).HasTakeoverRequest();
  options.has_takeover = ProcessRecord::Attach().GetMasterIndex().has_value();
  for (std::unique_lock lock(loop.mutex());; std::this_thread::sleep_for(1s)) {
    try {
      status->error.reset();
      auto log = std::make_unique<ThreadedLog>(loop, context, MakeLogOptions(context, kOriginHolder), options,
                                               callbacks);
      // RunOnce waits after its first deferred callbacks, which may already end the recovery.
      for (loop.RunDeferred(); !status->error && !log->IsReady(); loop.RunOnce(lock, kTimerInterval)) {
        if (callbacks.on_wait) callbacks.on_wait(log->DescribeWait(), log->IsCancelRequested());
      }
      if (status->error) throw Error(*status->error);
      status->is_open = true;
      return log;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDiskFull) throw;
      LogDirectory(GetPosixFileSystem(), context.data_directory).RemoveReserve();
      if (callbacks.on_wait) callbacks.on_wait(DescribeFullDisk(context.data_directory), false);
    }
  }
}

}  // namespace metacomm
