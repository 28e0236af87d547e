#pragma once

#include "export/run_results.h"
#include "table/input/text_template.h"

namespace metacomm {

// The files that the results of a table run hold. The const methods are thread-safe.
class SavedFiles {
 public:
  // `path` is relative to the member's scratch directory.
  using Visitor = std::function<void(const std::string& path, ByteView contents)>;

  // No `field_names` select all files. Throws kInvalidArgument for a name that has none.
  SavedFiles(const TableJob& job, const std::vector<std::string>& field_names);

  bool empty() const { return path_templates_.empty(); }
  void VisitFiles(uint64_t unit_id, const TypePtr& type, ByteView result, const Visitor& visit) const;

 private:
  const MemberTable& members_;
  std::map<std::string, TextTemplate> path_templates_;  // By result field.
};

}  // namespace metacomm
