#include "table/member/code_variables.h"

#include "ensemble/identity/code_pin.h"

namespace metacomm {

void ScanMemberCode(const MemberDefinition& definition, VariableScan& scan) {
  scan.ScanCode(definition.check_command);
  // An interpreter is not the user's code.
  const std::optional<ScriptArgument> script = FindScript(definition.command, ".");
  for (const std::string& word : std::span(definition.command).subspan(script ? 1 : 0)) {
    scan.ScanCode(word);
    if (word.starts_with('/')) scan.ScanFile(word);
  }
  for (const InstalledFile& executable : definition.command_files.installed) {
    if (!script) scan.ScanFile(executable.file.source_path);
  }
  for (const auto* files :
       {&definition.templates, &definition.shared_inputs, &definition.command_files.staged}) {
    for (const InputFile& file : *files) {
      if (file.is_inline()) {
        scan.ScanContents(file.target, AsText(file.contents));
      } else {
        scan.ScanFile(file.source_path);
      }
    }
  }
}

}  // namespace metacomm
