#include "table/output/file_set.h"

#include <glob.h>

#include <memory>
#include <set>

#include "base/byte_stream.h"
#include "base/files/file_system.h"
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

TypePtr MakeFileSetType() {
  const auto make_string = [](CType c_type) {
    return Type::MakeVariableArray(Type::MakeScalar(c_type, Abi{}));
  };
  return Type::MakeRecord({{"paths", make_string(CType::kChar)},
                           {"contents", Type::MakeVariableArray(make_string(CType::kByte))}});
}

void PackFileSet(const fs::path& directory, const std::vector<std::string>& paths, Bytes& output) {
  std::string lines;
  for (const std::string& path : paths) {
    if (path.find('\n') != std::string::npos) throw InvalidOutput("has a file whose name has a line feed");
    lines += path + '\n';
  }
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

}  // namespace metacomm
