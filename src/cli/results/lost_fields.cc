#include "cli/results/lost_fields.h"

#include <fmt/format.h>

#include "launcher/config/job_files.h"
#include "wire/directory_layout.h"

namespace metacomm {

RangeSet ListUnitsWithLostFields(RunResults& results, const RangeSet& units) {
  std::map<BlobReference, uint64_t> unit_ids;
  std::vector<BlobReference> references;
  RangeSet lost_units;
  // A study deletes the fields of the units that it has replaced.
  const RangeSet current_units = units.Subtract(results.state().withdrawn_units);
  results.VisitStoredFields(current_units, [&](uint64_t unit_id, const StoredField& field) {
    if (field.policy != StorePolicy::kSite) return;
    // No worker reads it, even if this host still can.
    if (results.state().steering.IsSiteAbandoned(field.reference.site)) return lost_units.Insert(unit_id);
    unit_ids[references.emplace_back(field.reference)] = unit_id;
  });
  if (references.empty()) return lost_units;
  const JobDescription job = ReadJobDescription(Path(results.output_directory()) / kJobDirectory);
  const RunBlobReader blobs(results.output_directory(), GetExecutablePath());
  for (const FetchFailure& failure : blobs.VerifyBlobs(std::move(references))) {
    const SiteIndex site = failure.reference.site;
    if (!failure.is_lost && !job.sites.at(site).IsRetired()) {
      throw Error(ErrorCode::kSystem,
                  fmt::format("{}. If it will not return, first use `metacomm drain --site {} --abandon`",
                              failure.message, job.sites[site].name));
    }
    lost_units.Insert(unit_ids.at(failure.reference));
  }
  return lost_units;
}

}  // namespace metacomm
