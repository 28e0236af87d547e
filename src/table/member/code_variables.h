#pragma once

#include "ensemble/context/variable_scan.h"
#include "table/input/table_job.h"

namespace metacomm {

// Scans a table's command, check, templates, and the programs and scripts that it stages or names.
void ScanMemberCode(const MemberDefinition& definition, VariableScan& scan);

}  // namespace metacomm
