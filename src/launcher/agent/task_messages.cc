#include "launcher/agent/task_messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <sstream>

namespace metacomm {
namespace {

// A line is "<marker> <task index> <type, or -1 if the message continues> x<bytes in hexadecimal>".
constexpr std::string_view kLineMarker = "metacomm-task-1";
// Slurm forwards output in pieces of at most 1024 bytes.
constexpr size_t kBytesPerLine = 480;

}  // namespace

std::string FormatTaskMessage(uint32_t task_index, AgentMessageType type, ByteView body) {
  std::string lines;
  do {
    const ByteView part = body.first(std::min(body.size(), kBytesPerLine));
    body = body.subspan(part.size());
    lines += fmt::format("{} {} {} x{:02x}\n", kLineMarker, task_index,
                         body.empty() ? static_cast<int>(type) : -1, fmt::join(part, ""));
  } while (!body.empty());
  return lines;
}

void TaskMessageParser::Parse(std::string_view text, const Handler& handle_message) {
  partial_line_ += text;
  const size_t size = partial_line_.rfind('\n') + 1;
  std::istringstream lines(partial_line_.substr(0, size));
  partial_line_.erase(0, size);
  for (std::string line; std::getline(lines, line);) {
    const size_t marker = line.find(kLineMarker);  // It follows a label if srun has --label.
    if (marker == std::string::npos) continue;
    std::istringstream fields(line.substr(marker + kLineMarker.size()));
    uint32_t task_index = 0;
    int type = 0;
    std::string digits;
    if (!(fields >> task_index >> type >> digits)) continue;
    Bytes& message = partial_messages_[task_index];
    for (size_t offset = 1; offset + 2 <= digits.size(); offset += 2) {
      std::from_chars(&digits[offset], &digits[offset] + 2, message.emplace_back(), 16);
    }
    if (type < 0) continue;
    try {
      handle_message(static_cast<AgentMessageType>(type), std::exchange(message, {}));
    } catch (const Error& error) {
      LogMessage(fmt::format("skipped a message of task {}: {}", task_index, error.what()));
    }
  }
}

}  // namespace metacomm
