// Conversion of status structures to and from JSON.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

// Each listed member is a key of the same name. A missing key keeps the member's default.
#define METACOMM_JSON_FIELDS NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT

// An empty optional is null.
template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  // NOLINTBEGIN(readability-identifier-naming): the library's names.
  static void to_json(json& document, const std::optional<T>& value) {
    document = value ? json(*value) : json();
  }
  static void from_json(const json& document, std::optional<T>& value) {
    value = document.is_null() ? std::nullopt : std::optional(document.get<T>());
  }
  // NOLINTEND(readability-identifier-naming)
};

namespace metacomm {

using Json = nlohmann::json;

// Status files are not synced, so a power loss can damage them. Such a document gives the defaults.
template <typename T>
T ConvertOrDefault(const Json& document) {
  try {
    return document.get<T>();
  } catch (const Json::exception&) {
    return {};
  }
}

}  // namespace metacomm
