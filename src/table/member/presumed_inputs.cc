#include "table/member/presumed_inputs.h"

#include <algorithm>
#include <fstream>

#include "base/files/file_system.h"
#include "ensemble/identity/argument_files.h"
#include "ensemble/identity/code_pin.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxEntryCount = 50'000;
constexpr uint64_t kTailSize = 4 << 10, kMaxScriptSize = 1 << 20;

// Of the bytes before the offset `size`.
uint64_t ComputeTailChecksum(const std::string& path, uint64_t size) {
  std::string tail(std::min(size, kTailSize), '\0');
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(size - tail.size()));
  file.read(tail.data(), std::ssize(tail));
  return ComputeChecksum(AsBytes(tail));
}

bool IsHostPath(const std::string& path) {
  return IsSystemPath(path) ||
         std::ranges::any_of(std::array{"/proc/", "/sys/", "/dev/", "/etc/", "/var/log/"},
                             [&](const char* prefix) { return path.starts_with(prefix); });
}

// Removes the last operand of each cp or mv, which only writes it. The file may still be named elsewhere.
std::string RemoveCopyTargets(std::string text) {
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end + 1) {
    end = std::min(text.find_first_of("\n;&|()<#", begin), text.size());
    std::vector<std::string_view> words = SplitText(std::string_view(text).substr(begin, end - begin), ' ');
    std::ranges::transform(words, words.begin(), TrimWhitespace);
    std::erase_if(words, [](std::string_view word) {
      return word.empty() || word == "then" || word == "else" || word == "do" || word == "{";
    });
    // With -t, the last operand is a source.
    const auto is_target_option = [](std::string_view word) {
      return word.starts_with("--") ? word.starts_with("--t")
                                    : word.starts_with('-') && word.find('t') != std::string_view::npos;
    };
    if (words.size() > 2 && (words[0] == "cp" || words[0] == "mv") &&
        std::ranges::none_of(words, is_target_option))
      text.replace(words.back().data() - text.data(), words.back().size(), words.back().size(), ' ');
  }
  return text;
}

// Returns the word at or after `offset`, without quotes.
std::string_view ReadShellWord(std::string_view text, size_t offset) {
  const size_t begin = std::min(text.find_first_not_of(" \t\"'", offset), text.size());
  return text.substr(begin, text.find_first_of(" \t\n\"';)|&", begin) - begin);
}

// Returns the words that follow ">" or "tee".
std::vector<std::string_view> ListRedirectionTargets(std::string_view text) {
  std::vector<std::string_view> words;
  for (const std::string_view prefix : {">", " tee "}) {
    for (size_t offset = text.find(prefix); offset != std::string::npos;
         offset = text.find(prefix, offset + 1))
      words.push_back(ReadShellWord(text, offset + prefix.size()));
  }
  return words;
}

// Removes each assignment to a shell variable that is expanded only as the target of a copy or a redirection.
std::string RemoveOutputVariables(std::string text) {
  constexpr std::string_view kNameCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_";
  const std::string reduced_text = RemoveCopyTargets(text);
  std::set<size_t> target_offsets;
  for (const std::string_view word : ListRedirectionTargets(text))
    target_offsets.insert(word.data() - text.data());
  std::map<std::string, bool> is_output;  // By name.
  for (size_t offset = text.find('$'); offset != std::string::npos; offset = text.find('$', offset + 1)) {
    const size_t begin = offset + (text[offset + 1] == '{' ? 2 : 1);
    const std::string name = text.substr(begin, text.find_first_not_of(kNameCharacters, begin) - begin);
    const std::string_view word = ReadShellWord(text, offset);
    const bool is_target =
        target_offsets.contains(offset) ||
        (reduced_text[offset] == ' ' && ReadShellWord(text, text.rfind(' ', offset)) == word);
    is_output.try_emplace(name, true).first->second &=
        is_target && (word == '$' + name || word == "${" + name + '}');
  }
  for (size_t offset = text.find('=', 1); offset != std::string::npos; offset = text.find('=', offset + 1)) {
    const size_t begin = text.find_last_not_of(kNameCharacters, offset - 1) + 1;
    if (!is_output[text.substr(begin, offset - begin)] || (begin > 0 && text[begin - 1] == '-')) continue;
    const std::string_view value = ReadShellWord(text, offset + 1);
    text.replace(value.data() - text.data(), value.size(), value.size(), ' ');
  }
  return text;
}

// Also leaves out the words that follow ">" or "tee" anywhere in `texts`.
std::set<std::string> ListInputWords(const std::vector<std::string>& texts) {
  std::vector<std::string> reduced_texts(texts.size());
  std::ranges::transform(texts, reduced_texts.begin(), [](const std::string& text) {
    return RemoveCopyTargets(RemoveOutputVariables(text));
  });
  std::set<std::string> words = ListWords(reduced_texts);
  for (const std::string& text : texts) {
    for (const std::string_view word : ListRedirectionTargets(text)) words.erase(std::string(word));
  }
  return words;
}

std::set<std::string> ListScriptWords(const FileState& file) {
  if (file.type != FileState::Type::kRegular || file.size > kMaxScriptSize || !IsScript(file.path)) return {};
  return ListInputWords({ReadFileIfExists(file.path).value_or("")});
}

}  // namespace

const PresumedInputs::Entry* PresumedInputs::UpdateEntry(const std::string& path, Duration start_time,
                                                         std::vector<ObservedFile>& files) {
  const FileState state = files_.ReadState(files_.ResolvePath(path, true));
  if (state.type != FileState::Type::kRegular) return nullptr;
  const auto [position, is_new] = entries_.try_emplace(path);
  Entry& entry = position->second;
  if (entry.is_output || entry.state.stamp == state.stamp) return &entry;
  const bool has_grown = !is_new && state.inode_number == entry.state.inode_number &&
                         state.size > entry.state.size &&
                         ComputeTailChecksum(path, entry.state.size) == entry.tail_checksum;
  // Earlier results have reported it.
  if (has_grown) files.push_back({ObservedFile::Kind::kOutput, path});
  if (has_grown || (is_new && state.change_time + kMaxClockLag >= start_time))
    return &(entry = {.is_output = true});
  return &(entry = {state, files_.ComputeDigest(state), ComputeTailChecksum(path, state.size),
                    ListScriptWords(state)});
}

void PresumedInputs::ReportFiles(const SpawnRequest& process, Duration start_time,
                                 std::vector<ObservedFile>& files) {
  if (entries_.size() > kMaxEntryCount) entries_.clear();
  std::vector<std::string> arguments = process.arguments;
  arguments.front() = process.executable;
  std::set<std::string> words = ListInputWords(arguments), visited_words;
  while (!words.empty()) {
    const std::string word = words.extract(words.begin()).value();
    if (!visited_words.insert(word).second) continue;
    const std::string path = (fs::path(process.working_directory) / word).lexically_normal();
    if (path.starts_with(private_directory_)) {
      words.merge(ListScriptWords(ReadFileState(path, true)));
    } else if (const Entry* entry = IsHostPath(path) ? nullptr : UpdateEntry(path, start_time, files);
               entry != nullptr && !entry->is_output) {
      // The executable is pinned, and is part of the worker's fingerprint.
      if (word != process.executable)
        files.push_back({ObservedFile::Kind::kData, path, entry->digest, entry->state.stamp});
      words.insert(entry->words.begin(), entry->words.end());
    }
  }
}

}  // namespace metacomm
