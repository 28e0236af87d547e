// Lets `metacomm summarize` fold a stored field on a host of each site that has some of it. It needs no
// running job. Only partials cross the links, apart from groups of maximum_by that several stores share.
#pragma once

#include "launcher/stores/store_session.h"
#include "summary/field_summary.h"

namespace metacomm {

// Returns the maps and longest_unit_id. Throws as SummarizeField does, and with the remedy if a member's
// field is lost or out of reach.
FieldSummary FoldStoredField(RunResults& results, const SummaryUnits& units, const std::string& field_name,
                             const SummaryOptions& options);

// The StoreRequestHandler of `metacomm serve-store`.
Bytes AnswerFoldRequest(const BlobDirectory& directory, const SharedBytes& request,
                        const std::function<void(ByteView)>& write);

}  // namespace metacomm
