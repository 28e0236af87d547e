#pragma once

#include <string>

#include "base/system/event_loop.h"

namespace metacomm {

// Reads the output of a child, and delivers it in whole lines so that the lines of several children do not
// mix. An unterminated line, such as a prompt, is delivered after 100 ms.
class OutputPipe {
 public:
  // `consume` returns false to keep the text for a later Flush. `is_forced` means that it must take the text.
  using Consumer = std::function<bool(std::string_view text, bool is_forced)>;

  OutputPipe(EventLoop& loop, FileDescriptor read_end, Consumer consume);
  OutputPipe(const OutputPipe&) = delete;
  OutputPipe& operator=(const OutputPipe&) = delete;
  ~OutputPipe();

  // Reads what the pipe holds now. Call after the child has exited.
  void ReadRemainder();
  void Flush(bool is_forced);
  // While paused, the child blocks once the pipe is full.
  void SetPaused(bool is_paused);
  // The last 4 KiB.
  const std::string& tail() const { return tail_; }

 private:
  // Returns whether it read anything.
  bool ReadOnce();

  EventLoop& loop_;
  FileDescriptor descriptor_;
  Consumer consume_;
  std::string pending_;
  std::string tail_;
  EventLoop::TimerId flush_timer_;
};

// Returns the last line that is not empty, at most 500 bytes of it, without the prefix of LogMessage.
std::string GetLastLine(std::string_view text);

}  // namespace metacomm
