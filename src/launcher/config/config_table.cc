#include "launcher/config/config_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace metacomm {

ConfigTable::ConfigTable(const toml::table& table, std::string prefix,
                         const std::vector<std::string_view>& known_keys)
    : table_(table), prefix_(std::move(prefix)) {
  CheckKeys(known_keys);
}

void ConfigTable::CheckKeys(const std::vector<std::string_view>& known_keys) const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::count(known_keys, key.str()) == 0) {
      RejectKey(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known_keys, ", ")));
    }
  }
}

void ConfigTable::RejectKey(std::string_view key, const std::string& reason) const {
  const toml::source_region& source = Contains(key) ? table_.get(key)->source() : table_.source();
  throw Error(ErrorCode::kInvalidArgument, fmt::format("{}:{}: {}{}: {}", source.path ? *source.path : "",
                                                       source.begin.line, prefix_, key, reason));
}

void ConfigTable::RejectType(std::string_view key, const std::string& expected) const {
  std::ostringstream found;
  found << table_[key];
  RejectKey(key,
            fmt::format("expected {}, found {}", expected, ContainsTable(key) ? "a table" : found.str()));
}

std::string ConfigTable::GetString(std::string_view key, const std::string& fallback) const {
  if (!Contains(key)) return fallback;
  const auto value = table_[key].value_exact<std::string>();
  if (!value || value->empty() || value->find('\0') != std::string::npos) {
    RejectType(key, "a non-empty string in quotes");
  }
  return *value;
}

std::string ConfigTable::GetStringOrInteger(std::string_view key) const {
  const auto value = table_[key].value_exact<int64_t>();
  return value ? std::to_string(*value) : GetString(key);
}

std::string ConfigTable::GetChoice(std::string_view key, const std::vector<std::string>& choices) const {
  std::string value = GetString(key, choices.front());
  if (std::ranges::count(choices, value) == 0) {
    RejectType(key, fmt::format("one of {}", fmt::join(choices, ", ")));
  }
  return value;
}

uint32_t ConfigTable::GetInteger(std::string_view key, uint32_t fallback, uint32_t minimum,
                                 uint32_t maximum) const {
  if (!Contains(key)) return fallback;
  const auto value = table_[key].value_exact<int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    RejectType(key, fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

double ConfigTable::GetNonNegativeNumber(std::string_view key, double fallback) const {
  if (!Contains(key)) return fallback;
  const double value = table_[key].is_number() ? table_[key].value_or(-1.0) : -1;
  if (!(value >= 0)) RejectType(key, "a number that is not negative, or inf");
  return value;
}

bool ConfigTable::GetBoolean(std::string_view key, bool fallback) const {
  if (Contains(key) && !table_[key].is_boolean()) RejectType(key, "true or false");
  return table_[key].value_or(fallback);
}

std::vector<std::string> ConfigTable::GetStrings(std::string_view key,
                                                 std::vector<std::string> fallback) const {
  if (!Contains(key)) return fallback;
  const toml::array* array = table_[key].as_array();
  if (array == nullptr) RejectType(key, "an array of strings");
  std::vector<std::string> values;
  for (const toml::node& element : *array) {
    if (!element.is_string() || element.as_string()->get().find('\0') != std::string::npos)
      RejectType(key, "an array of strings");
    values.push_back(element.as_string()->get());
  }
  return values;
}

std::vector<int> ConfigTable::GetNonNegativeIntegers(std::string_view key) const {
  if (!Contains(key)) return {};
  const toml::array* array = table_[key].as_array();
  if (array == nullptr) RejectType(key, "an array of integers");
  std::vector<int> values;
  for (const toml::node& element : *array) {
    values.push_back(element.is_integer() ? element.value_or(-1) : -1);
    if (values.back() < 0) RejectKey(key, "expected integers from 0 to 2147483647");
  }
  return values;
}

std::map<std::string, std::string> ConfigTable::GetStringsByKey(std::string_view key) const {
  std::map<std::string, std::string> values;
  if (!Contains(key)) return values;
  if (!ContainsTable(key)) RejectType(key, R"(a table such as { name = "value" })");
  for (const auto& [name, value] : *table_[key].as_table()) {
    if (!value.is_string()) RejectKey(key, fmt::format("expected a string in quotes for {}", name.str()));
    values.emplace(name.str(), value.as_string()->get());
  }
  return values;
}

std::optional<ConfigTable> ConfigTable::GetTable(std::string_view key,
                                                 const std::vector<std::string_view>& keys) const {
  if (!Contains(key)) return std::nullopt;
  if (!ContainsTable(key)) RejectType(key, "a table");
  return ConfigTable(*table_[key].as_table(), fmt::format("{}{}.", prefix_, key), keys);
}

std::vector<ConfigTable> ConfigTable::GetTables(std::string_view key,
                                                const std::vector<std::string_view>& keys) const {
  std::vector<ConfigTable> tables;
  if (!Contains(key)) return tables;
  if (!table_[key].is_array_of_tables()) RejectType(key, fmt::format("[[{}]] tables", key));
  for (const toml::node& element : *table_[key].as_array()) {
    tables.emplace_back(*element.as_table(), fmt::format("{}{}.", prefix_, key), keys);
  }
  return tables;
}

std::string ReadTomlText(const std::string& path, const std::string& option) {
  try {
    std::ifstream file(path);
    if (!file) ThrowSystemError("cannot read " + path);
    return {std::istreambuf_iterator<char>(file), {}};
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, fmt::format("invalid {}: {}", option, error.what()));
  }
}

toml::table ParseToml(std::string_view text, const std::string& file_name) {
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    std::istringstream lines{std::string(text)};
    std::string line;
    for (size_t number = 0; number < error.source().begin.line; ++number) std::getline(lines, line);
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("{}:{}: {}\n  {:.200}", file_name, error.source().begin.line, error.description(), line));
  }
}

}  // namespace metacomm
