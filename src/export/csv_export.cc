#include "export/csv_export.h"

#include <fmt/format.h>

#include <algorithm>

#include "datatype/scalar.h"
#include "export/selection.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

// A larger array takes one cell, because its header would take gigabytes.
constexpr uint64_t kMaxVariableColumnCount = 1 << 20;

bool IsListOfNumbers(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  for (size_t begin = 0; (begin = text.find_first_not_of(kWhitespace, begin)) != std::string_view::npos;) {
    const size_t end = std::min(text.find_first_of(kWhitespace, begin), text.size());
    if (!ParseNumber<double>(text.substr(begin, end - begin))) return false;
    begin = end;
  }
  return true;
}

// Text with a leading apostrophe gets another one, so that removing one is always the inverse.
bool NeedsApostrophe(std::string_view text) {
  if (text.starts_with('\'')) return true;
  return TrimWhitespace(text).substr(0, 1).find_first_of("=+-@") == 0 && !IsListOfNumbers(text);
}

bool TakesOneCell(const ResultVariable& variable) {
  return variable.is_ragged || (!variable.is_text && variable.GetElementCount() > kMaxVariableColumnCount);
}

uint64_t CountColumns(const ResultVariable& variable) {
  return TakesOneCell(variable) ? 1 : variable.GetElementCount();
}

class CsvFormatter {
 public:
  CsvFormatter(const RunResults& results, std::vector<size_t> variable_indices, const CsvOptions& options)
      : results_(results), variable_indices_(std::move(variable_indices)), options_(options) {
    const auto digest_index = FindExecutableDigestVariable(results);
    if (options.includes_provenance && digest_index) variable_indices_.push_back(*digest_index);
    for (const size_t index : variable_indices_) {
      result_column_count_ += CountColumns(results.job_layout().variables()[index]);
      const auto is_rounded = [&](const auto& entry) {
        return entry.second.variables()[index].precision > 0;
      };
      if (std::ranges::any_of(results.layouts(), is_rounded)) rounded_indices_.push_back(index);
    }
    result_column_count_ += rounded_indices_.size();
  }

  std::string FormatHeader() const {
    NameAllocator names;
    for (const char* name : {"unit_id", "status", "error"}) names.AllocateName(name, "");
    if (options_.includes_provenance) {
      for (const char* name : {"site", "host", "rank", "revision"}) names.AllocateName(name, "");
    }
    std::string header = "unit_id,status";
    if (const MemberTable* members = results_.GetMembers()) {
      for (const std::string& name : members->column_names()) {
        AppendCell(names.AllocateName(name, "parameter."), header);
      }
    }
    for (const size_t index : variable_indices_) {
      const ResultVariable& variable = results_.job_layout().variables()[index];
      for (uint64_t column = 0; column < CountColumns(variable); ++column) {
        const std::string name = TakesOneCell(variable) ? variable.name : variable.GetElementName(column);
        AppendCell(names.AllocateName(name, "result."), header);
      }
    }
    for (const size_t index : rounded_indices_)
      AppendCell(names.AllocateName(results_.job_layout().variables()[index].name + ".precision", "result."),
                 header);
    if (!options_.includes_provenance) return header + ",error\n";
    header += ",site,host,rank,revision,error";
    for (const char* name : {"seconds", "attempt_count", "peak_memory_bytes", "restart_count"})
      AppendCell(names.AllocateName(name, "provenance."), header);
    return header + '\n';
  }

  std::string FormatBlock(const UnitBlock& block) const {
    std::string output;
    std::vector<std::string_view> cells;
    VariableParts parts;
    for (const UnitOutcome& outcome : block.outcomes) {
      output += std::to_string(outcome.unit_id);
      output.append(",").append(kUnitStatusNames.at(static_cast<size_t>(outcome.status)));
      if (const MemberTable* members = results_.GetMembers()) {
        SplitPackedRow(members->GetPackedRow(outcome.unit_id), cells);
        for (const std::string_view cell : cells) AppendCell(cell, output);
      }
      if (outcome.layout) {
        outcome.GetParts(parts);
        for (const size_t index : variable_indices_) {
          AppendVariable(outcome.layout->variables()[index], parts[index], output);
        }
        for (const size_t index : rounded_indices_)
          output += fmt::format(",{}", outcome.layout->variables()[index].precision);
      } else {
        output.append(result_column_count_, ',');
      }
      if (options_.includes_provenance) {
        AppendCell(outcome.site, output);
        AppendCell(outcome.host, output);
        AppendCell(outcome.layout ? std::to_string(outcome.rank) : "", output);
        AppendCell(std::to_string(outcome.revision), output);
      }
      AppendCell(outcome.failure_message, output);
      if (options_.includes_provenance) output += FormatCost(outcome);
      output += '\n';
    }
    return output;
  }

 private:
  // What is unknown is empty.
  static std::string FormatCost(const UnitOutcome& outcome) {
    const ResultCost& cost = outcome.cost;
    if (cost.attempt_count == 0) return ",,,,";
    if (!outcome.layout) return fmt::format(",,{},,", cost.attempt_count);
    return fmt::format(",{},{},{},{}", ToSeconds(cost.duration), cost.attempt_count,
                       cost.peak_memory_size > 0 ? std::to_string(cost.peak_memory_size) : "",
                       cost.restart_count);
  }

  void AppendCell(std::string_view text, std::string& output) const {
    output += ',';
    AppendCsvText(text, options_, output);
  }

  void AppendVariable(const ResultVariable& variable, const std::vector<ByteView>& parts,
                      std::string& output) const {
    if (variable.is_text) {
      for (const ByteView part : parts) AppendCell(EncodeAsText(part), output);
      output.append(variable.GetElementCount() - parts.size(), ',');
      return;
    }
    if (variable.is_ragged && variable.c_type == CType::kByte) {
      Bytes bytes;
      for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
      AppendCell(EncodeAsText(bytes), output);
      return;
    }
    const bool takes_one_cell = TakesOneCell(variable);
    const size_t begin = output.size();
    for (const ByteView part : parts) {
      for (size_t offset = 0; offset < part.size(); offset += variable.format.size) {
        output += takes_one_cell && output.size() > begin ? ' ' : ',';
        AppendScalarText(variable.format, &part[offset], output);
      }
    }
    if (takes_one_cell && output.size() == begin) output += ',';
  }

  const RunResults& results_;
  std::vector<size_t> variable_indices_, rounded_indices_;
  CsvOptions options_;
  uint64_t result_column_count_ = 0;
};

void WriteText(std::ostream& output, const std::string& text) {
  if (!output.write(text.data(), static_cast<std::streamsize>(text.size())).flush()) {
    ThrowSystemError("write the CSV output");
  }
}

}  // namespace

void AppendCsvText(std::string_view text, const CsvOptions& options, std::string& output) {
  // Semicolons and tabs are quoted too, because some spreadsheets split at them.
  const bool is_quoted = text.find_first_of(",;\t\"\r\n") != std::string_view::npos ||
                         TrimWhitespace(text).size() != text.size();
  if (is_quoted) output += '"';
  if (!options.keeps_raw_text && NeedsApostrophe(text)) output += '\'';
  for (size_t quote = 0; (quote = text.find('"')) != std::string_view::npos; text.remove_prefix(quote + 1)) {
    output.append(text.substr(0, quote + 1)).push_back('"');
  }
  output += text;
  if (is_quoted) output += '"';
}

void ExportCsv(RunResults& results, const ExportContents& contents, const CsvOptions& options,
               std::ostream& output) {
  const CsvFormatter formatter(results, contents.variable_indices, options);
  WriteText(output, formatter.FormatHeader());
  ProcessUnitBlocks(results, contents.units,
                    [&](const UnitBlock& block) {
                      return [&output, text = formatter.FormatBlock(block)] { WriteText(output, text); };
                    },
                    {results.job_layout(), contents.variable_indices});
}

}  // namespace metacomm
