// Drives a LogMaster with an event loop, threads and connections.
#include "result_log/replication/result_log.h"

#include <fmt/format.h>

#include "result_log/replication/log_master.h"
#include "result_log/storage/thread_executor.h"
#include "transport/connection.h"
#include "transport/timer.h"

namespace metacomm {
namespace {

constexpr Duration kTimerInterval = 50ms;
// Counted in timer calls, so that a pause of this process does not count.
constexpr int64_t kSilenceTimerCount = 10s / kTimerInterval;
constexpr int64_t kWaitMessageTimerCount = 5s / kTimerInterval;

// The members that must exist before LogMaster's constructor runs.
struct LogResources {
  explicit LogResources(EventLoop& loop) : executor(loop) {}

  ThreadExecutor executor;
  std::shared_ptr<bool> is_alive = std::make_shared<bool>(true);
};

class ThreadedLog : private LogResources, public LogMaster {
 public:
  ThreadedLog(EventLoop& loop, const ProcessContext& context, const ReplicationOptions& options,
              LogCallbacks callbacks)
      : LogResources(loop),
        LogMaster({GetPosixFileSystem(), executor,
                   [this](uint64_t index, ByteView header, const SharedBytes& payload) {
                     links_[index].connection->Send(FrameType::kReplication, header, payload);
                   },
                   [this, &loop, is_alive = is_alive] {
                     loop.Defer([this, is_alive] {
                       if (*is_alive) Flush();
                     });
                   }},
                  {context.data_directory, context.job.job_id}, options, std::move(callbacks),
                  GetMonotonicTime()),
        loop_(loop),
        credentials_(MakeCredentials(context, ClientRole::kMaster)) {
    for (const SocketAddress& address : context.job.replicas) links_.push_back({address});
    RunTimer();
  }

  ~ThreadedLog() override {
    *is_alive = false;

    Close();
    for (const Link& link : links_) {
      if (link.connection) link.connection->Flush();
    }
    executor.Stop();
  }

  void AnnounceEnd() override {
    for (const Link& link : links_) {
      if (!link.connection || !link.connection->IsOpen()) continue;
      link.connection->Send(FrameType::kEnsembleEnd, {});
      link.connection->Flush();
    }
  }

 private:
  struct Link {
    SocketAddress address;
    std::unique_ptr<Connection> connection;
    uint64_t received_size = 0;
    int64_t silent_timer_count = 0;
    std::string last_error;
  };

  void RunTimer() {
    timer_.Start(kTimerInterval, [this] { RunTimer(); });
    for (size_t index = 0; index < links_.size(); ++index) {
      Link& link = links_[index];
      if (!link.connection) {
        DialReplica(index);
      } else if (link.received_size != link.connection->GetReceivedSize()) {
        link.received_size = link.connection->GetReceivedSize();
        link.silent_timer_count = 0;
      } else if (++link.silent_timer_count >= kSilenceTimerCount) {
        CloseLink(index, "no answer");
      }
    }
    HandleTimer(GetMonotonicTime());
    ReportWait();
  }

  void DialReplica(size_t index) {
    Link& link = links_[index];
    link.received_size = 0;
    link.silent_timer_count = 0;
    link.connection =
        Dial(loop_, link.address, credentials_.ExpectPeer({ClientRole::kReplica, static_cast<Rank>(index)}),
             {.on_connected = [this, index] { HandleConnect(index); },
              .on_frame =
                  [this, index](FrameType type, const SharedBytes& frame) {
                    if (type == FrameType::kReplication) HandleFrame(index, frame);
                  },
              .on_closed = [this, index](const Error& error) { CloseLink(index, error.what()); }});
  }

  void CloseLink(size_t index, const std::string& cause) {
    links_[index].last_error = cause;
    HandleDisconnect(index);
    links_[index].connection.reset();
  }

  void ReportWait() {
    std::string message = DescribeWait();
    wait_timer_count_ = message.empty() ? 0 : wait_timer_count_ + 1;
    if (message.empty() || wait_timer_count_ % kWaitMessageTimerCount != 0) return;
    for (const Link& link : links_) {
      if (link.connection && link.connection->IsOpen()) continue;
      message += fmt::format("; {}:{}: {}", link.address.host, link.address.port, link.last_error);
    }
    LogMessage(message);
  }

  EventLoop& loop_;
  Credentials credentials_;
  std::vector<Link> links_;
  Timer timer_{loop_};
  int64_t wait_timer_count_ = 0;
};

}  // namespace

std::unique_ptr<ResultLog> ResultLog::Open(EventLoop& loop, const ProcessContext& context,
                                           LogCallbacks callbacks, bool accept_loss) {
  struct OpenStatus {
    bool is_open = false;
    std::optional<Error> error;
  };
  const auto status = std::make_shared<OpenStatus>();
  callbacks.on_error = [status, on_error = std::move(callbacks.on_error)](const Error& error) {
    if (status->is_open) return on_error(error);
    status->error = error;
  };
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  const ReplicationOptions options{context.job.replicas.size(), context.incarnation,
                                   static_cast<uint64_t>(unix_time / 1ms), accept_loss};
  std::unique_lock lock(loop.mutex());
  auto log = std::make_unique<ThreadedLog>(loop, context, options, std::move(callbacks));
  // RunOnce waits after its first deferred callbacks, which may already end the recovery.
  for (loop.RunDeferred(); !status->error && !log->IsReady();) loop.RunOnce(lock, kTimerInterval);
  if (status->error) throw Error(*status->error);
  status->is_open = true;
  return log;
}

}  // namespace metacomm
