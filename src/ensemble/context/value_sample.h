// The numbers of a result, independent of its ABI and bounded in size, and how far two results differ.
#pragma once

#include <set>

#include "base/serialization.h"
#include "datatype/type.h"
#include "ensemble/context/file_decoder.h"

namespace metacomm {

// Result fields that every table run has, apart from its declared outputs.
constexpr std::string_view kStandardOutputField = "stdout";
constexpr std::string_view kExecutableDigestField = "executable_sha256";
// In a study, the result field with this prefix has the file of an array that a later stage reads. No sample
// has such a field.
constexpr std::string_view kKeptFilePrefix = "metacomm_file_";

// Larger fields keep a pseudo-random subset of their elements.
constexpr size_t kMaxSampledElementCount = 16384;

// The sums, with pseudo-random signs, of a share of a field's elements. The L2 norms of a field and of a
// difference are close to those of their sums (a count sketch).
struct SketchBucket {
  double integer_sum = 0, fraction_sum = 0;
  uint32_t element_count = 0, index_checksum = 0;
  METACOMM_FIELDS(integer_sum, fraction_sum, element_count, index_checksum)
  bool operator==(const SketchBucket&) const = default;
};

struct ElementSample {
  // By element index, without missing and non-finite values.
  std::map<uint64_t, double> values;
  uint32_t halving_count = 0;        // The subset has one of 2^halving_count elements.
  std::vector<SketchBucket> sketch;  // Of all elements, unless `values` has them.
  METACOMM_FIELDS(values, halving_count, sketch)
};

// The elements of a text are its numbers, apart from metadata.
struct FieldSample : ElementSample {
  std::optional<ElementSample> all_numbers;  // Of a text that has metadata among them.
  uint64_t checksum = 0;                     // Of a text or of uninterpreted bytes; otherwise 0.
  bool is_text = false;
  bool is_log = false;  // A member's log file, or its standard output if that has words.
  // Of a short text without numbers. An empty word, which stands for a name, matches any other.
  std::optional<std::vector<std::string>> words;
  // It is an array of a binary file. Another host may be unable to read that, so both samples must have it.
  bool is_decoded = false;
  METACOMM_FIELDS(values, halving_count, sketch, all_numbers, checksum, is_text, is_log, words, is_decoded)
  // Of a saved result whose stored field is gone. No field at or below its path is compared.
  bool is_omitted = false;
};
// By field path without indices, such as "reaches.length". A value that is no record has the path "result".
using ValueSample = std::map<std::string, FieldSample>;

// `packed` has any number of values of `type`. Throws kProtocol if it is malformed.
// Bytes without control characters are a text. If a table's member has other numeric outputs, its logs have
// only their checksums. The arrays from `decode_file` are further fields.
ValueSample SampleValues(const Type& type, ByteView packed, const ResultFileDecoder& decode_file = {});
bool HasNonzeroNumber(const ValueSample& sample);
// A numeric field is dry if it has only zeros and no-data values, as every build computes without a flood.
// Metadata and omitted fields are in neither set, and logs only if there is no other numeric field.
struct FieldCoverage {
  std::set<std::string> informative_fields, dry_fields;
  // Whether one of `fields` is informative or, if there are none, any field.
  bool Covers(const std::set<std::string>& fields) const;
};
FieldCoverage MeasureCoverage(const ValueSample& sample);
bool HasOmittedField(const ValueSample& sample);
bool IsInteger(double value);
// Whether it is a limit of an integer type of 16 to 64 bits, or beyond all of them, as no-data values are.
// Two equal ones say nothing about the precision of the elements beside them.
bool IsExtreme(double value);
// Returns an empty field if `sample` lacks `path`.
const FieldSample& GetField(const ValueSample& sample, const std::string& path);
// Empties the words that share a part with `name`, which is that of a host or a site.
void MaskName(ValueSample& sample, std::string_view name);

// Returns the relative L2 difference of each field that has a number in either sample, over the elements that
// both have. If only one has more than a tenth of the elements, the difference is at least that share.
// It is also at least the difference of the elements other than integers. Other words are a difference of 1.
// With a `tolerance`, it omits the fields that are within it.
std::map<std::string, double> MeasureDifferences(const ValueSample& reference, const ValueSample& sample,
                                                 std::optional<double> tolerance = std::nullopt);
// Returns the files that differ, and the texts that differ only outside their numbers.
std::vector<std::string> ListDifferentFiles(const ValueSample& reference, const ValueSample& sample);
// Returns "depth by 9.1%, flow by 0.2%" for the largest of `differences`.
std::string FormatDifferences(const std::map<std::string, double>& differences);

// Multiplies each binary32 and binary64 scalar of the packed value by `factor`, apart from missing values.
void ScaleFloats(const Type& type, std::span<uint8_t> packed, double factor);

}  // namespace metacomm
