#include "ensemble/master/moved_conversions.h"

#include <fmt/format.h>

#include <utility>

#include "ensemble/master/run_stopped.h"

namespace metacomm {

MovedConversions::MovedConversions(const JobDescription& job, const EnsembleDefinition& ensemble)
    : job_(job), ensemble_(ensemble) {
  if (job.master_site == job.origin_site || !ensemble.get_conversion_refusal_count) return;
  const Abi abi = ParseAbi(job.sites.at(job.origin_site).abi);
  if (ConvertType(*ensemble.result_type, abi)->id() != ensemble.result_type->id()) origin_abi_ = abi;
}

bool MovedConversions::IsRefusedAtOrigin(const TypePtr& type, ByteView result) {
  try {
    converters_.try_emplace(type->id(), type, origin_abi_.value()).first->second.Convert(result);
    return false;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kConversion) throw;
    return true;
  }
}

void MovedConversions::CheckResult(uint64_t unit_id, const TypePtr& type, ByteView result) {
  if (!origin_abi_) return;
  const uint64_t refusal_count = ensemble_.get_conversion_refusal_count();
  const bool is_refused = std::exchange(refusal_count_, refusal_count) != refusal_count;
  if (is_refused == IsRefusedAtOrigin(type, result)) return;
  RefuseRun(
      fmt::format("the result of unit {} fits the ABI of site {} but not that of site {}, so the master "
                  "cannot move between them; repeat the command at site {}",
                  unit_id, job_.sites.at(is_refused ? job_.origin_site : job_.master_site).name,
                  job_.sites.at(is_refused ? job_.master_site : job_.origin_site).name,
                  job_.sites.at(job_.origin_site).name));
}

}  // namespace metacomm
