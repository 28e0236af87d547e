// Turns the options of `metacomm run --table` into a validated job.
#pragma once

#include "table/input/resource_options.h"
#include "table/input/table_job.h"

namespace metacomm {

struct TableRequest {
  std::string table_path;
  TableFormat format;
  std::vector<std::string> templates;      // "SOURCE[:TARGET]"
  std::vector<std::string> shared_inputs;  // "SOURCE[:TARGET]"; SOURCE may be a directory.
  std::vector<std::string> member_inputs;  // The same, with placeholders.
  bool keeps_input_links = true;           // See TableJob.
  std::optional<TableJob> earlier_job;  // That of the previous start, unless its results are to be discarded.
  // Without the column names and the input files, which BuildTableJob reads.
  MemberDefinition definition;
  ResourceTexts resources;
  // Only in a stage: the placeholders for upstream fields, and the targets of upstream files.
  std::vector<std::string> field_names, other_paths;
};

// Reads the table and the input files, and checks every row against the command and the templates.
// Prints warnings to standard error. Throws kInvalidArgument.
TableJob BuildTableJob(const TableRequest& request);
// Its two steps. The second finds the files that the command and the rows name.
TableJob ReadTableJob(const TableRequest& request);
void DescribeJobFiles(TableJob& job);

}  // namespace metacomm
