#include "summary/summary_keys.h"

#include <fmt/format.h>

#include <cmath>
#include <functional>

namespace metacomm {
namespace {

// One key of a [[summary]].
struct SummaryKey {
  std::string_view name;
  const toml::node& node;

  [[noreturn]] void RefuseValue(std::string_view expected) const {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} in line {}: expected {}", name, node.source().begin.line, expected));
  }

  template <typename Value>
  Value ConvertElement(const toml::node& element, std::string_view expected) const {
    const std::optional<Value> value = element.value<Value>();
    if (!value || element.is_boolean()) RefuseValue(expected);
    return *value;
  }

  template <typename Value>
  std::vector<Value> ReadList(std::string_view expected) const {
    if (!node.is_array()) RefuseValue(expected);
    std::vector<Value> values;
    for (const toml::node& element : *node.as_array())
      values.push_back(ConvertElement<Value>(element, expected));
    return values;
  }

  std::vector<double> ReadNumbers() const { return ReadList<double>("a list of numbers, such as [5, 50]"); }

  std::string ReadColumnName() const {
    auto column_name = ConvertElement<std::string>(node, "the name of a column");
    if (column_name.empty()) RefuseValue("the name of a column");
    return column_name;
  }

  MissingAs ReadMissingAs() const {
    constexpr std::string_view kExpected = "a finite number, such as 0 for a dry cell, or \"omit\"";
    if (node.value<std::string_view>() == "omit") return {MissingAs::Kind::kOmit};
    const auto replacement = ConvertElement<double>(node, kExpected);
    if (!std::isfinite(replacement)) RefuseValue(kExpected);
    return {MissingAs::Kind::kReplace, replacement};
  }
};

}  // namespace

SummaryDefinition ParseSummaryKeys(const toml::table& keys) {
  SummaryDefinition definition;
  for (const auto& [name, node] : keys) {
    const SummaryKey key{name.str(), node};
    if (key.name == "statistics") {
      definition.statistics = ParseStatistics(key.ReadList<std::string>("a list such as [\"mean\"]"));
    } else if (key.name == "exceedance") {
      definition.thresholds = key.ReadNumbers();
    } else if (key.name == "largest") {
      definition.ranks = key.ReadList<uint64_t>("a list of ranks from 1, such as [2, 10]");
    } else if (key.name == "quantiles") {
      definition.probabilities = ConvertPercentiles(key.ReadNumbers());
    } else if (key.name == "return_periods") {
      definition.return_periods = key.ReadNumbers();
    } else if (key.name == "resolution") {
      definition.resolution = key.ConvertElement<double>(node, "a positive number");
      if (!(definition.resolution > 0)) key.RefuseValue("a positive number");
    } else if (key.name == "missing_as") {
      definition.missing_as = key.ReadMissingAs();
    } else if (key.name == "weight") {
      definition.weight_column = key.ReadColumnName();
    } else if (key.name == "maximum_by") {
      definition.group_column = key.ReadColumnName();
    } else if (key.name != "name" && key.name != "field" && key.name != "where") {
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("unknown key '{}' in line {}; expected name, field, where, statistics, "
                              "exceedance, largest, maximum_by, weight, return_periods, quantiles, "
                              "resolution or missing_as",
                              key.name, node.source().begin.line));
    }
  }
  return definition;
}

}  // namespace metacomm
