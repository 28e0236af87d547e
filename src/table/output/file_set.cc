#include "table/output/file_set.h"

#include <glob.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/byte_stream.h"
#include "base/files/file_system.h"
#include "ensemble/context/value_sample.h"
#include "table/input/text.h"
#include "table/output/output_declaration.h"
#include "table/output/typed_array.h"

namespace metacomm {

namespace fs = std::filesystem;

std::vector<fs::path> ExpandPattern(const fs::path& directory, const std::string& pattern) {
  std::error_code error;
  if (pattern.find_first_of("*?[") == std::string::npos || fs::exists(directory / pattern, error))
    return {directory / pattern};
  std::string escaped_directory;
  for (const char byte : directory.string())
    escaped_directory += byte == '/' ? std::string{byte} : std::string{'\\', byte};
  glob_t matches{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, globfree);
  const auto is_fatal = [](const char*, int error_number) {
    return error_number == ENOENT || error_number == ENOTDIR ? 0 : 1;
  };
  const int status = glob((escaped_directory + '/' + pattern).c_str(), GLOB_NOSORT, is_fatal, &matches);
  if (status != 0 && status != GLOB_NOMATCH) ThrowSystemError("list " + pattern);
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
}

std::vector<std::string> ListMatchingFiles(const fs::path& directory, const std::string& pattern) {
  std::set<std::string> paths;
  for (const fs::path& match : ExpandPattern(directory, pattern)) {
    if (fs::is_regular_file(match)) paths.insert(match.lexically_relative(directory));
    if (!fs::is_directory(match)) continue;
    for (const fs::directory_entry& entry :
         fs::recursive_directory_iterator(match, fs::directory_options::follow_directory_symlink)) {
      if (entry.is_regular_file()) paths.insert(entry.path().lexically_relative(directory));
    }
  }
  return {paths.begin(), paths.end()};
}

std::vector<std::string> ListEmptyDirectories(const fs::path& directory, const std::string& pattern) {
  std::set<std::string> paths;
  for (const fs::path& match : ExpandPattern(directory, pattern)) {
    if (!fs::is_directory(match)) continue;
    if (fs::is_empty(match)) paths.insert(match.lexically_relative(directory));
    for (const fs::directory_entry& entry :
         fs::recursive_directory_iterator(match, fs::directory_options::follow_directory_symlink)) {
      if (entry.is_directory() && fs::is_empty(entry))
        paths.insert(entry.path().lexically_relative(directory));
    }
  }
  return {paths.begin(), paths.end()};
}

TypePtr MakeFileSetType() {
  const auto make_string = [](CType c_type) {
    return Type::MakeVariableArray(Type::MakeScalar(c_type, Abi{}));
  };
  return Type::MakeRecord({{"paths", make_string(CType::kChar)},
                           {"contents", Type::MakeVariableArray(make_string(CType::kByte))}});
}

void PackFileSet(const fs::path& directory, const std::vector<std::string>& paths,
                 const std::vector<std::string>& empty_directories, Bytes& output) {
  std::string lines;
  const auto add_line = [&](const std::string& path) {
    if (path.find('\n') != std::string::npos) throw InvalidOutput("has a file whose name has a line feed");
    lines += path + '\n';
  };
  std::ranges::for_each(paths, add_line);
  for (const std::string& path : empty_directories) add_line(path + '/');
  PackVariableArray(lines.size(), AsBytes(lines), output);
  PackVariableArray(paths.size(), {}, output);
  for (const std::string& path : paths) {
    const std::string contents = ReadFile(directory / path);
    PackVariableArray(contents.size(), AsBytes(contents), output);
  }
}

std::vector<std::pair<std::string_view, ByteView>> UnpackFileSet(ByteView packed) {
  ByteReader reader(packed);
  const std::vector<std::string_view> paths =
      SplitText(AsText(reader.ReadRaw(reader.ReadFixed<uint32_t>())), '\n');
  std::vector<std::pair<std::string_view, ByteView>> files;
  for (uint32_t count = reader.ReadFixed<uint32_t>(); files.size() < count;)
    files.emplace_back(paths.at(files.size()), reader.ReadRaw(reader.ReadFixed<uint32_t>()));
  return files;
}

std::vector<std::string_view> UnpackEmptyDirectories(ByteView packed) {
  ByteReader reader(packed);
  std::vector<std::string_view> paths;
  for (const std::string_view path : SplitText(AsText(reader.ReadRaw(reader.ReadFixed<uint32_t>())), '\n')) {
    if (path.ends_with('/')) paths.push_back(path.substr(0, path.size() - 1));
  }
  return paths;
}

std::vector<uint32_t> RankModificationTimes(const fs::path& directory,
                                            const std::vector<std::string>& paths) {
  std::vector<fs::file_time_type> times(paths.size());
  std::ranges::transform(paths, times.begin(),
                         [&](const std::string& path) { return fs::last_write_time(directory / path); });
  const std::set unique_times(times.begin(), times.end());
  const std::vector sorted_times(unique_times.begin(), unique_times.end());
  std::vector<uint32_t> ranks(paths.size());
  std::ranges::transform(times, ranks.begin(), [&](fs::file_time_type time) {
    return std::ranges::lower_bound(sorted_times, time) - sorted_times.begin();
  });
  return ranks;
}

// No output's name starts with a digit, so no kept file has this one.
Field MakeTimeRankField() {
  return {std::string(kKeptFilePrefix) + "0_time_ranks",
          Type::MakeVariableArray(Type::MakeScalar(CType::kByte, Abi{}))};
}

void PackTimeRanks(const TimeRanks& ranks, Bytes& output) {
  const Bytes bytes = Serialize(ranks);
  PackVariableArray(bytes.size(), bytes, output);
}

TimeRanks UnpackTimeRanks(const TypePtr& type, ByteView packed_record) {
  const std::string name = MakeTimeRankField().name;
  if (std::ranges::count(type->fields(), name, &Field::name) == 0) return {};
  return Deserialize<TimeRanks>(
      SharedBytes::Copy(LocateField(type, packed_record, name).bytes.subspan(kArrayLengthSize)));
}

}  // namespace metacomm
