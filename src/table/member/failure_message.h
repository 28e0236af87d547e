#pragma once

#include <string>
#include <vector>

#include "table/member/process/command_runner.h"

namespace metacomm {

// Builds the message of a failed attempt: a first line by which failures are grouped, then excerpts of the
// member's diagnostics.
class FailureMessage {
 public:
  static constexpr const char* kStandardErrorTitle = "standard error";

  void SetSummary(std::string summary, bool quotes_diagnostics = false) {
    summary_ = std::move(summary);
    quotes_diagnostics_ = quotes_diagnostics;
  }
  // Describes how a command ended. After a nonzero exit status, Format adds the most relevant line of the
  // diagnostics, because models use one status for many errors.
  void SetExitSummary(std::string_view prefix, const CommandOutcome& outcome, Duration timeout);

  // In the order of relevance. Blank text and missing files are ignored.
  void AddDiagnostics(std::string title, std::string_view text);
  void AddDiagnosticFile(std::string title, const std::string& path);

  // Printable UTF-8 of at most 16 KiB.
  std::string Format() const;

 private:
  struct Section {
    std::string title;
    std::string text;
  };

  std::string FindRelevantLine() const;

  std::string summary_;
  bool quotes_diagnostics_ = false;
  std::vector<Section> sections_;
};

// The key by which failures are grouped: the first line, with each number after its first ": " replaced by
// "#", so that values and line numbers do not split a group. A number after the word "error" is a code and
// stays.
std::string GetFailureGroupKey(std::string_view message);

}  // namespace metacomm
