#include "upgrade/missing_records.h"

#include <algorithm>

#include "datatype/type.h"
#include "result_log/reader/result_reader.h"

namespace metacomm::upgrade {
namespace {

// Releases up to 0.3.0 have shifted the epoch, which has 41 bits, by 16 bits instead of 20.
constexpr uint64_t kMinGenerationId = uint64_t{1} << 59;

}  // namespace

bool InferRecomputedRevision(const LogState& state) {
  const GenerationHistory& history = state.generations;
  const uint32_t revision = history.GetRevision();
  // With --recompute from the first start, release 0.3.0 had nothing to discard.
  if (revision == 1) {
    const auto master = state.fingerprints.find("");
    return state.did_previous_launch_recompute && master != state.fingerprints.end() &&
           master->second.revision == revision && master->second.acceptance_id != 0;
  }
  // Otherwise it has discarded the earlier outcomes in a generation of their own.
  return history.SelectUnitsOfRevision(state.saved_units, revision) == state.saved_units &&
         std::ranges::any_of(history.generations(), [&](const Generation& generation) {
           const GenerationRecord& record = generation.record;
           return record.revision == revision && record.id < kMinGenerationId && record.request_id == 0 &&
                  !record.discarded_units.empty();
         });
}

std::optional<uint64_t> FindUnrecordedResultType(const LogState& state, const std::string& log_directory,
                                                 uint64_t undetermined_type_id) {
  if (state.saved_units.empty() || ParseType(state.job->result_type)->id() != undetermined_type_id)
    return std::nullopt;
  return ResultReader(GetPosixFileSystem(), log_directory).ReadResult(state.saved_units.front()).type_id;
}

}  // namespace metacomm::upgrade
