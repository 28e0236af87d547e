#include "ensemble/observer/path_redirection.h"

#include <utility>

#include "ensemble/observer/registers.h"

namespace metacomm {

bool PathRedirection::IsSupported() { return Registers::GetNativeArchitecture() != 0; }

bool PathRedirection::Begin(pid_t thread_id, size_t argument_index, const std::string& path) {
  std::optional<Registers> registers = Registers::ReadFromThread(thread_id);
  if (!registers) return false;
  const size_t size = path.size() + 1;
  const uint64_t address = registers->GetUnusedStackEnd() - stack_size_ - size;
  if (!WriteTraceeMemory(thread_id, address, path.c_str(), size)) return false;
  stack_size_ += size;
  original_arguments_.try_emplace(argument_index, registers->GetArgument(argument_index));
  registers->SetArgument(argument_index, address);
  return registers->WriteToThread();
}

void PathRedirection::End(pid_t thread_id) {
  const std::map<size_t, uint64_t> arguments = std::exchange(original_arguments_, {});
  stack_size_ = 0;
  std::optional<Registers> registers =
      arguments.empty() ? std::nullopt : Registers::ReadFromThread(thread_id);
  if (!registers) return;
  for (const auto& [index, argument] : arguments) registers->RestoreArgument(index, argument);
  registers->WriteToThread();
}

}  // namespace metacomm
