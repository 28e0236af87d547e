#include "ensemble/observer/registers.h"

#include <elf.h>
#include <linux/audit.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <bit>
#include <cerrno>

namespace metacomm {
namespace {

// The kernel's ERESTARTNOHAND: it makes the call again, unless a signal handler runs.
[[maybe_unused]] constexpr int64_t kRestartResult = -514;

// Indexes into the register set NT_PRSTATUS.
struct RegisterLayout {
  uint32_t architecture = 0;
  size_t word_count = 0;
  size_t number = 0, result = 0, stack_pointer = 0, instruction_pointer = 0;
  std::array<size_t, 6> arguments{};
  uint64_t red_zone_size = 0;  // Below the stack pointer; functions may keep values there.
};

// The flags of AUDIT_ARCH values. The headers of a portable build lack some of those.
constexpr uint32_t kAbiFlags = (sizeof(long) == 8 ? __AUDIT_ARCH_64BIT : 0) |
                               (std::endian::native == std::endian::little ? __AUDIT_ARCH_LE : 0);

#if defined(__x86_64__)
constexpr RegisterLayout kLayout{EM_X86_64 | kAbiFlags, 27, 15, 10, 19, 16, {14, 13, 12, 7, 9, 8}, 128};
constexpr size_t kCodeSegmentIndex = 17;
constexpr unsigned long kNativeCodeSegment = 0x33;
#elif defined(__powerpc__)
// The kernel keeps argument 0 in orig_gpr3.
constexpr RegisterLayout kLayout{
    (sizeof(long) == 8 ? EM_PPC64 : EM_PPC) | kAbiFlags, 48, 0, 3, 1, 32, {34, 4, 5, 6, 7, 8}, 512};
constexpr size_t kMachineStateIndex = 33, kConditionIndex = 38, kTrapIndex = 40;
constexpr unsigned long kErrorFlag = 0x10000000, kTrapMask = 0xfff0, kCallTrap = 0xc00,
                        kVectoredCallTrap = 0x3000;
#elif defined(__aarch64__)
constexpr RegisterLayout kLayout{EM_AARCH64 | kAbiFlags, 34, 8, 0, 31, 32, {0, 1, 2, 3, 4, 5}, 0};
constexpr size_t kDirectionIndex = 7;  // During a stop at a call, it is 1 at the exit.
constexpr unsigned long kInstructionSize = 4;
#else
constexpr RegisterLayout kLayout;
#endif

}  // namespace

std::optional<Registers> Registers::ReadFromThread(pid_t thread_id) {
  Registers registers;
  iovec buffer{registers.words_.data(), sizeof registers.words_};
  if (kLayout.architecture == 0 || ptrace(PTRACE_GETREGSET, thread_id, intptr_t{NT_PRSTATUS}, &buffer) != 0)
    return std::nullopt;
  registers.thread_id_ = thread_id;
  registers.size_ = buffer.iov_len;
  return registers;
}

bool Registers::WriteToThread() const {
  iovec buffer{const_cast<unsigned long*>(words_.data()), size_};
  return ptrace(PTRACE_SETREGSET, thread_id_, intptr_t{NT_PRSTATUS}, &buffer) == 0;
}

uint32_t Registers::GetNativeArchitecture() { return kLayout.architecture; }
long Registers::GetNumber() const { return static_cast<long>(words_[kLayout.number]); }
uint64_t Registers::GetArgument(size_t index) const { return words_[kLayout.arguments.at(index)]; }
uint64_t Registers::GetUnusedStackEnd() const {
  return words_[kLayout.stack_pointer] - kLayout.red_zone_size;
}
uint64_t Registers::GetInstructionPointer() const { return words_[kLayout.instruction_pointer]; }

void Registers::SetNumber(long number) { words_[kLayout.number] = number; }

void Registers::RepeatCall() {
  constexpr unsigned long kCallInstructionSize = 2;
  words_[kLayout.result] = words_[kLayout.number];
  words_[kLayout.instruction_pointer] -= kCallInstructionSize;
}

void Registers::RestoreArgument(size_t index, uint64_t value) {
  if (kLayout.arguments.at(index) != kLayout.result) words_[kLayout.arguments[index]] = value;
}

#if defined(__powerpc__)
// The highest bit of the machine state selects the 64-bit mode.
bool Registers::IsNative() const {
  const bool is_64_bit = (uint64_t{words_[kMachineStateIndex]} >> 63) != 0;
  return size_ == kLayout.word_count * sizeof(long) && is_64_bit == (sizeof(long) == 8);
}

bool Registers::IsAtExit(bool is_expected) const { return is_expected; }

bool Registers::IsAfterCall() const {
  const unsigned long trap = words_[kTrapIndex] & kTrapMask;
  return trap == kCallTrap || trap == kVectoredCallTrap;
}

// The call takes argument 0 from orig_gpr3 after a stop of the filter, and otherwise from gpr3.
void Registers::SetArgument(size_t index, uint64_t value) {
  words_[kLayout.arguments.at(index)] = value;
  if (index == 0) words_[kLayout.result] = value;
}

// After `sc`, an error is a positive errno value and a flag.
int64_t Registers::GetResult() const {
  const auto result = static_cast<long>(words_[kLayout.result]);
  return (words_[kTrapIndex] & kTrapMask) == kCallTrap && (words_[kConditionIndex] & kErrorFlag) != 0
             ? -result
             : result;
}

void Registers::SetResult(int64_t result) {
  const bool has_flag = result < 0 && (words_[kTrapIndex] & kTrapMask) == kCallTrap;
  words_[kLayout.result] = has_flag ? -result : result;
  words_[kConditionIndex] = (words_[kConditionIndex] & ~kErrorFlag) | (has_flag ? kErrorFlag : 0);
}
#else
void Registers::SetArgument(size_t index, uint64_t value) { words_[kLayout.arguments.at(index)] = value; }
int64_t Registers::GetResult() const { return static_cast<long>(words_[kLayout.result]); }
void Registers::SetResult(int64_t result) { words_[kLayout.result] = result; }
#endif

#if defined(__x86_64__)
bool Registers::IsNative() const {
  return size_ == kLayout.word_count * sizeof(long) && words_[kCodeSegmentIndex] == kNativeCodeSegment;
}

// The kernel sets this result before each call. Before Linux 4.8, the entry follows the stop of the filter.
bool Registers::IsAtExit(bool is_expected) const {
  return IsFilterSupported() ? GetResult() != -ENOSYS : is_expected;
}

bool Registers::IsAfterCall() const { return GetNumber() >= 0; }
#elif defined(__aarch64__)
bool Registers::IsNative() const { return size_ == kLayout.word_count * sizeof(long); }
bool Registers::IsAtExit(bool /*is_expected*/) const { return words_[kDirectionIndex] != 0; }
bool Registers::IsAfterCall() const { return false; }
#elif !defined(__powerpc__)
bool Registers::IsNative() const { return false; }
bool Registers::IsAtExit(bool is_expected) const { return is_expected; }
bool Registers::IsAfterCall() const { return false; }
#endif

#if defined(__aarch64__)
// The kernel has decided about a restart before the stop.
void Registers::RestartCall(uint64_t first_argument) {
  SetArgument(0, first_argument);
  words_[kLayout.instruction_pointer] -= kInstructionSize;
}

void Registers::CancelRestart() { words_[kLayout.instruction_pointer] += kInstructionSize; }
#else
void Registers::RestartCall(uint64_t /*first_argument*/) { SetResult(kRestartResult); }
void Registers::CancelRestart() {}
#endif

SystemCallStop ReadStopFromRegisters(pid_t thread_id, SystemCallStop::Phase phase) {
  using Phase = SystemCallStop::Phase;
  const std::optional<Registers> registers = Registers::ReadFromThread(thread_id);
  if (!registers) return {};
  if (phase == Phase::kEntry || phase == Phase::kExit)
    phase = registers->IsAtExit(phase == Phase::kExit) ? Phase::kExit : Phase::kEntry;
  SystemCallStop stop{.phase = phase,
                      .architecture = registers->IsNative() ? kLayout.architecture : ~kLayout.architecture,
                      .instruction_pointer = registers->GetInstructionPointer(),
                      .number_or_result = static_cast<uint64_t>(
                          phase == Phase::kExit ? registers->GetResult() : registers->GetNumber())};
  for (size_t index = 0; index < stop.arguments.size(); ++index)
    stop.arguments[index] = registers->GetArgument(index);
  return stop;
}

}  // namespace metacomm
