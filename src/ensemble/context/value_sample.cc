#include "ensemble/context/value_sample.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <functional>

#include "base/checksum.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

// Rounding alone makes a few cells at the edge of a flood dry in one build and wet in another.
constexpr double kIgnoredUnpairedShare = 0.1;
constexpr size_t kMaxListedFieldCount = 5;

// Consecutive scalars of one field.
struct ScalarRun {
  const std::string& path;
  const Type& scalar;
  ByteView bytes, missing_value;
};
using RunVisitor = std::function<void(const ScalarRun&)>;

void VisitRuns(const Type& type, uint64_t count, const std::string& path, ByteView missing_value,
               ByteReader& reader, const RunVisitor& visit) {
  if (type.kind() == Type::Kind::kScalar)
    return visit({path, type, reader.ReadRaw(count * type.size()), missing_value});
  for (uint64_t index = 0; index < count && type.size() > 0; ++index) {
    if (type.element()) {
      const uint64_t length =
          type.kind() == Type::Kind::kArray ? type.element_count() : reader.ReadFixed<uint32_t>();
      VisitRuns(*type.element(), length, path, missing_value, reader, visit);
    }
    for (size_t field_index = 0; field_index < type.fields().size(); ++field_index) {
      const Field& field = type.fields()[field_index];
      VisitRuns(*field.type, 1, path + (path.empty() ? "" : ".") + type.GetFieldName(field_index),
                field.missing_value, reader, visit);
    }
  }
}

void VisitValues(const Type& type, ByteView packed, const RunVisitor& visit) {
  for (ByteReader reader(packed); !reader.remaining().empty() && type.size() > 0;)
    VisitRuns(type, 1, "", {}, reader, visit);
}

std::optional<double> ParseDouble(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

std::optional<double> ReadNearestDouble(ScalarFormat format, const uint8_t* source) {
  if (const std::optional<double> exact_value = ReadDouble(format, source)) return exact_value;
  std::string text;
  AppendScalarText(format, source, text);
  return ParseDouble(text);
}

// Fibonacci hashing, so that the subset follows no row or column of a grid.
bool IsSampled(uint64_t index, uint32_t halving_count) {
  return halving_count <= static_cast<uint32_t>(std::countl_zero(index * 0x9e3779b97f4a7c15));
}

class FieldSampler {
 public:
  void AddRun(const ScalarRun& run) {
    const ScalarFormat format = run.scalar.format();
    if (format.encoding == Encoding::kText) return AddText(AsText(run.bytes));
    if (format.encoding == Encoding::kOpaque) {
      sample.checksum = ComputeChecksum(run.bytes, sample.checksum);
      return;
    }
    for (size_t offset = 0; offset < run.bytes.size(); offset += format.size) {
      const ByteView bytes = run.bytes.subspan(offset, format.size);
      AddElement([&] {
        return std::ranges::equal(bytes, run.missing_value) ? std::nullopt
                                                            : ReadNearestDouble(format, bytes.data());
      });
    }
  }

  FieldSample sample;

 private:
  template <typename Function>
  void AddElement(Function&& read_value) {
    const uint64_t index = element_count_++;
    if (!IsSampled(index, sample.halving_count)) return;
    const std::optional<double> value = read_value();
    if (!value || !std::isfinite(*value)) return;
    sample.values.emplace_hint(sample.values.end(), index, *value);
    if (sample.values.size() <= kMaxSampledElementCount) return;
    ++sample.halving_count;
    std::erase_if(sample.values,
                  [&](const auto& entry) { return !IsSampled(entry.first, sample.halving_count); });
  }

  // A number is a whole word, so that host names, paths, dates and times of day have none.
  void AddText(std::string_view text) {
    constexpr std::string_view kSeparators = " \t\r\n,;=|()[]{}<>\"'%";
    text = text.substr(0, text.find('\0'));
    sample.is_text = true;
    sample.checksum = ComputeChecksum(AsBytes(text), sample.checksum);
    for (size_t begin = 0, end = 0; begin < text.size(); begin = end + 1) {
      end = std::min(text.find_first_of(kSeparators, begin), text.size());
      std::string word(text.substr(begin, end - begin));
      // The value of a label, as in "depth:1.5".
      if (const size_t colon = word.find(':');
          colon != std::string::npos && std::isalpha(word[0] & 0xff) != 0)
        word.erase(0, colon + 1);
      if (word.starts_with('+')) word.erase(0, 1);
      std::ranges::replace(word, 'D', 'E');  // Fortran's exponent.
      if (const std::optional<double> value = ParseDouble(word)) AddElement([&] { return value; });
    }
  }

  uint64_t element_count_ = 0;
};

class RelativeDifference {
 public:
  void AddPair(double reference, double value) {
    reference_norm_ = std::hypot(reference_norm_, reference);
    difference_norm_ = std::hypot(difference_norm_, value - reference);
  }
  double Compute() const {
    if (reference_norm_ > 0) return difference_norm_ / reference_norm_;
    return difference_norm_ > 0 ? 1 : 0;
  }

 private:
  double reference_norm_ = 0, difference_norm_ = 0;
};

bool IsInteger(double value) { return value == std::trunc(value); }

double MeasureDifference(const FieldSample& reference, const FieldSample& sample) {
  const uint32_t halving_count = std::max(reference.halving_count, sample.halving_count);
  double element_count = 0, pair_count = 0;
  // Dates, counters or a fill value such as -9999 would dominate the norm of the results beside them.
  RelativeDifference all_numbers, fractions;
  for (const auto& [index, value] : sample.values) element_count += IsSampled(index, halving_count) ? 1 : 0;
  for (const auto& [index, value] : reference.values) {
    const auto other = sample.values.find(index);
    if (other == sample.values.end()) {
      element_count += IsSampled(index, halving_count) ? 1 : 0;
      continue;
    }
    ++pair_count;
    all_numbers.AddPair(value, other->second);
    if (!IsInteger(value) || !IsInteger(other->second)) fractions.AddPair(value, other->second);
  }
  const double unpaired_share = 1 - pair_count / std::max(element_count, 1.0);
  return std::max({all_numbers.Compute(), fractions.Compute(),
                   unpaired_share > kIgnoredUnpairedShare ? unpaired_share : 0});
}

const FieldSample& GetField(const ValueSample& sample, const std::string& path) {
  static const FieldSample kAbsent;
  const auto field = sample.find(path);
  return field == sample.end() ? kAbsent : field->second;
}

}  // namespace

ValueSample SampleValues(const Type& type, ByteView packed) {
  std::map<std::string, FieldSampler> samplers;
  VisitValues(type, packed,
              [&](const ScalarRun& run) { samplers[run.path.empty() ? "result" : run.path].AddRun(run); });
  const bool is_table_result = samplers.erase(std::string(kExecutableDigestField)) > 0;
  const bool has_numeric_field = std::ranges::any_of(samplers, [](const auto& entry) {
    return !entry.second.sample.is_text && !entry.second.sample.values.empty();
  });
  ValueSample sample;
  for (auto& [path, sampler] : samplers) {
    if (is_table_result && has_numeric_field && path == kStandardOutputField) sampler.sample.values.clear();
    sample[path] = std::move(sampler.sample);
  }
  return sample;
}

bool HasNonzeroNumber(const ValueSample& sample) {
  return std::ranges::any_of(sample, [](const auto& field) {
    return std::ranges::any_of(field.second.values, [](const auto& entry) { return entry.second != 0; });
  });
}

std::map<std::string, double> MeasureDifferences(const ValueSample& reference, const ValueSample& sample,
                                                 std::optional<double> tolerance) {
  std::map<std::string, double> differences;
  for (const ValueSample* fields : {&reference, &sample}) {
    for (const auto& [path, field] : *fields) {
      if (!field.values.empty() && !differences.contains(path))
        differences[path] = MeasureDifference(GetField(reference, path), GetField(sample, path));
    }
  }
  if (tolerance) std::erase_if(differences, [&](const auto& entry) { return entry.second <= *tolerance; });
  return differences;
}

std::vector<std::string> ListDifferentFiles(const ValueSample& reference, const ValueSample& sample) {
  std::vector<std::string> paths;
  for (const auto& [path, field] : reference) {
    const FieldSample& other = GetField(sample, path);
    if (field.checksum != other.checksum && field.values == other.values) paths.push_back(path);
  }
  return paths;
}

std::string FormatDifferences(const std::map<std::string, double>& differences) {
  std::multimap<double, std::string, std::greater<>> paths;
  for (const auto& [path, difference] : differences) paths.emplace(difference, path);
  std::vector<std::string> phrases;
  for (const auto& [difference, path] : paths) {
    if (phrases.size() == kMaxListedFieldCount)
      return fmt::format("{} and {} more", fmt::join(phrases, ", "), paths.size() - phrases.size());
    phrases.push_back(fmt::format("{} by {:.{}g}%", path, 100 * difference, difference < 0.995 ? 2 : 6));
  }
  return fmt::to_string(fmt::join(phrases, ", "));
}

void ScaleFloats(const Type& type, std::span<uint8_t> packed, double factor) {
  VisitValues(type, packed, [&](const ScalarRun& run) {
    const ScalarFormat format = run.scalar.format();
    if (format.encoding != Encoding::kBinary32 && format.encoding != Encoding::kBinary64) return;
    for (size_t offset = 0; offset < run.bytes.size(); offset += format.size) {
      uint8_t* const bytes = packed.data() + (run.bytes.data() - packed.data()) + offset;
      double value = ReadDouble(format, bytes).value_or(NAN) * factor;
      if (format.encoding == Encoding::kBinary32) value = static_cast<float>(value);
      if (!std::isfinite(value) || std::ranges::equal(ByteView(bytes, format.size), run.missing_value))
        continue;
      ConvertScalar({Encoding::kBinary64, sizeof value, kNativeByteOrder},
                    reinterpret_cast<const uint8_t*>(&value), format, bytes);
    }
  });
}

}  // namespace metacomm
