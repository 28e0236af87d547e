#include "gateway/routing/router_thread.h"

#include "base/system/background_thread.h"

namespace metacomm {
namespace {

// The thread stops reading while this much input waits for the owner's thread.
constexpr size_t kMaxUndeliveredSize = 64 << 20;

}  // namespace

RouterThread::RouterThread(EventLoop& owner_loop, const ProcessContext& context)
    : links_(loop_, context), router_(owner_loop, loop_, context, links_) {
  thread_ = StartBackgroundThread([this, &owner_loop] {
    try {
      std::unique_lock lock(loop_.mutex());
      while (!is_stopping_) {
        if (router_.GetUndeliveredSize() > kMaxUndeliveredSize) {
          std::this_thread::sleep_for(1ms);
        } else {
          loop_.RunOnce(lock, 1h);
        }
      }
    } catch (...) {
      owner_loop.Post([failure = std::current_exception()] { std::rethrow_exception(failure); });
    }
  });
}

RouterThread::~RouterThread() {
  is_stopping_ = true;
  loop_.Wake();
  thread_.join();
}

}  // namespace metacomm
