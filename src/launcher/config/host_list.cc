#include "launcher/config/host_list.h"

#include <fmt/format.h>

#include <regex>

#include "base/error.h"

namespace metacomm {
namespace {

constexpr size_t kMaximumHostCount = 100'000;
constexpr size_t kMaximumPatternSize = 2000;

[[noreturn]] void ThrowInvalidPattern(std::string_view pattern, std::string_view reason) {
  throw Error(ErrorCode::kInvalidArgument, fmt::format("host pattern \"{}\" {}", pattern, reason));
}

// Expands the text between a pair of brackets.
std::vector<std::string> ExpandRanges(std::string_view pattern, const std::string& ranges) {
  static const std::regex range_syntax(R"((\d{1,9})(?:-(\d{1,9}))?(?:,|$))");
  std::vector<std::string> numbers;
  for (std::sregex_iterator match(ranges.begin(), ranges.end(), range_syntax), end; match != end; ++match) {
    const uint64_t first = std::stoul(match->str(1));
    const uint64_t last = (*match)[2].matched ? std::stoul(match->str(2)) : first;
    if (last < first) ThrowInvalidPattern(pattern, "has a descending range");
    if (numbers.size() + last - first >= kMaximumHostCount) {
      ThrowInvalidPattern(pattern, fmt::format("names more than {} hosts", kMaximumHostCount));
    }
    for (uint64_t number = first; number <= last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, match->length(1)));
    }
  }
  return numbers;
}

}  // namespace

std::vector<std::string> ExpandHostPattern(std::string_view pattern) {
  // A leading '-' would be an option of ssh.
  static const std::regex syntax(R"((?!-)(?:[\w.:-]|\[\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*\])+)");
  if (pattern.size() > kMaximumPatternSize || !std::regex_match(pattern.begin(), pattern.end(), syntax)) {
    ThrowInvalidPattern(pattern, R"(is not a host name or a range such as "n[001-300]")");
  }
  std::vector<std::string> hosts = {""};
  for (size_t begin = 0; begin < pattern.size();) {
    const bool is_range = pattern[begin] == '[';
    const size_t end = std::min(pattern.find(is_range ? ']' : '[', begin), pattern.size());
    const std::string part(pattern.substr(begin + is_range, end - begin - is_range));
    const std::vector<std::string> suffixes = is_range ? ExpandRanges(pattern, part) : std::vector{part};
    if (hosts.size() * suffixes.size() > kMaximumHostCount) {
      ThrowInvalidPattern(pattern, fmt::format("names more than {} hosts", kMaximumHostCount));
    }
    std::vector<std::string> extended_hosts;
    for (const std::string& host : hosts) {
      for (const std::string& suffix : suffixes) extended_hosts.push_back(host + suffix);
    }
    hosts = std::move(extended_hosts);
    begin = end + is_range;
  }
  return hosts;
}

std::string ParseSingleHost(const std::string& text) {
  if (ExpandHostPattern(text) != std::vector{text})
    throw Error(ErrorCode::kInvalidArgument, "expected one host name or address, found " + text);
  return text;
}

}  // namespace metacomm
