#include "ensemble/context/logged_sample.h"

#include <set>

#include "store/stored_field.h"

namespace metacomm {

ValueSample SampleLoggedResult(const TypePtr& type, ByteView packed, const ResultFileDecoder& decode_file,
                               BlobReader* reader) {
  if (!HasStoredFields(*type)) return SampleValues(*type, packed, decode_file);
  std::map<std::string, SharedBytes> values;
  std::set<std::string> omitted_names;
  for (const StoredField& field : ListStoredFields(*type, packed)) {
    if (field.name.starts_with(kKeptFilePrefix)) continue;
    try {
      if (reader != nullptr) values[field.name] = ReadStoredField(field.reference, *reader).bytes;
    } catch (const BlobUnavailable& error) {
      if (error.code() != ErrorCode::kNotFound) throw;
    }
    if (!values.contains(field.name)) omitted_names.insert(field.name);
  }
  const auto is_selected = [&](const std::string& name) { return values.contains(name); };
  ValueSample sample = SampleValues(
      *RestoreType(type, is_selected),
      RestoreResult(
          *type, packed, [&](const StoredField& field) { return values.at(field.name); }, is_selected),
      decode_file);
  if (omitted_names.empty()) return sample;
  // Whether logs and words are compared depends on the result's other fields.
  for (const auto& [path, field] : sample) {
    if (field.is_log || (field.is_text && field.values.empty())) omitted_names.insert(path);
  }
  for (const std::string& name : omitted_names) (sample[name] = {}).is_omitted = true;
  return sample;
}

void RemoveOmittedFields(const ValueSample& reference, ValueSample& sample) {
  for (const auto& [name, field] : reference) {
    if (!field.is_omitted) continue;
    std::erase_if(
        sample, [prefix = name + '.'](const auto& entry) { return (entry.first + '.').starts_with(prefix); });
  }
}

}  // namespace metacomm
