// The pipeline of an export: read blocks of units in order, convert them in parallel, write them in order.
#pragma once

#include <map>
#include <set>

#include "export/run_results.h"

namespace metacomm {

// What an export writes.
struct ExportContents {
  RangeSet units;                        // Each has an outcome, or is skipped or blocked.
  std::vector<size_t> variable_indices;  // Into job_layout().variables().
};

struct UnitOutcome {
  uint64_t unit_id = 0;
  const ResultLayout* layout = nullptr;  // Null for a unit without a result.
  SharedBytes result;                    // Empty if `selected` is set.
  std::string failure_message;           // Its first line.
  std::string site;
  std::string host;
  Rank rank = kMasterRank;  // kMasterRank for a failed unit.
  uint32_t revision = 1;
  ResultCost cost;  // Of a failed unit, only the attempt count.
  UnitStatus status = UnitStatus::kSaved;
  std::shared_ptr<const SelectedParts> selected;  // Set if the result was read in part.

  // Needs a layout.
  void GetParts(VariableParts& parts) const;
};

struct UnitBlock {
  uint64_t first_row = 0;  // The position of outcomes[0] in the export.
  std::vector<UnitOutcome> outcomes;
  std::optional<uint64_t> selected_element_count;  // With PartSelection::elements.
};

// Returns a function that writes the converted block. Called on several threads at once.
using BlockConverter = std::function<std::function<void()>(const UnitBlock& block)>;

// Calls the write functions on the calling thread, in unit order. Memory use is bounded by a few blocks per
// core, where a block is a few megabytes or one result. The outcomes may lack what `selection` omits.
void ProcessUnitBlocks(RunResults& results, const RangeSet& units, const BlockConverter& convert_block,
                       const PartSelection& selection = {});

// Gives each name once. A repeated name gets `prefix` until it is unique.
class NameAllocator {
 public:
  std::string AllocateName(std::string name, const std::string& prefix);

 private:
  std::set<std::string> names_;
  std::map<std::string, uint64_t> collision_counts_;
};

// Returns `bytes` if it is printable text, otherwise "base64:" and its encoding. Reversible.
std::string EncodeAsText(ByteView bytes);

}  // namespace metacomm
