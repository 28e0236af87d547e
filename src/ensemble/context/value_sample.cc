#include "ensemble/context/value_sample.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "base/text.h"
#include "datatype/field_attributes.h"
#include "datatype/scalar.h"
#include "ensemble/context/result_text.h"

namespace metacomm {
namespace {

// Rounding alone makes a few cells at the edge of a flood dry in one build and wet in another.
constexpr double kIgnoredUnpairedShare = 0.1;
// Its multiples, as in a percentage, are finite too.
constexpr double kMaxDifference = 1e300;
constexpr size_t kSketchBucketCount = 4096;
// In standard deviations of the sum, with random signs, of the elements that only one sample has.
constexpr double kUnpairedDeviationCount = 4;
// With fewer such elements in the subset, their magnitude is taken to be the field's largest.
constexpr size_t kMinUnpairedSampleCount = 8;
constexpr size_t kMaxListedFieldCount = 5;
// A longer text without numbers is a log.
constexpr size_t kMaxWordCount = 256, kMaxWordSize = 64;
// Each decoded file costs a process, and each array up to 300 KB of a sample.
constexpr size_t kMaxDecodedFileCount = 32, kMaxDecodedArrayCount = 32;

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

bool IsText(ByteView bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte >= ' ' || std::isspace(byte) != 0; });
}

std::optional<double> ReadNearestDouble(ScalarFormat format, const uint8_t* source) {
  if (const std::optional<double> exact_value = ReadDouble(format, source)) return exact_value;
  std::string text;
  AppendScalarText(format, source, text);
  return ParseNumber<double>(text);
}

// Fibonacci hashing, so that the subset follows no row or column of a grid.
bool IsSampled(uint64_t index, uint32_t halving_count) {
  return halving_count <= static_cast<uint32_t>(std::countl_zero(index * 0x9e3779b97f4a7c15));
}

void AddToSketch(std::vector<SketchBucket>& sketch, uint64_t index, double value) {
  if (IsExtreme(value)) return;
  // The finalizer of SplitMix64.
  uint64_t hash = (index ^ index >> 30) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ hash >> 27) * 0x94d049bb133111eb;
  SketchBucket& bucket = sketch[(hash >> 32) % kSketchBucketCount];
  (IsInteger(value) ? bucket.integer_sum : bucket.fraction_sum) += hash >> 63 != 0 ? -value : value;
  ++bucket.element_count;
  bucket.index_checksum ^= static_cast<uint32_t>(hash);
}

void AddElement(ElementSample& sample, uint64_t index, double value) {
  if (!std::isfinite(value)) return;
  if (!sample.sketch.empty()) AddToSketch(sample.sketch, index, value);
  if (!IsSampled(index, sample.halving_count)) return;
  sample.values.emplace_hint(sample.values.end(), index, value);
  if (sample.values.size() <= kMaxSampledElementCount) return;
  if (sample.sketch.empty()) {
    sample.sketch.resize(kSketchBucketCount);
    for (const auto& entry : sample.values) AddToSketch(sample.sketch, entry.first, entry.second);
  }
  ++sample.halving_count;
  std::erase_if(sample.values,
                [&](const auto& entry) { return !IsSampled(entry.first, sample.halving_count); });
}

class FieldSampler {
 public:
  void AddRun(const ScalarRun& run) {
    const ScalarFormat format = run.scalar.format();
    if (format.encoding == Encoding::kText) return AddText(AsText(run.bytes));
    if (format.encoding == Encoding::kOpaque) {
      if (IsText(run.bytes)) return AddText(AsText(run.bytes));
      sample.checksum = ComputeChecksum(run.bytes, sample.checksum);
      return;
    }
    for (size_t offset = 0; offset < run.bytes.size(); offset += format.size) {
      const ByteView bytes = run.bytes.subspan(offset, format.size);
      AddElement(sample, element_count_++,
                 std::ranges::equal(bytes, run.missing_value)
                     ? NAN
                     : ReadNearestDouble(format, bytes.data()).value_or(NAN));
    }
  }

  FieldSample sample;
  bool has_words = false;

 private:
  void AddText(std::string_view text) {
    text = text.substr(0, text.find('\0'));
    if (!std::exchange(sample.is_text, true)) sample.words.emplace();
    sample.checksum = ComputeChecksum(AsBytes(text), sample.checksum);
    const auto add_number = [&](double value, bool is_metadata) {
      if (is_metadata && !sample.all_numbers)
        sample.all_numbers = {sample.values, sample.halving_count, sample.sketch};
      if (sample.all_numbers) AddElement(*sample.all_numbers, number_count_, value);
      ++number_count_;
      if (is_metadata) return;
      sample.words.reset();
      AddElement(sample, element_count_++, value);
    };
    VisitText(text, add_number, [&](std::string_view word) {
      has_words = true;
      if (sample.words && sample.words->size() == kMaxWordCount) sample.words.reset();
      if (sample.words) sample.words->emplace_back(word.substr(0, kMaxWordSize));
    });
  }

  uint64_t element_count_ = 0, number_count_ = 0;
};

// The L2 norm of any finite numbers, as `scale` times the root of `square_sum`. Neither overflows.
struct ScaledNorm {
  double scale = 0, square_sum = 0;

  // Adds `count` elements.
  void AddElement(double value, double count = 1) {
    const double magnitude = std::abs(value);
    if (magnitude == 0) return;
    if (magnitude > scale) square_sum *= std::pow(std::exchange(scale, magnitude) / magnitude, 2);
    square_sum += count * std::pow(magnitude / scale, 2);
  }
};

class RelativeDifference {
 public:
  // Both are finite.
  void AddPair(double reference, double value) {
    reference_norm_.AddElement(reference);
    if (std::isfinite(value - reference)) return difference_norm_.AddElement(value - reference);
    difference_norm_.AddElement(value / 2 - reference / 2, 4);
  }
  // The result is finite.
  double Compute() const {
    if (reference_norm_.scale == 0) return difference_norm_.scale > 0 ? 1 : 0;
    return std::min(kMaxDifference, difference_norm_.scale / reference_norm_.scale *
                                        std::sqrt(difference_norm_.square_sum / reference_norm_.square_sum));
  }

 private:
  ScaledNorm reference_norm_, difference_norm_;
};

bool HaveDifferentWords(const std::optional<std::vector<std::string>>& reference,
                        const std::optional<std::vector<std::string>>& words) {
  if (!reference || !words) return false;
  const std::vector<std::string>&left = *reference, &right = *words;
  // A name may have several words.
  if (left.size() != right.size()) return std::ranges::count(left, "") + std::ranges::count(right, "") == 0;
  return !std::ranges::equal(left, right, [](const std::string& first, const std::string& second) {
    return first == second || first.empty() || second.empty();
  });
}

// An estimate, from the subsets, of the elements that only one of two samples has.
struct UnpairedElements {
  double count = 0, max_magnitude = 0;
};

UnpairedElements EstimateUnpairedElements(const ElementSample& reference, const ElementSample& sample) {
  const uint32_t halving_count = std::max(reference.halving_count, sample.halving_count);
  size_t count = 0;
  double unpaired_magnitude = 0, reference_magnitude = 0;
  for (const auto& [own, other] : {std::pair(&reference, &sample), std::pair(&sample, &reference)}) {
    for (const auto& [index, value] : own->values) {
      if (IsExtreme(value)) continue;
      if (own == &reference) reference_magnitude = std::max(reference_magnitude, std::abs(value));
      if (!IsSampled(index, halving_count) || other->values.contains(index)) continue;
      ++count;
      unpaired_magnitude = std::max(unpaired_magnitude, std::abs(value));
    }
  }
  return {std::ldexp(count, static_cast<int>(halving_count)),
          count >= kMinUnpairedSampleCount ? unpaired_magnitude : reference_magnitude};
}

// Of a bucket's difference, the part counts that the elements which only one sample has cannot explain.
double MeasureSketchDifference(const ElementSample& reference, const ElementSample& sample) {
  if (reference.sketch.empty() || reference.sketch.size() != sample.sketch.size()) return 0;
  const UnpairedElements unpaired = EstimateUnpairedElements(reference, sample);
  RelativeDifference all_numbers, fractions;
  for (size_t index = 0; index < sample.sketch.size(); ++index) {
    const SketchBucket &left = reference.sketch[index], &right = sample.sketch[index];
    const double unpaired_count =
        left.index_checksum == right.index_checksum && left.element_count == right.element_count
            ? 0
            : std::max({1.0, unpaired.count / kSketchBucketCount,
                        std::abs(static_cast<double>(left.element_count) - right.element_count)});
    const double allowance = kUnpairedDeviationCount * std::sqrt(unpaired_count) * unpaired.max_magnitude;
    const auto add_sums = [&](RelativeDifference& difference, double left_sum, double right_sum) {
      difference.AddPair(left_sum, left_sum + std::max(0.0, std::abs(right_sum - left_sum) - allowance));
    };
    add_sums(all_numbers, left.integer_sum + left.fraction_sum, right.integer_sum + right.fraction_sum);
    if (left.integer_sum == right.integer_sum) add_sums(fractions, left.fraction_sum, right.fraction_sum);
  }
  return std::max(all_numbers.Compute(), fractions.Compute());
}

double MeasureElementDifference(const ElementSample& reference, const ElementSample& sample) {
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
    if (value == other->second && IsExtreme(value)) continue;
    all_numbers.AddPair(value, other->second);
    if (!IsInteger(value) || !IsInteger(other->second)) fractions.AddPair(value, other->second);
  }
  const double unpaired_share = 1 - pair_count / std::max(element_count, 1.0);
  return std::max({all_numbers.Compute(), fractions.Compute(), MeasureSketchDifference(reference, sample),
                   unpaired_share > kIgnoredUnpairedShare ? unpaired_share : 0});
}

// Only one of two texts may seem to label a result as metadata, as "gcc 1.5" and "portable 1.5" do.
double MeasureDifference(const FieldSample& reference, const FieldSample& sample) {
  const double difference = MeasureElementDifference(reference, sample);
  if (!reference.all_numbers && !sample.all_numbers) return difference;
  return reference.values.size() == sample.values.size()
             ? difference
             : std::min(difference, MeasureElementDifference(reference.all_numbers.value_or(reference),
                                                             sample.all_numbers.value_or(sample)));
}

bool IsDryValue(double value) {
  constexpr std::array kFillValues = {0., -99., -999., -9999., -99999.};
  return IsExtreme(value) || std::ranges::count(kFillValues, value) > 0;
}

void AddDecodedArrays(const Type& type, ByteView packed, const ResultFileDecoder& decode_file,
                      ValueSample& sample) {
  size_t file_count = 0, array_count = 0;
  std::vector<std::string_view> file_names;  // The remaining ones of a file set, in reverse order.
  VisitValues(type, packed, [&](const ScalarRun& run) {
    if (run.path.ends_with(".paths")) {
      file_names = SplitText(AsText(run.bytes), '\n');
      std::ranges::reverse(file_names);
    }
    if (run.scalar.format().encoding != Encoding::kOpaque || run.path.starts_with(kKeptFilePrefix)) return;
    std::string file_name = run.path;
    if (run.path.ends_with(".contents") && !file_names.empty()) {
      file_name = file_names.back();
      file_names.pop_back();
    }
    if (file_count == kMaxDecodedFileCount || array_count == kMaxDecodedArrayCount) return;
    const std::vector<DecodedArray> arrays = decode_file(run.bytes);
    file_count += arrays.empty() ? 0 : 1;
    for (const DecodedArray& array : arrays) {
      if (array_count == kMaxDecodedArrayCount) return;
      ++array_count;
      const std::string path = file_name + ':' + array.name;
      FieldSampler sampler;
      sampler.AddRun({path, *array.scalar, array.elements, array.missing_value});
      // It may be a setting of the site, such as a number of processes.
      const auto& values = sampler.sample.values;
      if (values.size() == 1 && IsInteger(values.begin()->second)) continue;
      sampler.sample.is_decoded = true;
      sample.try_emplace(path, std::move(sampler.sample));
    }
  });
}

}  // namespace

bool IsInteger(double value) { return value == std::trunc(value); }

bool IsExtreme(double value) {
  constexpr std::array kIntegerLimits = {0x1p15 - 1, 0x1p15, 0x1p16 - 1, 0x1p31 - 1, 0x1p31, 0x1p32 - 1};
  return std::abs(value) >= 0x1p63 || std::ranges::count(kIntegerLimits, std::abs(value)) > 0;
}

const FieldSample& GetField(const ValueSample& sample, const std::string& path) {
  static const FieldSample kAbsent;
  const auto field = sample.find(path);
  return field == sample.end() ? kAbsent : field->second;
}

void MaskName(ValueSample& sample, std::string_view name) {
  const std::string parts = fmt::to_string(fmt::join(SplitLabel(name), " "));
  for (auto& [path, field] : sample) {
    if (field.words)
      std::ranges::replace_if(
          *field.words, [&](const std::string& word) { return HasLabelPart(word, parts); }, "");
  }
}

ValueSample SampleValues(const Type& type, ByteView packed, const ResultFileDecoder& decode_file) {
  if (type.fields().size() == 1 && type.fields()[0].attributes.contains(kPlainValueAttribute))
    return SampleValues(*type.fields()[0].type, packed, decode_file);
  std::map<std::string, FieldSampler> samplers;
  VisitValues(type, packed, [&](const ScalarRun& run) {
    if (!run.path.starts_with(kKeptFilePrefix)) samplers[run.path.empty() ? "result" : run.path].AddRun(run);
  });
  const bool is_table_result = samplers.erase(std::string(kExecutableDigestField)) > 0;
  const auto is_log_file = [](const std::string& path) {
    return HasLabelPart(path, "log logs logfile err stderr");
  };
  bool has_numeric_field = false, has_numeric_text = false;
  for (const auto& [path, sampler] : samplers) {
    if (sampler.sample.values.empty()) continue;
    has_numeric_field |= !sampler.sample.is_text;
    has_numeric_text |= path != kStandardOutputField && !is_log_file(path);
  }
  ValueSample sample;
  for (auto& [path, sampler] : samplers) {
    const bool is_standard_output = path == kStandardOutputField;
    sampler.sample.is_log = is_table_result && sampler.sample.is_text &&
                            (is_standard_output ? sampler.has_words : is_log_file(path));
    if (sampler.sample.is_log) {
      if (has_numeric_field || (has_numeric_text && !is_standard_output)) sampler.sample.values.clear();
      if (samplers.size() > 1) sampler.sample.words.reset();
    }
    // Beside numbers, a file without any holds messages.
    if (is_table_result && (has_numeric_field || has_numeric_text)) sampler.sample.words.reset();
    sample[path] = std::move(sampler.sample);
  }
  if (decode_file) AddDecodedArrays(type, packed, decode_file, sample);
  return sample;
}

bool HasNonzeroNumber(const ValueSample& sample) {
  return std::ranges::any_of(sample, [](const auto& field) {
    return std::ranges::any_of(field.second.values, [](const auto& entry) { return entry.second != 0; });
  });
}

bool FieldCoverage::Covers(const std::set<std::string>& fields) const {
  return std::ranges::any_of(
      informative_fields, [&](const std::string& path) { return fields.empty() || fields.contains(path); });
}

FieldCoverage MeasureCoverage(const ValueSample& sample) {
  FieldCoverage coverage;
  for (const bool is_log : {false, true}) {
    for (const auto& [path, field] : sample) {
      const bool is_numeric = !field.values.empty() || (!field.is_text && field.checksum == 0);
      if (!is_numeric || field.is_omitted || field.is_log != is_log ||
          (sample.size() > 1 && IsMetadataLabel(path, !field.is_text)))
        continue;
      const bool is_dry = std::ranges::all_of(field.values | std::views::values, IsDryValue) &&
                          std::ranges::all_of(field.sketch, [](const SketchBucket& bucket) {
                            return bucket.fraction_sum == 0;
                          });
      (is_dry ? coverage.dry_fields : coverage.informative_fields).insert(path);
    }
    if (!coverage.dry_fields.empty() || !coverage.informative_fields.empty()) break;
  }
  return coverage;
}

bool HasOmittedField(const ValueSample& sample) {
  return std::ranges::any_of(sample | std::views::values, &FieldSample::is_omitted);
}

std::map<std::string, double> MeasureDifferences(const ValueSample& reference, const ValueSample& sample,
                                                 std::optional<double> tolerance) {
  std::map<std::string, double> differences;
  for (const ValueSample* fields : {&reference, &sample}) {
    for (const auto& [path, field] : *fields) {
      if (field.is_decoded && !(reference.contains(path) && sample.contains(path))) continue;
      if (!field.values.empty() && !differences.contains(path))
        differences[path] = MeasureDifference(GetField(reference, path), GetField(sample, path));
    }
  }
  for (const auto& [path, field] : reference) {
    if (HaveDifferentWords(field.words, GetField(sample, path).words)) differences[path] = 1;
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
