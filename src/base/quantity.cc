#include "base/quantity.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <map>

#include "base/error.h"

namespace metacomm {
namespace {

using UnitTable = std::map<std::string, double, std::less<>>;

// Leaves headroom for sums and small multiples in 64 bits: 18 years, or 576 PB.
constexpr double kMaximumQuantity = 0x1p59;

UnitTable GetSizeUnits() {
  return {{"B", 1},     {"kB", 1e3},     {"KB", 1e3},     {"MB", 1e6},     {"GB", 1e9},
          {"TB", 1e12}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}};
}

double ParseQuantity(std::string_view text, const UnitTable& units, const char* description) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  std::string_view unit_name = text.substr(end - text.data());
  if (unit_name.starts_with(' ')) unit_name.remove_prefix(1);
  const auto unit = units.find(unit_name);
  if (error != std::errc() || unit == units.end() || !(number >= 0)) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("expected {}, found \"{}\"", description, text));
  }
  if (number * unit->second > kMaximumQuantity) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("value \"{}\" is too large", text));
  }
  return number * unit->second;
}

}  // namespace

Duration ParseDuration(std::string_view text) {
  const UnitTable units = {{"ns", 1},   {"us", 1e3},   {"ms", 1e6},   {"s", 1e9},
                           {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}};
  return Duration(std::llround(ParseQuantity(text, units, R"(a duration such as "80ms", "30s" or "1h")")));
}

uint64_t ParseSize(std::string_view text) {
  return std::llround(ParseQuantity(text, GetSizeUnits(), R"(a size such as "500MB" or "16GiB")"));
}

double ParseBitRate(std::string_view text) {
  UnitTable units = {{"bit/s", 1},    {"kbit/s", 1e3}, {"Kbit/s", 1e3}, {"Mbit/s", 1e6},
                     {"Gbit/s", 1e9}, {"kb/s", 1e3},   {"Mb/s", 1e6},   {"Gb/s", 1e9}};
  for (const auto& [name, byte_count] : GetSizeUnits()) units[name + "/s"] = 8 * byte_count;
  return ParseQuantity(text, units, R"(a rate such as "20Mbit/s")");
}

std::string FormatDuration(Duration duration) {
  const double seconds = ToSeconds(duration);
  if (seconds < 0.01) return fmt::format("{:.2f} ms", seconds * 1000);
  if (seconds < 1) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 60) return fmt::format("{:.1f} s", seconds);
  const int64_t whole_seconds = std::llround(seconds);
  if (whole_seconds < 3600) return fmt::format("{} min {:02} s", whole_seconds / 60, whole_seconds % 60);
  return fmt::format("{} h {:02} min", whole_seconds / 3600, whole_seconds / 60 % 60);
}

std::string FormatSize(double byte_count) {
  if (byte_count < 1000) return fmt::format("{:.0f} B", byte_count);
  const char* prefix = "kMGTP";
  for (byte_count /= 1000; byte_count >= 1000 && prefix[1] != '\0'; ++prefix) byte_count /= 1000;
  return fmt::format("{:.1f} {}B", byte_count, *prefix);
}

}  // namespace metacomm
