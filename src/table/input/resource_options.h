// The options --cores, --memory, --gpus, --nodes and --priority of a table run or a stage.
#pragma once

#include "ensemble/protocol/unit_class.h"
#include "table/input/parser/table_parser.h"
#include "table/input/text_template.h"

namespace metacomm {

// By the names of kResourceNames. A text may have placeholders; an empty one is not given.
using ResourceTexts = std::map<std::string, std::string>;

class ResourceOptions {
 public:
  // `column_names` may end with those of a stage's references. Throws kInvalidArgument for an invalid
  // constant or placeholder.
  ResourceOptions(const ResourceTexts& texts, const std::vector<std::string>& column_names);

  // `cells` has one for each column name. Throws kInvalidArgument, which names the option and its value.
  UnitClass ResolveClass(uint64_t unit_id, std::span<const std::string_view> cells) const;
  // For rows whose options name no reference.
  UnitClasses ListClasses(const MemberTable& table, uint64_t begin, uint64_t end) const;
  // Throws kInvalidArgument with the row and column of the first invalid cell. It skips the options that name
  // a reference.
  void CheckRows(const ParsedTable& table) const;

 private:
  struct Option {
    std::string name;
    TextTemplate text;
    std::vector<size_t> column_indices;
  };

  UnitClass constant_class_;
  std::vector<Option> options_;  // Those with placeholders.
};

// Returns what sets the members' numbers of threads, or an empty string.
std::string DescribeThreadSetting(const ResourceTexts& texts);

}  // namespace metacomm
