#include "ensemble/context/variable_scan.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/system/process_status.h"
#include "base/text.h"
#include "ensemble/identity/code_pin.h"

namespace metacomm {
namespace {

// Machine code has shorter words by chance.
constexpr size_t kMinUndelimitedSize = 5;
// The master's progress thread waits for the scan. Debugging information follows the constants.
constexpr size_t kMaxScannedSize = 64 << 20;

bool IsPackagePath(const std::filesystem::path& path) {
  return IsSystemPath(path) || path.native().find("-packages/") != std::string::npos ||
         path.filename().native().starts_with("libmetacomm");
}

}  // namespace

void VariableScan::ScanWords(std::string_view code, bool is_binary, bool has_lowercase_letters) {
  const auto is_in_word = [&](char byte) {
    return (byte >= 'A' && byte <= 'Z') || (byte >= '0' && byte <= '9') || byte == '_' ||
           (has_lowercase_letters && byte >= 'a' && byte <= 'z');
  };
  for (size_t begin = 0, end = 0; begin < code.size(); begin = ++end) {
    while (end < code.size() && is_in_word(code[end])) ++end;
    const size_t size = end - begin;
    if (size == 0) continue;
    // A C string, or a pickled one after its size.
    const bool is_delimited = begin > 0 && end < code.size() &&
                              ((code[begin - 1] == '\0' && code[end] == '\0') ||
                               (code[begin - 1] == static_cast<char>(size) && code[end] == '\x94'));
    if (is_binary && size < kMinUndelimitedSize && !is_delimited) continue;
    if (const auto name = unfound_names_.find(code.substr(begin, size)); name != unfound_names_.end())
      found_names_.insert(unfound_names_.extract(name).value());
  }
}

void VariableScan::ScanCode(std::string_view code) {
  const bool is_binary = code.find('\0') != std::string_view::npos;
  ScanWords(code, is_binary, true);
  // Fortran's constants follow each other without a terminator.
  if (is_binary) ScanWords(code, true, false);
}

void VariableScan::ScanFile(const std::filesystem::path& path) {
  if (IsPackagePath(path) || !IsRegularFile(path) || !(IsElfFile(path) || IsScript(path))) return;
  std::error_code error;
  std::string code(std::min<uint64_t>(std::filesystem::file_size(path, error), kMaxScannedSize), '\0');
  std::ifstream(path).read(code.data(), static_cast<std::streamsize>(code.size()));
  ScanCode(code);
}

void VariableScan::ScanUsedFile(const std::filesystem::path& path) {
  if (!path.native().ends_with(".py")) return ScanFile(path);
  const auto has_part = [&](const char* part) { return path.native().find(part) != std::string::npos; };
  // Python's own library, and this one.
  if (has_part("-packages/") ? has_part("-packages/metacomm/") : has_part("/lib/python")) return;
  std::ostringstream stream;
  stream << std::ifstream(path).rdbuf();
  const std::string code = stream.str();
  std::erase_if(unfound_names_, [&](const std::string& name) {
    if (code.find('"' + name + '"') == std::string::npos &&
        code.find('\'' + name + '\'') == std::string::npos)
      return false;
    found_names_.insert(name);
    return true;
  });
}

void VariableScan::ScanContents(const std::filesystem::path& path, std::string_view contents) {
  if (!IsPackagePath(path) &&
      (HasScriptExtension(path) || contents.starts_with("#!") || contents.starts_with("\177ELF")))
    ScanCode(contents);
}

void VariableScan::ScanProcess() {
  ScanFile(ReadProcessLink(getpid(), "exe"));
  ScanFile(GetEnvironmentVariable(kLaunchScriptVariable));
  const std::string directory = ReadProcessLink(getpid(), "cwd") / "";
  for (const std::filesystem::path path : ListOpenOrMappedFiles(getpid())) {
    if (path.native().starts_with(directory) && path.extension() == ".so") ScanFile(path);
  }
}

std::set<std::string> NamedVariables::SelectNames(std::set<std::string> names) {
  std::set<std::string> new_names = names;
  std::erase_if(new_names, [&](const std::string& name) { return is_named_.contains(name); });
  VariableScan scan(new_names);
  if (!new_names.empty() && scan_code_) scan_code_(scan);
  for (const std::string& name : new_names) is_named_[name] = scan.found_names().contains(name);
  std::erase_if(names, [&](const std::string& name) { return !is_named_.at(name); });
  return names;
}

void NamedVariables::AddCode(const CodeScanner& scan_new_code, CodeScanner scan_all_code) {
  scan_code_ = std::move(scan_all_code);
  std::set<std::string> names;
  for (const auto& [name, is_named] : is_named_) names.insert(name);
  for (const std::string& name : NamedVariables(scan_new_code).SelectNames(std::move(names)))
    is_named_[name] = true;
}

}  // namespace metacomm
