#include "bindings/python/call_comparison.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bindings/python/schema.h"
#include "store/stored_field.h"

namespace metacomm::python {
namespace {

// The schemas of format version 1 do not tell NumPy's scalars from Python's.
bool HaveSameOptions(const StoredCall& stored, const StoredCall& call) {
  if (stored.format_version > 1) return stored.definition.options == call.definition.options;
  const auto remove_schemas = [](const StoredCall& source) {
    auto options = nlohmann::json::parse(source.definition.options);
    options.erase("input_schema");
    options.erase("shared_schema");
    return options;
  };
  return remove_schemas(stored) == remove_schemas(call);
}

}  // namespace

std::string CompareInputs(const StoredCall& stored, const StoredCall& call) {
  if (stored.is_table != call.is_table)
    return stored.is_table ? "was a call of metacomm.map" : "was a call of a Pool";
  if (stored.row_count > call.row_count || (stored.row_count < call.row_count && !call.is_table))
    return fmt::format("had {} inputs, and now has {}", stored.row_count, call.row_count);
  const CallRows stored_rows(stored), rows(call);
  if (!HaveSameSignature(*stored_rows.type(), *rows.type())) {
    return fmt::format("had inputs of the type {}, and now has {}", DescribeType(*stored_rows.type()),
                       DescribeType(*rows.type()));
  }
  AbiConverter converter(stored_rows.type(), GetNativeAbi());
  Bytes stored_row, row;
  for (uint64_t index = 0; index < stored.row_count; ++index, stored_row.clear(), row.clear()) {
    stored_rows.AppendRow(index, stored_row);
    rows.AppendRow(index, row);
    if (!std::ranges::equal(converter.Convert(stored_row), row)) return DescribeOtherInput(index);
  }
  return "";
}

std::set<std::string> ListChangedCode(const std::map<std::string, std::string>& stored_digests,
                                      const std::map<std::string, std::string>& digests) {
  std::vector<std::pair<std::string, std::string>> changed_digests;
  std::ranges::set_symmetric_difference(stored_digests, digests, std::back_inserter(changed_digests));
  std::set<std::string> changes;
  for (const auto& [description, digest] : changed_digests) changes.insert(description);
  return changes;
}

bool HaveSameSharedInputs(const StoredCall& stored, const StoredCall& call) {
  return std::ranges::equal(stored.shared_inputs.view(), call.shared_inputs.view()) &&
         (stored.format_version > 1
              ? std::ranges::equal(stored.shared_type.view(), call.shared_type.view())
              : HaveSameSignature(*ParseType(stored.shared_type), *ParseType(call.shared_type)));
}

std::set<std::string> ListChanges(const StoredCall& stored, const StoredCall& call) {
  std::set<std::string> changes = ListChangedCode(stored.code_digests, call.code_digests);
  if (!HaveSameOptions(stored, call)) changes.insert(kOptionsChange);
  return changes;
}

// See HaveSameStructure.
std::string CompareResultOptions(const std::string& subject, const StoredCall& stored,
                                 const StoredCall& call) {
  using nlohmann::json;
  const json stored_options = json::parse(stored.definition.options),
             options = json::parse(call.definition.options);
  const auto format_refusal = [&](const char* key) {
    return fmt::format(
        "{0} has saved results with {1}={2}, which new ones with {1}={3} cannot join. Restore it, use "
        "another "
        "output directory, or add recompute=True to compute all results again",
        subject, key, stored_options.value(key, json::object()).dump(),
        options.value(key, json::object()).dump());
  };
  if (stored_options.value("precision", json::object()) != options.value("precision", json::object()))
    return format_refusal("precision");
  const json stored_units = stored_options.value("units", json::object()),
             units = options.value("units", json::object());
  for (const auto& [name, value] : stored_units.items()) {
    if (units.value(name, value) != value) return format_refusal("units");
  }
  return "";
}

std::string CompareStores(const std::string& subject, const Type& type, const StoredCall& call) {
  using nlohmann::json;
  json saved_store = json::object();
  for (size_t index = 0; HasStoredFields(type) && index < type.fields().size(); ++index) {
    if (const StorePolicy policy = GetStorePolicy(type.fields()[index]); policy != StorePolicy::kMaster)
      saved_store[type.fields()[index].name] = GetStorePolicyName(policy);
  }
  const json store = json::parse(call.definition.options).value("store", json::object());
  if (store == saved_store) return "";
  return fmt::format(
      "{} has saved results with store={}, which new ones with store={} cannot join. Restore it, use another "
      "output directory, or add recompute=True to compute all results again",
      subject, saved_store.dump(), store.dump());
}

std::string DescribeCall(const std::string& output_directory, uint64_t first_unit_id) {
  if (first_unit_id == 0) return "the call in " + output_directory;
  return fmt::format("the call that begins at unit {} of {}", first_unit_id, output_directory);
}

std::string DescribeOtherInput(uint64_t row_index) {
  return fmt::format("had another input at index {} (is a random generator not seeded?)", row_index);
}

std::string FormatInputRefusal(const std::string& subject, const std::string& difference) {
  return fmt::format("{} {}; repeat its inputs, or use another output directory", subject, difference);
}

std::string FormatChangeRefusal(const std::string& subject, const std::set<std::string>& changes) {
  return fmt::format(
      "{} differs in: {}. Use another output directory, or go on as a new revision: accept_changes=True "
      "keeps the saved results and computes the others, and recompute=True computes them all again",
      subject, fmt::join(changes, ", "));
}

std::string DescribeRefusal(const std::string& output_directory, uint64_t first_unit_id,
                            const StoredCall& stored, const StoredCall& call) {
  const std::string subject = DescribeCall(output_directory, first_unit_id);
  if (const std::string difference = CompareInputs(stored, call); !difference.empty())
    return FormatInputRefusal(subject, difference);
  const std::set<std::string> changes = ListChanges(stored, call);
  return changes.empty() ? "" : FormatChangeRefusal(subject, changes);
}

}  // namespace metacomm::python
