// Typed access to one table of a TOML file. Every error names the file, line and key.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/toml_library.h"

namespace metacomm {

class ConfigTable {
 public:
  // Throws if `table` has a key that is not in `known_keys`. `prefix` precedes keys in messages.
  ConfigTable(const toml::table& table, std::string prefix, const std::vector<std::string_view>& known_keys);

  // For a table whose valid keys depend on one of its values.
  void CheckKeys(const std::vector<std::string_view>& known_keys) const;
  // Throws kInvalidArgument with the line of `key`, or of the table if it lacks the key.
  [[noreturn]] void RejectKey(std::string_view key, const std::string& reason) const;

  const toml::table& table() const { return table_; }
  bool Contains(std::string_view key) const { return table_.contains(key); }
  bool ContainsTable(std::string_view key) const { return table_[key].is_table(); }
  bool ContainsString(std::string_view key) const { return table_[key].is_string(); }

  // These return `fallback` if the key is absent.
  std::string GetString(std::string_view key, const std::string& fallback = "") const;
  std::string GetStringOrInteger(std::string_view key) const;  // Or an empty string.
  std::string GetChoice(std::string_view key,
                        const std::vector<std::string>& choices) const;  // Or the first.
  uint32_t GetInteger(std::string_view key, uint32_t fallback, uint32_t minimum, uint32_t maximum) const;
  double GetNonNegativeNumber(std::string_view key, double fallback) const;
  bool GetBoolean(std::string_view key, bool fallback) const;
  std::vector<std::string> GetStrings(std::string_view key, std::vector<std::string> fallback = {}) const;
  std::vector<int> GetNonNegativeIntegers(std::string_view key) const;             // Or none.
  std::map<std::string, std::string> GetStringsByKey(std::string_view key) const;  // Of a table, or none.
  // Applies `parse` to a string value.
  template <typename Value, typename Parser>
  Value GetParsed(std::string_view key, Value fallback, Parser parse) const {
    if (!Contains(key)) return fallback;
    const std::string text = GetString(key);
    return AttributeErrors(key, [&] { return parse(text); });
  }

  std::optional<ConfigTable> GetTable(std::string_view key, const std::vector<std::string_view>& keys) const;
  std::vector<ConfigTable> GetTables(std::string_view key, const std::vector<std::string_view>& keys) const;

  // Calls `function`, and reports an Error from it as an error in `key`.
  template <typename Function>
  auto AttributeErrors(std::string_view key, Function function) const {
    try {
      return function();
    } catch (const Error& error) {
      RejectKey(key, error.what());
    }
  }

 private:
  [[noreturn]] void RejectType(std::string_view key, const std::string& expected) const;

  const toml::table& table_;
  std::string prefix_;
};

// `path` may be a pipe. Throws kInvalidArgument, which names `option`.
std::string ReadTomlText(const std::string& path, const std::string& option);
// Throws kInvalidArgument with the file and line of a syntax error.
toml::table ParseToml(std::string_view text, const std::string& file_name);

}  // namespace metacomm
