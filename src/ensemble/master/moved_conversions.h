// A program gets an error in place of a result that its master's ABI cannot represent, and plans later units
// without that result. So a master at another site keeps the job only while it refuses the same results as
// the origin's master would.
#pragma once

#include <map>
#include <optional>

#include "datatype/abi_converter.h"
#include "ensemble/ensemble.h"
#include "wire/job_description.h"

namespace metacomm {

class MovedConversions {
 public:
  // The arguments must outlive it.
  MovedConversions(const JobDescription& job, const EnsembleDefinition& ensemble);

  // Call it after each handle_result. Throws RunStopped if only one of the two masters refuses `result`.
  void CheckResult(uint64_t unit_id, const TypePtr& type, ByteView result);

 private:
  bool IsRefusedAtOrigin(const TypePtr& type, ByteView result);

  const JobDescription& job_;
  const EnsembleDefinition& ensemble_;
  std::optional<Abi> origin_abi_;                // Unset if this master has the origin's result type.
  std::map<uint64_t, AbiConverter> converters_;  // By the id of the source type.
  uint64_t refusal_count_ = 0;
};

}  // namespace metacomm
