#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/bytes.h"

namespace metacomm {

// Writes one large buffer to a non-blocking socket on a thread of its own, so that the caller's thread can
// receive meanwhile (journal/large-inputs.md).
class BackgroundWrite {
 public:
  // Called on that thread; `is_complete` is false if the socket has failed.
  using Completion = std::function<void(bool is_complete)>;

  // Returns null if the process has its maximum number of such writes, or cannot start a thread. `socket`
  // must stay open while the object lives.
  static std::unique_ptr<BackgroundWrite> TryStart(int socket, SharedBytes bytes, Completion completion);

  // Shuts the socket down if the write has not ended.
  ~BackgroundWrite();

 private:
  explicit BackgroundWrite(int socket);

  const int socket_;
  std::atomic<bool> has_ended_ = false;
  std::thread thread_;
};

}  // namespace metacomm
