#include "table/output/producer_abi.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "datatype/scalar.h"
#include "table/input/text.h"
#include "table/output/typed_array.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxScriptSize = 64 << 10;
constexpr size_t kMachineOffset = offsetof(Elf32_Ehdr, e_machine);

// Empty unless `path` is a readable regular file.
std::string ReadFileStart(const fs::path& path, size_t size) {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return "";
  std::string text(size, '\0');
  text.resize(
      std::ifstream(path, std::ios::binary).read(text.data(), static_cast<std::streamsize>(size)).gcount());
  return text;
}

std::optional<Abi> ReadElfAbi(const fs::path& path) {
  const std::string header = ReadFileStart(path, sizeof(Elf32_Ehdr));
  if (header.size() < sizeof(Elf32_Ehdr) || !header.starts_with(ELFMAG)) return std::nullopt;
  Abi abi = GetNativeAbi();
  abi.byte_order = header[EI_DATA] == ELFDATA2MSB ? ByteOrder::kBig : ByteOrder::kLittle;
  abi.long_size = abi.pointer_size = header[EI_CLASS] == ELFCLASS32 ? 4 : 8;
  const uint64_t machine =
      ReadUint64({Encoding::kUnsigned, 2, abi.byte_order}, &AsBytes(header)[kMachineOffset]).value();
  abi.long_double = machine == EM_386 || machine == EM_X86_64  ? Encoding::kX87
                    : machine == EM_PPC || machine == EM_PPC64 ? Encoding::kDoubleDouble
                    : machine == EM_ARM                        ? Encoding::kBinary64
                                                               : Encoding::kBinary128;
  return abi;
}

bool IsEmulator(std::string_view word) {
  const std::string_view name = SplitText(word, '/').back();
  return name.starts_with("qemu-") && name != "qemu-img";
}

void InsertWords(std::string text, std::set<std::string>& words) {
  std::ranges::replace_if(
      text,
      [](char byte) {
        return std::string_view("\t\r\n\"'`;,&|()[]<>=").find(byte) != std::string_view::npos;
      },
      ' ');
  for (const std::string_view word : SplitText(text, ' ')) words.emplace(word);
}

}  // namespace

Abi FindProducerAbi(const fs::path& directory, std::string_view executable,
                    std::span<const std::string> arguments) {
  const Abi native_abi = GetNativeAbi();
  if (const auto abi = ReadElfAbi(directory / executable); abi && abi != native_abi) return *abi;
  for (const std::string& argument :
       std::span(std::ranges::find_if(arguments, IsEmulator), arguments.end())) {
    if (const auto abi = IsEmulator(argument) ? std::nullopt : ReadElfAbi(directory / argument)) return *abi;
  }

  std::set<std::string> words;
  for (const std::string& argument : arguments) InsertWords(argument, words);
  std::set<std::string> paths = words;
  paths.emplace(executable);
  for (const std::string& path : paths) {
    const std::string text = ReadFileStart(directory / path, kMaxScriptSize);
    if (text.starts_with("#!") || path.ends_with(".sh") || path.ends_with(".py")) InsertWords(text, words);
  }
  std::string foreign_program;
  bool has_native_program = false;
  for (const std::string& word : words) {
    const std::optional<Abi> abi = ReadElfAbi(directory / word);
    has_native_program |= abi == native_abi && !word.starts_with('/');
    if (abi && abi != native_abi) foreign_program = word;
  }
  // A script that names a program for each architecture runs the native one.
  if (has_native_program) foreign_program.clear();
  if (const auto emulator = std::ranges::find_if(words, IsEmulator); emulator != words.end())
    foreign_program = *emulator;
  if (foreign_program.empty()) return native_abi;
  throw InvalidOutput(
      fmt::format("has raw numbers of an unknown byte order, because the command names {}, which may run "
                  "with another ABI; state it with --output-abi SITE=ABI or SITE=native",
                  QuoteText(foreign_program)));
}

}  // namespace metacomm
