// Text operations that table input, model output and export share.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/text.h"

namespace metacomm {

std::string ToLowerCase(std::string_view text);
// The size of the longest prefix that is valid UTF-8.
size_t MeasureValidUtf8(std::string_view text);
// True for valid UTF-8 without control characters other than tab, line feed and carriage return.
bool IsPrintableText(std::string_view text);
// Replaces each byte that IsPrintableText rejects, and each carriage return, with "\xNN".
std::string EscapeUnprintable(std::string_view text);

// `text` in single quotes, escaped and cut to a length that suits a message.
std::string QuoteText(std::string_view text);

// Converts `text` from `encoding`, an iconv name, to UTF-8, as far as it is valid. Returns false if it is not
// all valid. Throws kInvalidArgument for an unknown encoding.
bool ConvertToUtf8(std::string_view text, const std::string& encoding, std::string& converted);
inline bool HasUtf16ByteOrderMark(std::string_view text) {
  return text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff");
}
// Removes a UTF-8 byte order mark, and the end-of-file mark of DOS.
std::string_view RemoveFileMarks(std::string_view text);

// Finds column names in constant time.
class NameIndex {
 public:
  NameIndex(std::vector<std::string> names);  // NOLINT(google-explicit-constructor)

  // The indices of `name`, or else of the names that differ from it in letter case alone, in ascending order.
  std::vector<size_t> ListMatches(std::string_view name) const;
  // Returns nullopt unless there is exactly one match.
  std::optional<size_t> FindName(std::string_view name) const;
  const std::vector<std::string>& names() const { return names_; }
  // Whether any name has that byte, or starts with it.
  bool HasByte(uint8_t byte) const { return bytes_[byte]; }
  bool HasFirstByte(uint8_t byte) const { return first_bytes_[byte]; }

 private:
  std::vector<std::string> names_;
  std::unordered_map<std::string, std::vector<size_t>> indices_by_lower_case_name_;
  std::bitset<256> bytes_, first_bytes_;
};

}  // namespace metacomm
