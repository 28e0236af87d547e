#include "launcher/process/output_pipe.h"

#include <sys/epoll.h>

#include "launcher/process/child_process.h"

namespace metacomm {
namespace {

constexpr size_t kTailSize = 4096;
constexpr size_t kReadSize = 65536;

}  // namespace

OutputPipe::OutputPipe(EventLoop& loop, FileDescriptor read_end, Consumer consume)
    : loop_(loop), descriptor_(std::move(read_end)), consume_(std::move(consume)) {
  SetNonBlocking(descriptor_.get());
  loop_.Watch(descriptor_.get(), EPOLLIN, [this](uint32_t) { ReadOnce(); });
}

OutputPipe::~OutputPipe() {
  loop_.Unwatch(descriptor_.get());
  loop_.CancelTimer(flush_timer_);
}

bool OutputPipe::ReadOnce() {
  if (!descriptor_) return false;
  char buffer[kReadSize];
  const ssize_t size = read(descriptor_.get(), buffer, sizeof buffer);
  if (size == 0) {
    loop_.Unwatch(descriptor_.get());
    descriptor_ = {};
  }
  if (size <= 0) return false;
  const std::string_view text(buffer, size);
  tail_ += text.substr(text.size() - std::min(text.size(), kTailSize));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kTailSize));

  const bool is_full = pending_.size() >= kReadSize;
  pending_ += text;
  const size_t line_end = is_full ? pending_.size() : pending_.rfind('\n') + 1;
  if (line_end > 0 && consume_(std::string_view(pending_).substr(0, line_end), is_full)) {
    pending_.erase(0, line_end);
  }
  loop_.CancelTimer(flush_timer_);
  if (!pending_.empty()) flush_timer_ = loop_.StartTimer(100ms, [this] { Flush(false); });
  return true;
}

void OutputPipe::ReadRemainder() {
  // Bounded, because a descendant of the child may go on writing.
  for (int count = 0; count < 32 && ReadOnce();) ++count;
}

void OutputPipe::Flush(bool is_forced) {
  if (!pending_.empty() && consume_(pending_, is_forced)) pending_.clear();
}

void OutputPipe::SetPaused(bool is_paused) {
  if (descriptor_) loop_.SetEvents(descriptor_.get(), is_paused ? 0 : uint32_t{EPOLLIN});
}

std::string GetLastLine(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  text.remove_prefix(text.rfind('\n') + 1);
  constexpr std::string_view kPrefix = "metacomm: ";
  if (const size_t offset = text.find(kPrefix); offset != text.npos) {
    text.remove_prefix(offset + kPrefix.size());
  }
  return std::string(text.substr(0, 500));
}

}  // namespace metacomm
