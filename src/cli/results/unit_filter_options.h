#pragma once

#include <fmt/format.h>

#include "cli/command.h"
#include "export/selection.h"
#include "study/reader/stage_view.h"

namespace metacomm {

inline void PrintWarnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) fmt::print(stderr, "metacomm: warning: {}\n", warning);
}

// `field_names` must outlive the parse.
inline void AddFieldOption(CLI::App& command, std::vector<std::string>& field_names) {
  command.add_option("--fields", field_names, "Only these result fields")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
}

// Adds the options that select units. `filter` must outlive the parse.
inline void AddUnitFilterOptions(CLI::App& command, UnitFilter& filter) {
  command.add_option("--units", filter.unit_list, "Only these unit ids, such as 0-99,250")->type_name("LIST");
  command
      .add_option("--where", filter.conditions, "Only units whose field or column passes, such as 'nse>=0.6'")
      ->type_name("CONDITION")
      ->allow_extra_args(false);
  auto* field =
      command.add_option("--by", filter.ranking_field, "The result field for --highest or --lowest")
          ->type_name("FIELD");
  auto* highest =
      command.add_option("--highest", filter.highest_count, "Only the COUNT units with the highest values");
  auto* lowest =
      command.add_option("--lowest", filter.lowest_count, "Only the COUNT units with the lowest values");
  highest->excludes(lowest);
  for (auto* option : {highest, lowest}) {
    option->type_name("COUNT")->needs(field)->check(CLI::Range(int64_t{1}, INT64_MAX).description(""));
  }
}

}  // namespace metacomm
