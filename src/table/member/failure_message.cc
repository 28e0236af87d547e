#include "table/member/failure_message.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "base/files/file_system.h"
#include "base/quantity.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr size_t kMaxSummarySize = 400;
constexpr size_t kMaxDetailSize = 14 << 10;
constexpr size_t kMaxSearchedSize = 1 << 20;

// Returns the escaped end of `text`, in at most `size` bytes.
std::string EscapeTail(std::string_view text, size_t size) {
  std::string tail = EscapeUnprintable(text.substr(text.size() - std::min(text.size(), size)));
  if (tail.size() <= size && text.size() <= size) return tail;
  return "..." + EscapeUnprintable(std::string_view(tail).substr(tail.size() - std::min(tail.size(), size)));
}

enum class LineRating : uint8_t {
  kNoise,    // Printed after any error, or after none.
  kText,     // Says nothing of an error.
  kHeading,  // Announces an error, whose description follows.
  kError,
};

LineRating RateLine(std::string_view original_line) {
  static constexpr std::array kNoisePrefixes = {"error termination",
                                                "backtrace",
                                                "could not print backtrace",
                                                "traceback",
                                                "stack trace",
                                                "at ",
                                                "#",
                                                "note: the following floating-point",
                                                "execution halted",
                                                "calls: ",
                                                "error stop",
                                                "stop ",
                                                "make: ***",
                                                "error occurred. stopping",
                                                "stopping due to error",
                                                "unit error report",
                                                "error occurred while reading",
                                                "srun: error",
                                                "0 error",
                                                "no error",
                                                "errors: 0"};
  static constexpr std::array kErrorWords = {"error",     "exception", "severe", "fatal",     "failed",
                                             "not found", "no such",   "cannot", "signal sig"};
  const std::string line = ToLowerCase(TrimWhitespace(original_line.substr(0, kMaxSummarySize)));
  const auto contains = [&](const char* word) { return line.find(word) != std::string::npos; };
  if (std::ranges::none_of(line, [](unsigned char byte) { return std::isalnum(byte) != 0 || byte >= 128; }) ||
      std::ranges::any_of(kNoisePrefixes, [&](const char* prefix) { return line.starts_with(prefix); })) {
    return LineRating::kNoise;
  }
  if (line.starts_with("warning") || std::ranges::none_of(kErrorWords, contains)) return LineRating::kText;
  return line.ends_with(':') ? LineRating::kHeading : LineRating::kError;
}

// Returns the rating and the index of the last of the best lines.
std::pair<LineRating, size_t> FindBestLine(const std::vector<std::string_view>& lines) {
  std::pair<LineRating, size_t> best = {LineRating::kNoise, lines.size() - 1};
  for (size_t index = lines.size(); index-- > 0 && best.first != LineRating::kError;) {
    if (const LineRating rating = RateLine(lines[index]); rating > best.first) best = {rating, index};
  }
  return best;
}

}  // namespace

void FailureMessage::SetExitSummary(std::string_view prefix, const CommandOutcome& outcome,
                                    Duration timeout) {
  summary_ = prefix;
  quotes_diagnostics_ = outcome.kind == CommandOutcome::Kind::kExited;
  switch (outcome.kind) {
    case CommandOutcome::Kind::kExited:
      summary_ += fmt::format("exit status {}", outcome.code);
      break;
    case CommandOutcome::Kind::kSignaled:
      summary_ += fmt::format("killed by signal {} ({})", outcome.code, strsignal(outcome.code));
      break;
    case CommandOutcome::Kind::kTimedOut:
      summary_ += "timeout after " + FormatDuration(timeout);
      break;
    case CommandOutcome::Kind::kOutputTooLarge:
      summary_ += "the standard output exceeds the size limit of a result";
      break;
    case CommandOutcome::Kind::kNotStarted:
      summary_ += std::strerror(outcome.code);
      break;
    case CommandOutcome::Kind::kAborted:
      summary_ += "aborted";
      break;
  }
}

void FailureMessage::AddDiagnostics(std::string title, std::string_view text) {
  text = TrimWhitespace(text.substr(text.size() - std::min(text.size(), kMaxSearchedSize)));
  if (text.empty()) return;
  Section& section = sections_.emplace_back(Section{std::move(title), std::string(text)});
  std::erase(section.text, '\r');
}

void FailureMessage::AddDiagnosticFile(std::string title, const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return;
  Bytes tail(std::min<uint64_t>(size, kMaxSearchedSize));
  if (const auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kRead)) {
    tail.resize(file->Read(size - tail.size(), tail));
    AddDiagnostics(std::move(title), AsText(tail));
  }
}

// Prefers the line that most likely names the cause, and any line of the standard error to later sections.
std::string FailureMessage::FindRelevantLine() const {
  for (const Section& section : sections_) {
    const std::vector<std::string_view> lines = SplitText(section.text, '\n');
    const auto [rating, index] = FindBestLine(lines);
    if (rating == LineRating::kHeading) {
      const auto next =
          std::ranges::find_if(lines.begin() + index + 1, lines.end(),
                               [](std::string_view line) { return RateLine(line) == LineRating::kText; });
      if (next != lines.end())
        return fmt::format("{} {}", TrimWhitespace(lines[index]), TrimWhitespace(*next));
    }
    if (rating >= LineRating::kHeading ||
        (rating == LineRating::kText && section.title == kStandardErrorTitle))
      return std::string(lines[index]);
  }
  if (sections_.empty()) return "";
  const std::vector<std::string_view> lines = SplitText(sections_[0].text, '\n');
  return std::string(lines[FindBestLine(lines).second]);
}

std::string FailureMessage::Format() const {
  std::string summary = summary_;
  if (quotes_diagnostics_ && !sections_.empty())
    summary.append(": ").append(TrimWhitespace(FindRelevantLine()));
  std::string message = EscapeUnprintable(std::string_view(summary).substr(0, kMaxSummarySize));
  for (const Section& section : sections_) {
    message += '\n' + EscapeTail(fmt::format("--- {} ---", section.title), 80) + '\n';
    message += EscapeTail(section.text, std::max<size_t>(kMaxDetailSize / sections_.size(), 200) - 128);
  }
  return message;
}

std::string GetFailureGroupKey(std::string_view message) {
  const std::string_view line = message.substr(0, message.find('\n'));
  const size_t begin = line.starts_with("output ") ? line.find(" has ") : line.find(": ");
  std::string key(line.substr(0, begin));
  for (size_t offset = key.size(); offset < line.size();) {
    const bool starts_number = std::isdigit(static_cast<unsigned char>(line[offset])) != 0;
    const size_t end =
        starts_number ? std::min(line.find_first_not_of("0123456789.eE+-", offset), line.size()) : offset + 1;
    if (starts_number && !ToLowerCase(key).ends_with("error ")) {
      if (key.ends_with('-')) key.pop_back();
      key += '#';
    } else {
      key += line.substr(offset, end - offset);
    }
    offset = end;
  }
  return key;
}

}  // namespace metacomm
