#include "launcher/takeover/input_mirror.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/checksum.h"
#include "base/serialization.h"
#include "base/system/background_thread.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kMinCheckInterval = 2s;
// The interval is at least this multiple of a check's duration, which bounds the load on a file server.
constexpr int kIntervalFactor = 100;
// After a failure, takeover is unavailable until the next check.
constexpr Duration kMaxIntervalAfterFailure = 60s;
constexpr Duration kReplyTimeout = 60s;
constexpr const char* kUncheckedMessage = "the input files are still being checked or copied";
constexpr const char* kNoMasterMessage = "no master is running from which to copy the input files";

// A request, or the reply that has its serial number.
struct InputMessage {
  uint64_t serial_number = 0;
  std::string error;
  SharedBytes body;
  METACOMM_FIELDS(serial_number, error, body)
};

struct RegisteredFunctions {
  InputMirror::PrepareFunction prepare_inputs, prepare_appended_inputs;
  std::function<InputMirror::RequestHandler(const Path&)> make_server;
};

RegisteredFunctions& GetRegisteredFunctions() {
  static RegisteredFunctions functions;
  return functions;
}

}  // namespace

class InputMirror::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, Path directory, std::function<bool(const SharedBytes&)> send_request)
      : directory_(std::move(directory)), send_request_(std::move(send_request)), loop_(&loop) {}

  void Close() {
    const std::lock_guard lock(mutex_);
    loop_ = nullptr;
  }

  std::string PollPreparation(const FileDigests& digests) {
    const std::lock_guard lock(mutex_);
    const bool has_changed = digests != checked_digests_;
    if (!is_checking_ &&
        (std::exchange(is_requested_, false) || has_changed || GetMonotonicTime() >= next_check_time_)) {
      is_checking_ = true;
      checked_digests_ = digests;
      if (has_changed) failure_ = kUncheckedMessage;
      StartBackgroundThread([self = shared_from_this()] { self->PrepareInputs(); }).detach();
    }
    return has_changed ? kUncheckedMessage : failure_;
  }

  void RequestPreparation() { is_requested_ = true; }
  uint64_t appended_table_digest() const { return appended_table_digest_; }

  void ServeRequest(const InputMessage& request, const std::function<void(const SharedBytes&)>& send_reply) {
    InputMessage reply{request.serial_number};
    const std::lock_guard lock(server_mutex_);
    try {
      if (!server_) server_ = GetRegisteredFunctions().make_server(directory_);
      reply.body = server_(request.body);
    } catch (const std::exception& error) {
      reply.error = error.what();
      server_ = nullptr;  // An added site may have changed the job.
    }
    PostTask([send_reply, message = SharedBytes(Serialize(reply))] { send_reply(message); });
  }

  void AbandonRequest() {
    if (!sent_serial_number_) return;
    HandleReply({*sent_serial_number_, kNoMasterMessage});
    RequestPreparation();  // The wait for the reply was no load on a file server.
  }

  void HandleReply(InputMessage reply) {
    if (reply.serial_number == sent_serial_number_) sent_serial_number_.reset();
    const std::lock_guard lock(mutex_);
    if (reply.serial_number == serial_number_) reply_ = std::move(reply);
    reply_arrived_.notify_one();
  }

 private:
  // Drops `task` if the InputMirror has been destroyed by then.
  void PostTask(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    if (loop_ == nullptr) return;
    loop_->Post([self = shared_from_this(), task = std::move(task)] {
      if (self->loop_ != nullptr) task();
    });
  }

  Bytes FetchReply(const SharedBytes& body) {
    std::unique_lock lock(mutex_);
    const InputMessage request{++serial_number_, "", body};
    reply_.reset();
    lock.unlock();
    PostTask([this, request] {
      if (send_request_(Serialize(request))) {
        sent_serial_number_ = request.serial_number;
      } else {
        HandleReply({request.serial_number, kNoMasterMessage});
      }
    });
    lock.lock();
    if (!reply_arrived_.wait_for(lock, kReplyTimeout, [this] { return reply_.has_value(); }))
      throw Error(ErrorCode::kSystem, "timeout while copying the input files from the master's host");
    const InputMessage reply = std::exchange(reply_, std::nullopt).value();
    if (!reply.error.empty()) throw Error(ErrorCode::kSystem, reply.error);
    return {reply.body.view().begin(), reply.body.view().end()};
  }

  // A failure is no obstacle to a takeover with the current table.
  void PrepareAppendedInputs() {
    const std::optional<std::string> table = ReadFileIfExists(directory_ / kAppendedTableFile);
    const uint64_t digest = table ? ComputeChecksum(AsBytes(*table)) : 0;
    // A server loads the appended table only after a request has failed.
    for (int attempt = 0; attempt < 2 && digest != appended_table_digest_; ++attempt) {
      try {
        GetRegisteredFunctions().prepare_appended_inputs(directory_,
                                                         std::bind_front(&State::FetchReply, this));
        break;
      } catch (const std::exception& error) {
        if (attempt > 0) LogMessage(error.what());
      }
    }
    appended_table_digest_ = digest;
  }

  void PrepareInputs() {
    const TimePoint start_time = GetMonotonicTime();
    std::string failure;
    try {
      GetRegisteredFunctions().prepare_inputs(directory_, std::bind_front(&State::FetchReply, this));
      PrepareAppendedInputs();
    } catch (const std::exception& error) {
      failure = error.what();
    }
    const TimePoint now = GetMonotonicTime();
    const std::lock_guard lock(mutex_);
    next_check_time_ = now + std::clamp(kIntervalFactor * (now - start_time), kMinCheckInterval,
                                        failure.empty() ? Duration::max() : kMaxIntervalAfterFailure);
    failure_ = std::move(failure);
    is_checking_ = false;
  }

  const Path directory_;
  const std::function<bool(const SharedBytes&)> send_request_;
  bool is_requested_ = false;                   // Used only on the loop.
  std::optional<uint64_t> sent_serial_number_;  // Likewise. Set until the reply arrives.
  std::atomic<uint64_t> appended_table_digest_ = 0;
  std::mutex server_mutex_;
  RequestHandler server_;
  std::mutex mutex_;  // For the rest.
  EventLoop* loop_;   // Null after Close.
  std::string failure_ = kUncheckedMessage;
  FileDigests checked_digests_;  // At the start of the latest check.
  bool is_checking_ = false;
  TimePoint next_check_time_;
  uint64_t serial_number_ = 0;
  std::optional<InputMessage> reply_;
  std::condition_variable reply_arrived_;
};

InputMirror::Registration::Registration(PrepareFunction prepare_inputs,
                                        PrepareFunction prepare_appended_inputs,
                                        std::function<RequestHandler(const Path&)> make_server) {
  GetRegisteredFunctions() = {std::move(prepare_inputs), std::move(prepare_appended_inputs),
                              std::move(make_server)};
}

InputMirror::InputMirror(EventLoop& loop, Path directory,
                         std::function<bool(const SharedBytes&)> send_request)
    : state_(std::make_shared<State>(loop, std::move(directory), std::move(send_request))) {}

InputMirror::~InputMirror() { state_->Close(); }

std::string InputMirror::PollPreparation(const FileDigests& digests) {
  return GetRegisteredFunctions().prepare_inputs ? state_->PollPreparation(digests)
                                                 : "this build of metacomm has no table runs";
}

void InputMirror::RequestPreparation() { state_->RequestPreparation(); }

void InputMirror::AbandonRequest() { state_->AbandonRequest(); }

uint64_t InputMirror::GetAppendedTableDigest() const { return state_->appended_table_digest(); }

void InputMirror::HandleRequest(const SharedBytes& message,
                                std::function<void(const SharedBytes&)> send_reply) {
  StartBackgroundThread([state = state_, request = Deserialize<InputMessage>(message),
                         send_reply = std::move(send_reply)] {
    state->ServeRequest(request, send_reply);
  }).detach();
}

void InputMirror::HandleReply(const SharedBytes& message) {
  state_->HandleReply(Deserialize<InputMessage>(message));
}

}  // namespace metacomm
