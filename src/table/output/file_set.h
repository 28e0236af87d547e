// The files of an --output-file that is a directory or a glob, and their form in a result.
#pragma once

#include <filesystem>

#include "datatype/packed_value.h"

namespace metacomm {

// Returns the paths in `directory` that `pattern` may match, in any order. Throws kSystem.
std::vector<std::filesystem::path> ExpandPattern(const std::filesystem::path& directory,
                                                 const std::string& pattern);
// Returns the regular files that `pattern` matches, and those below the directories that it matches, relative
// to `directory` and in ascending order. A pattern that is the path of a file or directory matches only that.
std::vector<std::string> ListMatchingFiles(const std::filesystem::path& directory,
                                           const std::string& pattern);

// {paths: char[], contents: byte[][]}. A line feed ends each path.
TypePtr MakeFileSetType();
// Appends the packed value. Throws InvalidOutput if a path has a line feed.
void PackFileSet(const std::filesystem::path& directory, const std::vector<std::string>& paths,
                 Bytes& output);
// Returns the path and the contents of each file.
std::vector<std::pair<std::string_view, ByteView>> UnpackFileSet(ByteView packed);

}  // namespace metacomm
