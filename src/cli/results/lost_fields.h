// Which members have lost a field with store=site, and which fields merely cannot be read.
#pragma once

#include "export/run_results.h"

namespace metacomm {

struct FieldSurvey {
  RangeSet lost_units;       // Each store that may have the field has answered that it is absent or damaged.
  RangeSet abandoned_units;  // The user has abandoned the field's site.
  RangeSet unavailable_units;
  std::set<std::string> causes;  // Of those, one for each site.
};

// `mode` is kVerify or kFind. The fields of `silent_sites` are unavailable without a query.
FieldSurvey SurveyStoredFields(RunResults& results, const RangeSet& units, FetchRequest::Mode mode,
                               const std::set<SiteIndex>& silent_sites = {});

// Reads each field at its site. Throws kSystem if one is unavailable, unless `includes_unavailable_fields`.
RangeSet ListUnitsWithLostFields(RunResults& results, const RangeSet& units,
                                 bool includes_unavailable_fields = false);

// After a run that has saved every unit: warns of each unavailable store, and returns false if a field is
// lost.
bool CheckStoredFieldsExist(const std::string& output_directory);
// Notes that the fields of the results so far were deleted on purpose, so that this check skips them.
void RecordCleanedFields(const std::string& output_directory);

}  // namespace metacomm
