#include "bindings/python/call_resources.h"

#include "base/files/file_system.h"
#include "bindings/python/stored_call.h"
#include "ensemble/protocol/resource_values.h"

namespace metacomm::python {

UnitClass ParseCallClass(const Json& texts) {
  UnitClass unit_class;
  for (const auto& [name, text] : texts.items()) {
    try {
      SetResourceValue(unit_class, name, text.get<std::string>());
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalidArgument, name + ": " + error.what());
    }
  }
  return unit_class;
}

UnitClasses ReadRowClasses(const std::string& output_directory, uint64_t begin, uint64_t end) {
  UnitClasses classes;
  for (const Json& entry :
       Json::parse(ReadFileIfExists(GetCallDirectory(output_directory) + "/resources.json").value_or("[]"))) {
    RangeSet units;
    for (const Json& range : entry.at(1)) units.Insert(range.at(0), range.at(1));
    classes[ParseCallClass(entry.at(0))].Insert(units.Intersect({begin, end}));
  }
  return classes;
}

}  // namespace metacomm::python
