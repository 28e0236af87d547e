#pragma once

#include <ostream>

#include "export/unit_blocks.h"

namespace metacomm {

struct CsvOptions {
  bool includes_provenance = false;
  // If false, text that a spreadsheet would evaluate as a formula gets a leading apostrophe.
  bool keeps_raw_text = false;
};

// Writes a header and one row per unit (docs/results.md). Throws kSystem if `output` fails.
void ExportCsv(RunResults& results, const ExportContents& contents, const CsvOptions& options,
               std::ostream& output);

// Appends `text` as one cell, with RFC 4180 quoting where it is needed.
void AppendCsvText(std::string_view text, const CsvOptions& options, std::string& output);

}  // namespace metacomm
