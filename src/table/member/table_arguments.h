// The options of a table run. `metacomm run` takes them as --shared-input, and a stage as shared_input.
#pragma once

#include <array>
#include <variant>

#include "table/member/checkpoint_options.h"
#include "table/member/table_setup.h"

namespace metacomm {

// The values as the user has written them.
struct TableArguments {
  TableRequest request;
  std::string delimiter, decimal_mark, timeout;
  std::array<std::vector<std::string>, 3> outputs;  // By OutputKind.
  std::vector<std::string> output_abis, checkpoint_patterns;
  std::string checkpoint_commit, checkpoint_signal;
};

struct TableOption {
  std::string name;  // Without the leading hyphens.
  // A number is at least 1, and at most INT32_MAX.
  std::variant<std::string*, std::vector<std::string>*, bool*, std::optional<size_t>*> value;
  std::string type_name, description;
  std::vector<std::string> choices;  // If empty, any value is accepted.
  std::string required_name;         // Of an earlier option without which this one is refused.
};

// The values point into `arguments`. The first option is "table".
std::vector<TableOption> ListTableOptions(TableArguments& arguments);

// Both throw kInvalidArgument. The request lacks the command and the sites' programs.
TableRequest MakeTableRequest(const TableArguments& arguments);
CheckpointOptions MakeCheckpointOptions(const TableArguments& arguments);

}  // namespace metacomm
