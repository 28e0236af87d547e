// The contexts in which units have run, and whether they agree (docs/internals/contexts.md).
#pragma once

#include <cmath>

#include "base/range_set.h"
#include "base/serialization.h"

namespace metacomm {

enum class ContextVerdict : uint8_t {
  kPending,
  kReference,
  kAgreed,     // It is identical to the reference, or has reproduced a result.
  kUnchecked,  // Only up to release 0.5.0. It becomes pending when a worker of it is admitted.
  kFailed,
};

// The workers of one site that have one environment, in the current revision.
struct ContextRecord {
  uint32_t id = 0;
  std::string site;                     // Its name.
  std::string host, working_directory;  // Of the first worker.
  std::map<std::string, std::string> environment;
  uint32_t master_environment_id = 0;  // Of the latest master that has admitted it.
  uint64_t epoch = 0;                  // In which it became pending, or has failed.
  ContextVerdict verdict = ContextVerdict::kPending;
  bool is_resume = false;          // It follows the reference, as the configured workers of the same site.
  bool has_changed_files = false;  // Its units may find other files than before its verdict.
  bool has_replaced_file = false;  // They do, so it fails unless it reproduces a result.
  bool is_being_checked = false;   // While it is pending, it has no results and the master holds its batches.
  uint64_t min_generation = 0;     // If not 0, its results of earlier generations are stale.
  // While it is pending: a check has repeated the unit whose id is in `difference`, and may have replaced its
  // files. If that unit is saved, it counts among the context's results.
  // Release 0.3.0 has set this only for failed contexts.
  bool has_repeated_unit = false;
  double difference = 0;  // As in Reproduction::Outcome. See also IsUnchecked.
  Duration unit_time{};   // Of the reference.
  std::string message;    // Why it has failed, or what the user should know about its results.
  METACOMM_FIELDS(id, site, host, working_directory, environment, master_environment_id, epoch, verdict,
                  is_resume, has_changed_files, has_replaced_file, is_being_checked, min_generation,
                  has_repeated_unit, difference, unit_time, message)

  bool IsTrusted() const {
    return verdict == ContextVerdict::kReference || verdict == ContextVerdict::kAgreed;
  }
  // Whether the latest round has ended without the check that its saved results need.
  bool IsUnchecked() const { return verdict == ContextVerdict::kPending && std::isinf(difference); }
  std::optional<uint64_t> GetRepeatedUnit() const {
    if (verdict != ContextVerdict::kPending || !has_repeated_unit || !(difference < 0x1p53))
      return std::nullopt;
    return static_cast<uint64_t>(difference);
  }
  bool SharesFiles(const ContextRecord& other) const {
    return host == other.host && working_directory == other.working_directory;
  }
  // Whether its results may be saved only after its verdict.
  bool AwaitsVerdict() const {
    return verdict == ContextVerdict::kPending && (is_being_checked || has_replaced_file);
  }
};

class ContextHistory {
 public:
  // Enough that one of them is likely to have a nonzero result.
  static constexpr uint64_t kReferenceUnitCount = 64;

  struct Context {
    ContextRecord record;
    RangeSet units;  // Its saved results, while it is pending or has failed.
    METACOMM_FIELDS(record, units)
  };

  // Replaces the record with the same id.
  void ApplyRecord(const ContextRecord& record);
  // `round_begin` is the first unit of the job's latest round.
  void AddResults(uint32_t context_id, const RangeSet& units, uint64_t round_begin);
  // A new revision keeps only the failed contexts that still have results.
  void ApplyGeneration(const RangeSet& discarded_units, bool is_new_revision);

  // Passes Context::units of each context to `visit`, which may renumber them.
  void VisitResults(const auto& visit) {
    for (auto& [id, context] : contexts_) visit(context.units);
  }

  const Context* FindContext(uint32_t id) const;
  // Whether the context computed a batch of `generation` before it failed.
  bool IsStale(uint32_t context_id, uint64_t generation) const;
  const std::map<uint32_t, Context>& contexts() const { return contexts_; }
  // The first results of trusted contexts, and so short ones, in the latest round that has any.
  const RangeSet& reference_units() const { return reference_units_; }

 private:
  void AddReferenceUnits(RangeSet units);

  std::map<uint32_t, Context> contexts_;
  RangeSet reference_units_;

 public:
  METACOMM_FIELDS(contexts_, reference_units_)
};

}  // namespace metacomm
