// Finds the environment variables that the user's own code names. Within a site, that only chooses between a
// refusal and the recorded value (docs/internals/environment.md).
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>

namespace metacomm {

class VariableScan {
 public:
  explicit VariableScan(const std::set<std::string>& names) : unfound_names_(names.begin(), names.end()) {}

  // A text, or a binary file with string constants.
  void ScanCode(std::string_view code);
  // Ignores a file that cannot be read, that is no program or script, or that an installed package owns.
  void ScanFile(const std::filesystem::path& path);
  // For a file that units have run. A Python module, also an installed one, is searched for quoted names.
  void ScanUsedFile(const std::filesystem::path& path);
  // For a file that only members have, at the relative `path`.
  void ScanContents(const std::filesystem::path& path, std::string_view contents);
  // Its executable, its launch script, and the libraries below its working directory.
  void ScanProcess();
  // For a variable that does not reach units from their worker's environment.
  void IgnoreName(const std::string& name) { unfound_names_.erase(name); }

  const std::set<std::string>& found_names() const { return found_names_; }

 private:
  void ScanWords(std::string_view code, bool is_binary, bool has_lowercase_letters);

  std::set<std::string, std::less<>> unfound_names_;
  std::set<std::string> found_names_;
};

// Passes the user's own code to the scan.
using CodeScanner = std::function<void(VariableScan&)>;

// Remembers which variables some code names, so that the code is scanned once for each.
class NamedVariables {
 public:
  explicit NamedVariables(CodeScanner scan_code = {}) : scan_code_(std::move(scan_code)) {}

  std::set<std::string> SelectNames(std::set<std::string> names);
  // `scan_all_code` replaces the scanner, and includes the new code.
  void AddCode(const CodeScanner& scan_new_code, CodeScanner scan_all_code);

 private:
  CodeScanner scan_code_;
  std::map<std::string, bool> is_named_;
};

}  // namespace metacomm
